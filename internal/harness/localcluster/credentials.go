package localcluster

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"path/filepath"
	"time"

	"github.com/galewright/galewright/internal/harness/psktls"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire/token"
)

// GetAPIKey returns a key with full access to every admin listener.
func (c *Cluster) GetAPIKey() string { return c.manifest.deriveAPIKey() }

// NewAPIClient returns a client of all signaling nodes.
func (c *Cluster) NewAPIClient() (*api.Client, error) {
	var urls []string
	for _, node := range c.Signaling {
		urls = append(urls, node.GetAdminURL())
	}
	return api.NewClient(urls, c.GetAPIKey(), nil)
}

func (m *Manifest) deriveAPIKey() string { return m.deriveSecret("api-key:") }

func (m *Manifest) deriveSecret(label string) string {
	digest := sha256.Sum256([]byte(label + m.NodeSecret))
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

// GetPeerTLSSecret returns the argument of [NewPeerTLS] for this cluster.
func (c *Cluster) GetPeerTLSSecret() string { return c.manifest.derivePeerTLSSecret() }

// NewRelayTLS returns the configuration with which peers verify relays under [Settings.EnableRelayTLS].
func (c *Cluster) NewRelayTLS() (*tls.Config, error) { return NewPeerTLS(c.GetPeerTLSSecret()) }

func (m *Manifest) derivePeerTLSSecret() string { return m.deriveSecret("peer-tls:") }

// NewPeerTLS returns the configuration of both ends of a TLS connection from a peer to a node.
func NewPeerTLS(secret string) (*tls.Config, error) {
	config, err := psktls.NewConfig(secret)
	if err == nil {
		config.ClientAuth = tls.NoClientCert
	}
	return config, err
}
