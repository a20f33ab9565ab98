package provision

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/galewright/galewright/internal/server/admin/webhook"
	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/server/settings"
)

// Kind is a kind of secret.
type Kind string

const (
	kindAuthority     Kind = "ca"
	kindTokenKey      Kind = "token-key"
	kindAdminKey      Kind = "admin-key"
	kindReadOnlyKey   Kind = "read-only-key"
	kindWebhookSecret Kind = "webhook-secret"
	// kindRelayAdminKey is separate, so that a relay or an SFU holds no secret that a signaling node's API accepts.
	kindRelayAdminKey Kind = "relay-admin-key"
)

// Kinds lists every kind of secret.
var Kinds = []Kind{kindAuthority, kindTokenKey, kindAdminKey, kindReadOnlyKey, kindWebhookSecret, kindRelayAdminKey}

// Phase is one step of a rotation. Nodes that are one phase apart work together.
type Phase string

// The phases of a rotation.
const (
	// PhaseAdd creates a secret that nodes accept, but that nothing uses yet.
	PhaseAdd Phase = "add"
	// PhasePromote puts the new secret into use. Nodes still accept the old one.
	PhasePromote Phase = "promote"
	// PhaseRetire deletes the old secret.
	PhaseRetire Phase = "retire"
)

const (
	keyringVersion = 1
	secretBytes    = 32
)

// keyring holds all secrets of a cluster.
type keyring struct {
	Version int `yaml:"version"`
	// Secrets has one entry per kind, or two during a rotation. The first is in use.
	Secrets map[Kind][]secret `yaml:"secrets"`
	// ShardCount is 0 for the default.
	ShardCount int `yaml:"shards,omitempty"`
	isNew      bool
}

type secret struct {
	// Generation counts from 1. It is the ID of a token key.
	Generation int    `yaml:"generation"`
	Value      string `yaml:"value"`
}

func generateKeyring() (*keyring, error) {
	ring := &keyring{Version: keyringVersion, Secrets: map[Kind][]secret{}, isNew: true}
	for _, kind := range Kinds {
		if err := ring.addSecret(kind, 1); err != nil {
			return nil, err
		}
	}
	return ring, nil
}

func readKeyring(path string) (*keyring, error) {
	var ring keyring
	if err := settings.DecodeFile(path, &ring); err != nil {
		return nil, err
	}
	if ring.Version != keyringVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, ring.Version, keyringVersion)
	}
	for _, kind := range Kinds {
		if count := len(ring.Secrets[kind]); count < 1 || count > 2 {
			return nil, fmt.Errorf("%s: secrets.%s has %d entries, expected 1 or 2", path, kind, count)
		}
	}
	if err := ring.validateSecrets(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &ring, nil
}

func (r *keyring) writeFile(path string) error {
	content, err := yaml.Marshal(r)
	if err != nil {
		return err
	}
	return replaceFile(path, string(content))
}

func (r *keyring) addSecret(kind Kind, generation int) (err error) {
	added := secret{Generation: generation}
	switch kind {
	case kindAuthority:
		added.Value, err = keys.GenerateAuthority(fmt.Sprintf("Galewright CA %d", generation))
	case kindWebhookSecret:
		added.Value = webhook.GenerateSecret()
	default:
		random := make([]byte, secretBytes)
		_, _ = rand.Read(random) // It never fails.
		added.Value = hex.EncodeToString(random)
	}
	r.Secrets[kind] = append(r.Secrets[kind], added)
	return err
}

func (r *keyring) getNextPhase(kind Kind) Phase {
	switch secrets := r.Secrets[kind]; {
	case len(secrets) == 1:
		return PhaseAdd
	case secrets[0].Generation < secrets[1].Generation:
		return PhasePromote
	default:
		return PhaseRetire
	}
}

func (r *keyring) applyPhase(kind Kind, phase Phase) error {
	if !slices.Contains(Kinds, kind) {
		return fmt.Errorf("the kind is %q, expected one of %v", kind, Kinds)
	}
	if expected := r.getNextPhase(kind); phase != expected {
		return fmt.Errorf("the next phase of %s is %q, not %q", kind, expected, phase)
	}
	switch secrets := r.Secrets[kind]; phase {
	case PhaseAdd:
		return r.addSecret(kind, secrets[0].Generation+1)
	case PhasePromote:
		slices.Reverse(secrets)
	case PhaseRetire:
		r.Secrets[kind] = secrets[:1]
	}
	return nil
}

// parseAuthorities returns the authority in use, and the certificates of all in PEM.
func (r *keyring) parseAuthorities() (issuer *keys.Authority, bundle string, err error) {
	for index, entry := range r.Secrets[kindAuthority] {
		authority, err := keys.ParseAuthority(entry.Value)
		if err != nil {
			return nil, "", err
		}
		if index == 0 {
			issuer = authority
		}
		bundle += authority.EncodeCertificate()
	}
	return issuer, bundle, nil
}

func (s secret) getFileName(kind Kind) string { return fmt.Sprintf("%s-%d.secret", kind, s.Generation) }
