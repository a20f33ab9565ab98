package localcluster

import (
	"crypto/sha256"
	"encoding/hex"
	"log/slog"

	"github.com/galewright/galewright/internal/admin"
)

// GetAdminURL returns the root of the node's admin listener.
func (n *Node) GetAdminURL() string { return "http://" + n.Endpoint.getAddress(adminPort).String() }

// GetAPIKey returns a key with full access to every admin listener.
func (c *Cluster) GetAPIKey() string { return c.manifest.deriveAPIKey() }

func (m *Manifest) deriveAPIKey() string {
	digest := sha256.Sum256([]byte("api-key:" + m.NodeSecret))
	return hex.EncodeToString(digest[:16])
}

func (m *Manifest) newAdminServer(endpoint Endpoint) (*admin.Server, error) {
	listeners, err := endpoint.listenTCP(adminPort)
	if err != nil {
		return nil, err
	}
	return admin.NewServer(admin.Config{Listener: listeners[0], Secrets: admin.Secrets{APIKeys: []string{m.deriveAPIKey()}}, Logger: slog.Default()})
}
