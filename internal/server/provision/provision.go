// Package provision turns a cluster file into keys, certificates and one directory
// of configuration per node, and rotates the keys. See docs/operations.md.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/galewright/galewright/internal/platform/durablefile"
)

// ErrInvalidInput is wrapped by errors about the cluster file, the keyring or an argument.
var ErrInvalidInput = errors.New("invalid input")

// Names in the directory of the cluster file.
const (
	keyringFile       = "keyring.yaml"
	nodesDirectory    = "nodes"
	operatorDirectory = "operator"
)

// Names in the directory of a node.
const (
	configFile            = "config.yaml"
	authoritiesFile       = "ca.pem"
	nodeCertificateFile   = "node.pem"
	publicCertificateFile = "generated-tls.pem"
)

// Generate writes the directories of the nodes and the operator beside the cluster file,
// and returns their paths. It keeps existing secrets, and issues new certificates.
func Generate(clusterPath string) ([]string, error) {
	return writeCluster(clusterPath, nil, func(keyringPath string) (*keyring, error) {
		ring, err := readKeyring(keyringPath)
		if !errors.Is(err, fs.ErrNotExist) {
			return ring, err
		}
		nodesPath := filepath.Join(filepath.Dir(keyringPath), nodesDirectory)
		if _, err := os.Stat(nodesPath); err == nil {
			return nil, fmt.Errorf(
				"%s is missing; restore it, or move %s away to create a cluster with new keys", keyringPath, nodesPath,
			)
		}
		return generateKeyring()
	})
}

// Rotate applies phase, which must be the next one, to each of kinds, and then continues like [Generate].
func Rotate(clusterPath string, phase Phase, kinds []Kind) ([]string, error) {
	return writeCluster(clusterPath, kinds, func(keyringPath string) (*keyring, error) {
		ring, err := readKeyring(keyringPath)
		if err != nil {
			return nil, err
		}
		for _, kind := range kinds {
			if err := ring.applyPhase(kind, phase); err != nil {
				return nil, err
			}
		}
		return ring, nil
	})
}

// writeCluster writes nothing if an input is invalid. It writes the keyring first, so
// that Generate completes an interrupted call.
func writeCluster(
	clusterPath string, rotatedKinds []Kind, prepareKeyring func(keyringPath string) (*keyring, error),
) ([]string, error) {
	cluster, err := readTopology(clusterPath)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	// A concurrent call would write back the keyring that it has read.
	lock := flock.New(clusterPath)
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", clusterPath, err)
	}
	defer lock.Close()
	root := filepath.Dir(clusterPath)
	keyringPath := filepath.Join(root, keyringFile)
	ring, err := prepareKeyring(keyringPath)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	cluster.chooseShardCount(ring)
	nodes := cluster.buildNodes(ring)
	for _, n := range nodes {
		if err := cmp.Or(n.checkRotation(rotatedKinds), n.renderFiles(clusterPath)); err != nil {
			return nil, err
		}
	}
	if err := cluster.checkRegions(nodes); err != nil {
		return nil, err
	}
	if err := ring.writeFile(keyringPath); err != nil {
		return nil, err
	}
	var paths []string
	for _, n := range nodes {
		path := filepath.Join(root, nodesDirectory, n.name)
		if err := writeDirectory(path, n.files); err != nil {
			return nil, err
		}
		paths = append(paths, path)
	}
	path := filepath.Join(root, operatorDirectory)
	if err := writeOperatorDirectory(path, ring); err != nil {
		return nil, err
	}
	return append(paths, path),
		errors.Join(durablefile.SyncDirectory(filepath.Join(root, nodesDirectory)), durablefile.SyncDirectory(root))
}

// writeOperatorDirectory writes what operators and application servers need: the
// trusted authorities and the secrets in use, under names that do not change.
func writeOperatorDirectory(path string, ring *keyring) error {
	_, bundle, err := ring.parseAuthorities()
	if err != nil {
		return err
	}
	files := map[string]string{
		authoritiesFile: bundle,
		"token-key.id":  fmt.Sprintln(ring.Secrets[kindTokenKey][0].Generation),
	}
	for _, kind := range Kinds {
		if kind != kindAuthority {
			files[string(kind)+".secret"] = ring.Secrets[kind][0].Value + "\n"
		}
	}
	return writeDirectory(path, files)
}

// writeDirectory writes the configuration file after the files that it names, and then
// removes retired secrets, because a running node may read the directory at any time.
func writeDirectory(path string, files map[string]string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, isConfigPass := range []bool{false, true} {
		for name, content := range files {
			if (name == configFile) != isConfigPass {
				continue
			}
			if err := replaceFile(filepath.Join(path, name), content); err != nil {
				return err
			}
		}
	}
	return removeRetiredSecrets(path, files)
}

func removeRetiredSecrets(path string, currentFiles map[string]string) error {
	var errs []error
	for _, kind := range Kinds {
		names, err := fs.Glob(os.DirFS(path), string(kind)+"-[0-9]*.secret")
		errs = append(errs, err)
		for _, name := range names {
			if _, isCurrent := currentFiles[name]; !isCurrent {
				errs = append(errs, os.Remove(filepath.Join(path, name)))
			}
		}
	}
	return errors.Join(append(errs, durablefile.SyncDirectory(path))...)
}

// replaceFile is atomic and durable. A new file gets the mode 0600, and an existing one keeps its mode.
func replaceFile(path, content string) error {
	mode := fs.FileMode(0o600)
	if info, err := os.Stat(path); err == nil {
		mode = info.Mode()
	}
	return durablefile.ReplaceFile(path, []byte(content), mode)
}
