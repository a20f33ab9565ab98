package chunkstore

import (
	"path"
	"path/filepath"
	"strings"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// Withhold implements [store.Withholder]. It is a publication below the metadata
// directory, and so as safe against crashes. The store deletes nothing there.
func (f *file) Withhold(epoch wire.Epoch) (string, error) {
	location, err := f.publishIn(path.Join(metadataDirectoryName, store.GetWithheldDirectory(f.id)), epoch)
	metadataPrefix := filepath.Join(f.session.outputDirectory, metadataDirectoryName) + string(filepath.Separator)
	if err == nil && !strings.HasPrefix(location, metadataPrefix) {
		return "", store.ErrPublished
	}
	return location, err
}
