package admin

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/tenant"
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
	Tenants        map[tenant.Name]Tenant
}

// Tenant is the keys and the limit of one customer.
type Tenant struct {
	// APIKeys and ReadOnlyKeys are like those of [Secrets], but only for the tenant's sessions, calls and files.
	APIKeys, ReadOnlyKeys []string
	// CallLimit is the number of concurrent calls from which new ones are refused. 0 is unlimited.
	CallLimit int
}

type accessLevel int

const (
	accessNone accessLevel = iota
	accessReadOnly
	accessFull
)

// permission is what one key may do. owner is "" for a key of the whole cluster.
type permission struct {
	level accessLevel
	owner tenant.Name
}

// credentials is the immutable, parsed form of Secrets.
type credentials struct {
	// permissions is keyed by digest, so that the time of a lookup reveals nothing about a key.
	permissions map[[sha256.Size]byte]permission
	tenants     map[tenant.Name]Tenant
	signer      webhook.Signer
}

func (c *credentials) addKeys(keys []string, granted permission) error {
	for _, key := range keys {
		if len(key) < minKeyLength {
			return fmt.Errorf("%w: an API key has %d characters, the minimum is %d", ErrInvalidConfig, len(key), minKeyLength)
		}
		digest := sha256.Sum256([]byte(key))
		if previous, isListed := c.permissions[digest]; isListed && previous.owner != granted.owner {
			return fmt.Errorf("%w: an API key of the tenant %q is also listed for another tenant or for the whole cluster", ErrInvalidConfig, granted.owner)
		} else if isListed && previous != granted {
			return fmt.Errorf("%w: a read-only key is also listed as an API key with full access", ErrInvalidConfig)
		}
		c.permissions[digest] = granted
	}
	return nil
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
	parsed := &credentials{map[[sha256.Size]byte]permission{}, maps.Clone(secrets.Tenants), signer}
	err = cmp.Or(parsed.addKeys(secrets.APIKeys, permission{level: accessFull}), parsed.addKeys(secrets.ReadOnlyKeys, permission{level: accessReadOnly}))
	for owner, entry := range secrets.Tenants {
		if name, _ := tenant.ParseName(string(owner)); name == "" || name != owner {
			return fmt.Errorf("%w: the tenant's name %q is not a result of tenant.ParseName", ErrInvalidConfig, owner)
		}
		err = cmp.Or(err, parsed.addKeys(entry.APIKeys, permission{accessFull, owner}), parsed.addKeys(entry.ReadOnlyKeys, permission{accessReadOnly, owner}))
	}
	if err == nil {
		s.credentials.Store(parsed)
	}
	return err
}

// tenantHandler is a handler that confines each request to the tenant of its key. No other handler gets a tenant's request.
type tenantHandler interface {
	ServeTenant(writer http.ResponseWriter, request *http.Request, owner tenant.Name)
}

// requireAccess passes on the requests whose bearer key has at least the required level.
func (s *Server) requireAccess(required accessLevel, next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		scheme, key, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		confiningHandler, confinesTenants := next.(tenantHandler)
		switch granted := s.credentials.Load().permissions[sha256.Sum256([]byte(strings.TrimSpace(key)))]; {
		case granted.level == accessNone || !strings.EqualFold(scheme, "Bearer"):
			api.NewError(api.CodeUnauthenticated, `expected a valid API key in the header "Authorization: Bearer KEY"`).
				WriteResponse(writer)
		case granted.level < required:
			api.NewError(api.CodeForbidden, "the API key is read-only").WriteResponse(writer)
		case granted.owner == "":
			next.ServeHTTP(writer, request)
		case confinesTenants:
			confiningHandler.ServeTenant(writer, request, granted.owner)
		default:
			api.NewError(api.CodeForbidden, "the API key belongs to the tenant %q, and this path needs a key of the whole cluster", granted.owner).WriteResponse(writer)
		}
	}
}
