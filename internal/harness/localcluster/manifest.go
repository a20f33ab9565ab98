package localcluster

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/natefinch/atomic"

	"github.com/galewright/galewright/internal/wire/token"
)

const (
	manifestFileName = "cluster.json"
	tokenKeyFileName = "token.key"
	// maxNodeCount is the limit per role, above the 300 relays of scale factor 10.
	maxNodeCount = 500
)

// ErrInvalidConfig is wrapped by errors about the node counts of a [Config].
var ErrInvalidConfig = errors.New("invalid configuration")

// Manifest is the identity of a cluster, which lasts as long as its data directory.
type Manifest struct {
	ClusterID string
	// NodeSecret is the pre-shared key of the mutual TLS between nodes.
	NodeSecret              string
	TokenKey                token.Key
	Signaling, Relays, SFUs []Endpoint
	// Bootstrapped is true once the registry exists. From then on, a node with an
	// empty disk must catch up instead of creating the registry again.
	Bootstrapped bool
}

// loadManifest reads the manifest in the data directory, or returns one with random secrets.
func loadManifest(config Config) (Manifest, error) {
	if min(config.SignalingCount, config.RelayCount) < 1 ||
		max(config.SignalingCount, config.RelayCount) > maxNodeCount {
		return Manifest{}, fmt.Errorf("%w: %d signaling nodes and %d relays, expected 1 to %d of each",
			ErrInvalidConfig, config.SignalingCount, config.RelayCount, maxNodeCount)
	}
	if config.SFUCount < 0 || config.SFUCount > maxNodeCount {
		return Manifest{}, fmt.Errorf("%w: %d SFUs, expected 0 to %d", ErrInvalidConfig, config.SFUCount, maxNodeCount)
	}
	path := filepath.Join(config.DataDirectory, manifestFileName)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Manifest{
			ClusterID:  rand.Text(),
			NodeSecret: rand.Text(),
			TokenKey:   token.Key{ID: "local", Secret: []byte(rand.Text() + rand.Text())},
			Signaling:  make([]Endpoint, config.SignalingCount),
			Relays:     make([]Endpoint, config.RelayCount),
		}, nil
	}
	var manifest Manifest
	if err == nil {
		err = json.Unmarshal(encoded, &manifest)
	}
	if err != nil {
		return Manifest{}, fmt.Errorf("read %s: %w", path, err)
	}
	if len(manifest.Signaling) != config.SignalingCount || len(manifest.Relays) != config.RelayCount {
		return Manifest{}, fmt.Errorf(
			"%w: %s holds a cluster of %d signaling nodes and %d relays, not %d and %d",
			ErrInvalidConfig,
			config.DataDirectory,
			len(manifest.Signaling),
			len(manifest.Relays),
			config.SignalingCount,
			config.RelayCount,
		)
	}
	return manifest, nil
}

func (m *Manifest) save(directory string) error {
	encoded, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, tokenKeyFileName), m.TokenKey.Secret, 0o600); err != nil {
		return err
	}
	return atomic.WriteFile(filepath.Join(directory, manifestFileName), bytes.NewReader(encoded))
}

func (m *Manifest) getEndpoint(kind Kind, index int) *Endpoint {
	return &map[Kind][]Endpoint{kindSignaling: m.Signaling, kindRelay: m.Relays, kindSFU: m.SFUs}[kind][index]
}
