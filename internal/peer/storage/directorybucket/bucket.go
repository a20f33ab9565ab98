// Package directorybucket implements objectstore.Bucket on a directory, which several processes may share.
// Each key is the relative path of a file.
package directorybucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
	"github.com/galewright/galewright/internal/platform/durablefile"
)

const (
	// StagingDirectory holds each object until it is durable. It contains no key.
	StagingDirectory = ".staging"
	// markerName is that of a file with a random ID. It tells the directory from another one with its path, such as an empty mount point.
	markerName = ".marker"
	// stagingRetention is the time without a write after which a staged file has lost its writer.
	stagingRetention = 24 * time.Hour
	// maxLinkAttemptCount bounds the races against deletions, which remove empty directories.
	maxLinkAttemptCount = 10
)

// Bucket is a directory on a file system with hard links.
type Bucket struct {
	root string
	// marker is the content of markerName at Open.
	marker []byte
}

// Open creates directory if it is missing, and deletes what crashed writers have left in it.
func Open(directory string) (*Bucket, error) { return openWith(filesystem.Host{}, directory) }

// openWith creates the directories through files.
func openWith(files filesystem.FileSystem, directory string) (*Bucket, error) {
	root, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	staging := filepath.Join(root, StagingDirectory)
	if err := filesystem.CreateDirectoryDurably(files, staging, 0o700); err != nil {
		return nil, err
	}
	staged, err := os.ReadDir(staging)
	for _, file := range staged {
		if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > stagingRetention {
			_ = os.Remove(filepath.Join(staging, file.Name())) // Another process may have been first.
		}
	}
	bucket := &Bucket{root: root}
	if err == nil {
		bucket.marker, err = bucket.loadMarker()
	}
	return bucket, err
}

// loadMarker writes only into a new bucket, so that a node starts on a full disk.
func (b *Bucket) loadMarker() ([]byte, error) {
	if marker, err := os.ReadFile(b.FormatLocation(markerName)); !errors.Is(err, fs.ErrNotExist) {
		return marker, err
	}
	created := rand.Text()
	if err := b.linkObject(context.Background(), markerName, strings.NewReader(created), int64(len(created))); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return os.ReadFile(b.FormatLocation(markerName))
}

// FormatLocation returns the path of key.
func (b *Bucket) FormatLocation(key string) string {
	return filepath.Join(b.root, filepath.FromSlash(key))
}

func (b *Bucket) resolveKey(key string) (string, error) {
	if _, err := filepath.Localize(key); err != nil || key == "." {
		return "", fmt.Errorf("directorybucket: key %q: %w", key, fs.ErrInvalid)
	}
	return b.FormatLocation(key), nil
}

// CreateObject gives a synced file its key with a hard link, which fails if the key exists.
func (b *Bucket) CreateObject(ctx context.Context, key string, content io.Reader, size int64, _ [sha256.Size]byte) error {
	if err := b.checkAvailability(); err != nil {
		return err
	}
	err := b.linkObject(ctx, key, content, size)
	return cmp.Or(b.checkAvailability(), err)
}

func (b *Bucket) linkObject(ctx context.Context, key string, content io.Reader, size int64) error {
	target, err := b.resolveKey(key)
	if err != nil {
		return err
	}
	staged := filepath.Join(b.root, StagingDirectory, rand.Text())
	defer os.Remove(staged)
	if err := errors.Join(writeFile(staged, content, size), ctx.Err()); err != nil {
		return err
	}
	for range maxLinkAttemptCount {
		// The error of a lost race must not look like that of an existing key.
		_ = os.MkdirAll(filepath.Dir(target), 0o700)
		if err = os.Link(staged, target); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// The writer of an existing key may have crashed before this step.
	if syncErr := b.syncParents(key); syncErr != nil {
		return syncErr
	}
	return err
}

func writeFile(name string, content io.Reader, size int64) error {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	writtenSize, err := io.Copy(file, content)
	if err == nil && writtenSize != size {
		err = fmt.Errorf("directorybucket: the content has %d bytes, expected %d", writtenSize, size)
	}
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// syncParents syncs every directory above key, because another writer may have created one and not synced it yet.
func (b *Bucket) syncParents(key string) error {
	for key != "." {
		key = path.Dir(key)
		if err := durablefile.SyncDirectory(b.FormatLocation(key)); err != nil {
			return err
		}
	}
	return nil
}

// ReadObject implements objectstore.Bucket.
func (b *Bucket) ReadObject(_ context.Context, key string, offset int64, buffer []byte) error {
	name, err := b.resolveKey(key)
	if err != nil {
		return err
	}
	file, err := os.Open(name)
	if err != nil {
		return b.checkAbsence(err)
	}
	defer file.Close()
	_, err = io.ReadFull(io.NewSectionReader(file, offset, int64(len(buffer))), buffer)
	return err
}

// GetObjectSize implements objectstore.Bucket.
func (b *Bucket) GetObjectSize(_ context.Context, key string) (int64, error) {
	name, err := b.resolveKey(key)
	if err != nil {
		return 0, err
	}
	info, err := os.Stat(name)
	if err != nil {
		return 0, b.checkAbsence(err)
	}
	return info.Size(), nil
}

// ListObjects implements objectstore.Bucket.
func (b *Bucket) ListObjects(_ context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	err := fs.WalkDir(os.DirFS(b.root), strings.TrimSuffix(prefix, "/"), func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				sizes[key] = info.Size()
			}
		}
		return b.ignoreAbsence(err)
	})
	return sizes, err
}

// DeleteObjects also removes the directories that it empties.
func (b *Bucket) DeleteObjects(_ context.Context, keys []string) error {
	parents := map[string]bool{}
	for _, key := range keys {
		name, err := b.resolveKey(key)
		if err == nil {
			err = b.ignoreAbsence(os.Remove(name))
		}
		if err != nil {
			return err
		}
		parents[path.Dir(key)] = true
	}
	for parent := range parents {
		for parent != "." && os.Remove(b.FormatLocation(parent)) == nil {
			parent = path.Dir(parent)
		}
		if err := b.ignoreAbsence(durablefile.SyncDirectory(b.FormatLocation(parent))); err != nil {
			return err
		}
	}
	return nil
}

// checkAbsence replaces fs.ErrNotExist while the whole bucket is missing, as on an unmounted file system.
func (b *Bucket) checkAbsence(err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return cmp.Or(b.checkAvailability(), err)
}

// checkAvailability fails unless b.root is the directory that Open found.
func (b *Bucket) checkAvailability() error {
	_, stagingErr := os.Stat(filepath.Join(b.root, StagingDirectory))
	if marker, err := os.ReadFile(b.FormatLocation(markerName)); stagingErr != nil || err != nil || !bytes.Equal(marker, b.marker) {
		return fmt.Errorf("directorybucket: %s is not available, or is another directory than at the start", b.root)
	}
	return nil
}

func (b *Bucket) ignoreAbsence(err error) error {
	if err = b.checkAbsence(err); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
