package token

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MinSecretBytes is the shortest HS256 key that RFC 7518, section 3.2, permits.
	MinSecretBytes = 32
	// maxClockSkew governs how far in the future "iat" and "nbf" may lie. Issuer and
	// verifier are different machines; five minutes is the customary tolerance.
	maxClockSkew = 5 * time.Minute
)

// Key is an HMAC-SHA256 secret. Tokens name it in their "kid" header.
type Key struct {
	ID     string
	Secret []byte
}

// KeySet signs with its first key and verifies with any. It is safe for
// concurrent use. To rotate, append the new key on every node, then move it to
// the front, then drop the old key once its tokens have expired.
type KeySet struct {
	current atomic.Pointer[keyTable]
}

type keyTable struct {
	signingID string
	secrets   map[string][]byte
}

// NewKeySet returns a set of at least one key, with distinct IDs.
func NewKeySet(keys ...Key) (*KeySet, error) {
	set := new(KeySet)
	if err := set.ReplaceKeys(keys...); err != nil {
		return nil, err
	}
	return set, nil
}

// ReplaceKeys swaps all keys atomically. On error the previous keys stay in use.
func (s *KeySet) ReplaceKeys(keys ...Key) error {
	if len(keys) == 0 {
		return fmt.Errorf("%w: at least one key is required", ErrKey)
	}
	table := &keyTable{signingID: keys[0].ID, secrets: make(map[string][]byte, len(keys))}
	for index, key := range keys {
		switch {
		case key.ID == "":
			return fmt.Errorf("%w: the key at index %d has no ID", ErrKey, index)
		case table.secrets[key.ID] != nil:
			return fmt.Errorf("%w: duplicate key ID %q", ErrKey, key.ID)
		case len(key.Secret) < MinSecretBytes:
			return fmt.Errorf("%w: the secret of key %q has %d bytes, the minimum is %d",
				ErrKey, key.ID, len(key.Secret), MinSecretBytes)
		}
		table.secrets[key.ID] = bytes.Clone(key.Secret)
	}
	s.current.Store(table)
	return nil
}

// Issue signs a token for one peer that is valid from now for lifetime.
func (s *KeySet) Issue(sessionID string, role Role, now time.Time, lifetime time.Duration) (string, error) {
	return s.SignClaims(Claims{SessionID: sessionID, Role: role, IssuedAt: now, ExpiresAt: now.Add(lifetime)})
}

// SignClaims returns a token with the given content.
func (s *KeySet) SignClaims(claims Claims) (string, error) {
	if err := validateIdentity(claims.SessionID, claims.Role); err != nil {
		return "", err
	}
	if lifetime := claims.ExpiresAt.Sub(claims.IssuedAt); lifetime < time.Second {
		return "", fmt.Errorf("token: lifetime %v is below the minimum of 1s", lifetime)
	}
	table := s.current.Load()
	content := payload{
		SessionID: claims.SessionID,
		Role:      claims.Role,
		RegisteredClaims: jwt.RegisteredClaims{
			Subject:   claims.Subject,
			IssuedAt:  jwt.NewNumericDate(claims.IssuedAt),
			ExpiresAt: jwt.NewNumericDate(claims.ExpiresAt),
		},
	}
	if claims.Site != "" {
		content.Site = claims.Site
	}
	if claims.IsFromCluster {
		content.Issuer = clusterIssuer
	}
	unsigned := jwt.NewWithClaims(jwt.SigningMethodHS256, content)
	unsigned.Header["kid"] = table.signingID
	return unsigned.SignedString(table.secrets[table.signingID])
}

// Verify checks the signature and the validity at now. The error is ErrExpired
// for a correctly signed token past its expiry, and ErrInvalid otherwise.
func (s *KeySet) Verify(token string, now time.Time) (Claims, error) {
	if err := validateLength(token); err != nil {
		return Claims{}, err
	}
	var content payload
	_, err := jwt.ParseWithClaims(token, &content, s.findSecret,
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
		// The library's leeway would also extend the expiry.
		jwt.WithoutClaimsValidation())
	if err != nil {
		return Claims{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if content.ExpiresAt != nil && !now.Before(content.ExpiresAt.Time) {
		return Claims{}, fmt.Errorf("%w: the expiry was %s", ErrExpired, content.ExpiresAt.UTC().Format(time.RFC3339))
	}
	claims, err := content.toClaims()
	if err != nil {
		return Claims{}, err
	}
	claimName, skew := "issue", claims.IssuedAt.Sub(now)
	if content.NotBefore != nil && content.NotBefore.Sub(now) > skew {
		claimName, skew = `"nbf"`, content.NotBefore.Sub(now)
	}
	if skew > maxClockSkew {
		return Claims{}, fmt.Errorf("%w: the %s time is %v in the future, the limit is %v",
			ErrNotYetValid, claimName, skew, maxClockSkew)
	}
	return claims, nil
}

// GetSigningKeyID returns the ID of the first key.
func (s *KeySet) GetSigningKeyID() string { return s.current.Load().signingID }

// DeriveTunnelSecret returns the secret of one instance's tunnels under the key keyID, or nil if that is unknown.
func (s *KeySet) DeriveTunnelSecret(keyID, sessionID string, role Role, instanceID uint64) []byte {
	secret := s.current.Load().secrets[keyID]
	if secret == nil {
		return nil
	}
	mac := hmac.New(sha256.New, secret)
	// The signed part of a token has no space, so the result is no token's signature.
	mac.Write(fmt.Appendf(nil, "tunnel %s %s %d", sessionID, role, instanceID))
	return mac.Sum(nil)
}

func (s *KeySet) findSecret(token *jwt.Token) (any, error) {
	id, _ := token.Header["kid"].(string)
	secret, found := s.current.Load().secrets[id]
	if !found {
		return nil, fmt.Errorf("unknown key ID %q", id)
	}
	return secret, nil
}
