package filecopy

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/platform/hostpath"
	"github.com/galewright/galewright/internal/wire"
)

// sourceFile is one file that Send was asked to send.
type sourceFile struct {
	// directory is the relative path at the receiver.
	path, directory string
}

// listSources checks that every file can be read before any is sent.
func listSources(paths []string, recursive bool) (sources []sourceFile, err error) {
	for _, path := range paths {
		found := []sourceFile{{path: path}}
		if info, err := os.Stat(path); recursive && err == nil && info.IsDir() {
			if found, err = listDirectory(path); err != nil {
				return nil, fmt.Errorf("%q: %w", path, err)
			}
		}
		sources = append(sources, found...)
	}
	if len(sources) == 0 || len(sources) > wire.MaxUnfinishedTransferCount {
		return nil, fmt.Errorf("%d files, expected 1 to %d", len(sources), wire.MaxUnfinishedTransferCount)
	}
	for _, source := range sources {
		if err := validateSource(source.path); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// listDirectory returns the files below root, in directories that start with the name of root.
func listDirectory(root string) (sources []sourceFile, err error) {
	if root, err = hostpath.MakeAbsolute(root); err != nil {
		return nil, err
	}
	var visit func(path, directory string) error
	visit = func(path, directory string) error {
		entries, err := os.ReadDir(path)
		for _, entry := range entries {
			if entryPath := filepath.Join(path, entry.Name()); entry.IsDir() {
				err = errors.Join(err, visit(entryPath, directory+"/"+entry.Name()))
			} else {
				sources = append(sources, sourceFile{path: entryPath, directory: directory})
			}
		}
		return err
	}
	err = visit(root, filepath.Base(root))
	return sources, err
}

func validateSource(path string) error {
	source, err := client.NewFileSource(path)
	if err != nil {
		return err
	}
	if _, err := wire.NewFileInfo(wire.FileDescription{}, uint64(source.Size)); err != nil {
		return fmt.Errorf("%q: %w", path, err)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return file.Close()
}

// getSentPath returns the file's directory and name, before they are made safe.
func (f *sourceFile) getSentPath() string {
	return wire.TruncateText(strings.TrimPrefix(f.directory+"/"+filepath.Base(f.path), "/"), wire.MaxOriginalNameSize)
}

// describeSafely returns the name and directory that the receiver would get.
func (f *sourceFile) describeSafely() *client.FileInfo {
	// Every name is accepted.
	info, _ := wire.NewFileInfo(wire.FileDescription{Name: filepath.Base(f.path), Directory: f.directory}, 0)
	return &client.FileInfo{Name: info.GetName(), Directory: info.GetDirectory()}
}

func computeDigest(path string) ([]byte, error) {
	source, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, source)
	return hash.Sum(nil), err
}
