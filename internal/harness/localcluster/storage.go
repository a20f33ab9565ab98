package localcluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

// storageDirectoryName is that of the bucket in the data directory.
const storageDirectoryName = "storage"

// GetStorageDirectory returns the directory that holds the files of calls.
func (c *Cluster) GetStorageDirectory() string {
	return filepath.Join(c.directory, storageDirectoryName)
}

// HasStorage is false for a cluster without SFUs, or one whose nodes have no directory in common.
func (c *Cluster) HasStorage() bool { return c.manifest.hasStorage() }

// SetStorageDown makes every write to the storage, and every search for an absent key, fail, or ends that.
// A node that starts meanwhile also ends it.
func (c *Cluster) SetStorageDown(isDown bool) error {
	staging := filepath.Join(c.GetStorageDirectory(), directorybucket.StagingDirectory)
	if isDown {
		return errors.Join(os.RemoveAll(staging+".absent"), os.Rename(staging, staging+".absent"))
	}
	return os.MkdirAll(staging, 0o700)
}

// openBucket returns nil unless the cluster has storage.
func (spec *NodeSpec) openBucket() (objectstore.Bucket, error) {
	if !spec.Manifest.hasStorage() {
		return nil, nil
	}
	return directorybucket.Open(filepath.Join(filepath.Dir(spec.Directory), storageDirectoryName))
}

func (m *Manifest) hasStorage() bool {
	return len(m.SFUs) > 0 && !slices.ContainsFunc(slices.Concat(m.Signaling, m.SFUs), func(e Endpoint) bool { return !e.Base.Addr().IsLoopback() })
}
