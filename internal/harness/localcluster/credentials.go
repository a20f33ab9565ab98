package localcluster

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"path/filepath"
	"time"

	"github.com/galewright/galewright/internal/harness/psktls"
	"github.com/galewright/galewright/internal/wire/token"
)

// GetAPIKey returns a key with full access to every admin listener.
func (c *Cluster) GetAPIKey() string { return c.manifest.deriveAPIKey() }

func (m *Manifest) deriveAPIKey() string {
	digest := sha256.Sum256([]byte("api-key:" + m.NodeSecret))
	return hex.EncodeToString(digest[:16])
}

// GetTokenKey returns the key with which the cluster verifies peer tokens.
func (c *Cluster) GetTokenKey() token.Key { return c.manifest.TokenKey }

// GetTokenKeyFlag returns that key in the form ID=FILE, which commands accept.
func (c *Cluster) GetTokenKeyFlag() string {
	return c.manifest.TokenKey.ID + "=" + filepath.Join(c.directory, tokenKeyFileName)
}

// IssueToken returns a peer's token that is valid from now for lifetime.
func (c *Cluster) IssueToken(sessionID string, role token.Role, lifetime time.Duration) (string, error) {
	keys, err := token.NewKeySet(c.manifest.TokenKey)
	if err != nil {
		return "", err
	}
	return keys.Issue(sessionID, role, time.Now(), lifetime)
}

// NewRelayTLS returns the configuration with which peers verify relays under [Settings.EnableRelayTLS].
func (c *Cluster) NewRelayTLS() (*tls.Config, error) { return c.manifest.newRelayTLS() }

func (m *Manifest) newRelayTLS() (*tls.Config, error) {
	config, err := psktls.NewConfig("turns:" + m.NodeSecret)
	if err == nil {
		config.ClientAuth = tls.NoClientCert
	}
	return config, err
}
