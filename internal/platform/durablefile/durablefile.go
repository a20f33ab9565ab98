// Package durablefile changes files and directories so that the change survives a power loss.
package durablefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// ReplaceFile atomically gives path, or the file that it links to, the content and the mode.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	// Unlike filepath.Dir, this leaves ".." to the operating system.
	directory, name := filepath.Split(path)
	directory += "."
	file, err := os.CreateTemp(directory, name)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, changeMode(file, mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return SyncDirectory(directory)
}

// changeMode skips the mode of a new temporary file, because file systems without modes refuse every change.
func changeMode(file *os.File, mode fs.FileMode) error {
	if mode == 0o600 {
		return nil
	}
	return file.Chmod(mode)
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.OpenFile(path, directorySyncFlags, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
