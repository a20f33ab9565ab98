package filesystem

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// CreateDirectoryDurably creates path and its missing parents with mode, and syncs the parent of each.
func CreateDirectoryDurably(files FileSystem, path string, mode fs.FileMode) error {
	parent := filepath.Dir(path)
	if _, err := files.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if parent == path {
		return nil
	}
	if err := CreateDirectoryDurably(files, parent, mode); err != nil {
		return err
	}
	if err := files.MkdirAll(path, mode); err != nil {
		return err
	}
	return files.SyncDirectory(parent)
}
