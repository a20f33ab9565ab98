package api

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// SavedFile is the local copy of a stored file.
type SavedFile struct {
	ID   string `json:"id"`
	Path string `json:"path"`
}

// SaveFiles downloads the files of a call with the given IDs, or all if there are none, into directory.
func (c *Client) SaveFiles(ctx context.Context, callID string, ids []string, directory string) ([]SavedFile, error) {
	files, err := c.findFiles(ctx, callID, ids)
	if err == nil {
		err = os.MkdirAll(directory, 0o777)
	}
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	saved := []SavedFile{}
	for _, file := range files {
		name, err := c.saveFile(ctx, file, root)
		if err != nil {
			return nil, err
		}
		saved = append(saved, SavedFile{file.ID.String(), filepath.Join(directory, name)})
	}
	return saved, nil
}

// saveFile returns the first of two names that is free or already has the file's content.
func (c *Client) saveFile(ctx context.Context, file *StoredFile, root *os.Root) (string, error) {
	preferred := filepath.Join(file.Directory, file.Name)
	for _, name := range []string{preferred, filepath.Join(file.ID.String(), preferred)} {
		if _, err := root.Lstat(name); errors.Is(err, fs.ErrNotExist) {
			return name, c.downloadAtomically(ctx, describeDownload(file), root, name)
		} else if hasContent(root, name, describeDownload(file)) {
			return name, nil
		}
	}
	return "", fmt.Errorf("%q and %q in %s both have other content", preferred, filepath.Join(file.ID.String(), preferred), root.Name())
}

func hasContent(root *os.Root, name string, file download) bool {
	if info, err := root.Stat(name); err != nil || !info.Mode().IsRegular() || uint64(info.Size()) != file.size {
		return false
	}
	existing, err := root.Open(name)
	if err != nil {
		return false
	}
	defer existing.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, existing)
	return err == nil && hex.EncodeToString(hash.Sum(nil)) == file.sha256
}

func (c *Client) downloadAtomically(ctx context.Context, file download, root *os.Root, name string) error {
	partialName := ".galewright-" + rand.Text()
	partial, err := root.Create(partialName)
	if err != nil {
		return err
	}
	defer func() { _ = root.Remove(partialName) }() // It is absent after a success.
	if err := errors.Join(c.downloadContent(ctx, file, partial), partial.Sync(), partial.Close()); err != nil {
		return err
	}
	if err := root.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	return root.Rename(partialName, name)
}
