package chunkstore

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore/filesystem"
)

func checkExists(files filesystem.FileSystem, path string) (bool, error) {
	_, err := files.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func newFileReader(file io.ReaderAt) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }

// readFileIfExists returns nil if path does not exist.
func readFileIfExists(files filesystem.FileSystem, path string) ([]byte, error) {
	file, err := files.OpenFile(path, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(newFileReader(file))
}

// temporarySuffix marks the file that replaceFile writes before it renames it.
const temporarySuffix = ".tmp"

// replaceFile atomically and durably makes path a new file with the given content.
// Calls for one path must not overlap.
func replaceFile(files filesystem.FileSystem, path string, content io.Reader) error {
	temporary := path + temporarySuffix
	// A replaced instance may still be writing to a temporary file that exists.
	if err := files.RemoveAll(temporary); err != nil {
		return err
	}
	if err := writeAndSync(files, temporary, content); err != nil {
		_ = files.RemoveAll(temporary)
		return err
	}
	if err := files.Rename(temporary, path); err != nil {
		return err
	}
	return files.SyncDirectory(filepath.Dir(path))
}

func writeAndSync(files filesystem.FileSystem, path string, content io.Reader) error {
	file, err := files.OpenFile(path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := io.Copy(io.NewOffsetWriter(file, 0), content); err != nil {
		return err
	}
	return file.Sync()
}
