package main

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
)

// createMarker creates an empty file that survives a power loss.
func createMarker(path string) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncDirectory(filepath.Dir(path)))
}

// createDirectory is an os.MkdirAll whose directories survive a power loss.
func createDirectory(path string) error {
	// Unlike filepath.Dir, this leaves ".." to the operating system.
	parent, _ := filepath.Split(strings.TrimRight(filepath.ToSlash(path), "/"))
	parent = cmp.Or(parent, ".")
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := errors.Join(createDirectory(parent), os.MkdirAll(path, 0o700)); err != nil {
		return err
	}
	return syncDirectory(parent)
}

func syncDirectory(path string) error {
	// Windows cannot flush a directory that os.Open has opened. NTFS commits the names with the file's flush.
	if runtime.GOOS == "windows" {
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
