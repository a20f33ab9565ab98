package admin

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/webhook"
)

// minKeyLength holds 128 random bits in hexadecimal.
const minKeyLength = 32

// Secrets are a server's credentials. A list has several entries during a rotation.
// Without any key, only the probes and the metrics can be read.
type Secrets struct {
	// APIKeys permit every request.
	APIKeys []string
	// ReadOnlyKeys permit the API's GET requests, and so the console.
	ReadOnlyKeys []string
	// WebhookSecrets each sign every webhook request. See [webhook.GenerateSecret].
	WebhookSecrets []string
}

type accessLevel int

const (
	accessNone accessLevel = iota
	accessReadOnly
	accessFull
)

// credentials is the immutable, parsed form of Secrets.
type credentials struct {
	// accessLevels is keyed by digest, so that the time of a lookup reveals nothing about a key.
	accessLevels map[[sha256.Size]byte]accessLevel
	signer       webhook.Signer
}

// Validate returns the error that a server would give for these secrets.
func (s Secrets) Validate() error { return new(Server).ReplaceSecrets(s) }

// ReplaceSecrets swaps all secrets atomically. On error the previous ones stay in use.
func (s *Server) ReplaceSecrets(secrets Secrets) error {
	signer, err := webhook.NewSigner(secrets.WebhookSecrets)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	if s.config.WebhookURL != "" && len(signer) == 0 {
		return fmt.Errorf("%w: a webhook URL requires a webhook secret", ErrInvalidConfig)
	}
	accessLevels := map[[sha256.Size]byte]accessLevel{}
	for level, keys := range map[accessLevel][]string{
		accessFull: secrets.APIKeys, accessReadOnly: secrets.ReadOnlyKeys,
	} {
		for _, key := range keys {
			if len(key) < minKeyLength {
				return fmt.Errorf(
					"%w: an API key has %d characters, the minimum is %d", ErrInvalidConfig, len(key), minKeyLength,
				)
			}
			digest := sha256.Sum256([]byte(key))
			if previous, isListed := accessLevels[digest]; isListed && previous != level {
				return fmt.Errorf("%w: a read-only key is also listed as an API key with full access", ErrInvalidConfig)
			}
			accessLevels[digest] = level
		}
	}
	s.credentials.Store(&credentials{accessLevels, signer})
	return nil
}

// requireAccess passes on the requests whose bearer key has at least the required level.
func (s *Server) requireAccess(required accessLevel, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		scheme, key, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		switch level := s.credentials.Load().accessLevels[sha256.Sum256([]byte(strings.TrimSpace(key)))]; {
		case level == accessNone || !strings.EqualFold(scheme, "Bearer"):
			api.NewError(api.CodeUnauthenticated, `expected a valid API key in the header "Authorization: Bearer KEY"`).
				WriteResponse(writer)
		case level < required:
			api.NewError(api.CodeForbidden, "the API key is read-only").WriteResponse(writer)
		default:
			next.ServeHTTP(writer, request)
		}
	}
}
