// Package token issues and verifies the JSON Web Tokens that bind a peer to one
// session and one role.
package token

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MaxSessionIDBytes limits a session ID, which is repeated in every registry command.
	MaxSessionIDBytes = 128
	// MaxSubjectBytes is the part of a subject or a site label that the registry keeps.
	MaxSubjectBytes = 128
	// MaxTokenBytes limits the input that is parsed before a signature is checked.
	// A token with the longest session ID has about 400 bytes.
	MaxTokenBytes = 4096

	clusterIssuer = "galewright-cluster"
)

// Errors returned by this package, wrapped with the cause.
var (
	ErrInvalid   = errors.New("token: invalid token")
	ErrExpired   = errors.New("token: expired token")
	ErrSessionID = errors.New("token: invalid session ID")
	ErrRole      = errors.New("token: invalid role")
	ErrKey       = errors.New("token: invalid key")
	// ErrNotYetValid is the ErrInvalid of a correctly signed token, so the verifier's clock may be the cause.
	ErrNotYetValid = fmt.Errorf("%w: not yet valid", ErrInvalid)
)

// Role is the value of the "role" claim.
type Role string

// The two peers of a session.
const (
	RoleField  Role = "field"
	RoleExpert Role = "expert"
)

// Claims is the content of a token. Times have a resolution of one second.
type Claims struct {
	SessionID string
	Role      Role
	// Subject is the optional "sub" claim, by which operators find a user's sessions.
	Subject string
	// Site is the optional "site" claim, by which operators group freezes.
	Site      string
	IssuedAt  time.Time
	ExpiresAt time.Time
	// IsFromCluster is true if the "iss" claim is clusterIssuer, so that IssuedAt is by the cluster's own clock.
	IsFromCluster bool
}

// payload is the JSON form of Claims.
type payload struct {
	SessionID string `json:"sid"`
	Role      Role   `json:"role"`
	// Site has any type, because an application may use that claim for its own purposes.
	Site any `json:"site,omitempty"`
	jwt.RegisteredClaims
}

// claimNames are the JSON names of the fields of payload.
var claimNames = []string{"sid", "role", "site", "iss", "sub", "aud", "exp", "nbf", "iat", "jti"}

// UnmarshalJSON matches claim names exactly (RFC 7519, section 10.1.1). Package json would ignore their case.
func (p *payload) UnmarshalJSON(encoded []byte) error {
	var claims map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &claims); err != nil {
		return err
	}
	maps.DeleteFunc(claims, func(name string, _ json.RawMessage) bool { return !slices.Contains(claimNames, name) })
	knownClaims, err := json.Marshal(claims)
	if err != nil {
		return err
	}
	type plainPayload payload
	return json.Unmarshal(knownClaims, (*plainPayload)(p))
}

// The character set is safe in URLs, file names, logs and TURN user names.
var sessionIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// ValidateSessionID accepts 1 to MaxSessionIDBytes ASCII letters, digits, '.',
// '_' and '-', starting with a letter or digit.
func ValidateSessionID(id string) error {
	if len(id) > MaxSessionIDBytes {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrSessionID, len(id), MaxSessionIDBytes)
	}
	if !sessionIDPattern.MatchString(id) {
		return fmt.Errorf("%w: %q must start with a letter or digit and contain only letters, digits, '.', '_' and '-'",
			ErrSessionID, id)
	}
	return nil
}

// ParseUnverified reads the claims without checking signature or expiry. It lets
// a client learn its own session and role; a server must use KeySet.Verify.
func ParseUnverified(token string) (Claims, error) {
	if err := validateLength(token); err != nil {
		return Claims{}, err
	}
	var content payload
	if _, _, err := jwt.NewParser().ParseUnverified(token, &content); err != nil {
		return Claims{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return content.toClaims()
}

func validateLength(token string) error {
	if len(token) > MaxTokenBytes {
		return fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrInvalid, len(token), MaxTokenBytes)
	}
	return nil
}

func validateIdentity(sessionID string, role Role) error {
	if role != RoleField && role != RoleExpert {
		return fmt.Errorf("%w: %q is neither %q nor %q", ErrRole, role, RoleField, RoleExpert)
	}
	return ValidateSessionID(sessionID)
}

func (p *payload) toClaims() (Claims, error) {
	if err := validateIdentity(p.SessionID, p.Role); err != nil {
		return Claims{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if p.IssuedAt == nil || p.ExpiresAt == nil {
		return Claims{}, fmt.Errorf(`%w: the claims "iat" and "exp" are required`, ErrInvalid)
	}
	site, _ := p.Site.(string)
	return Claims{
		SessionID: p.SessionID, Role: p.Role, Subject: p.Subject, Site: site,
		IssuedAt: p.IssuedAt.Time, ExpiresAt: p.ExpiresAt.Time, IsFromCluster: p.Issuer == clusterIssuer,
	}, nil
}
