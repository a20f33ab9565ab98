package filestore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// Withhold implements [store.Withholder]. It describes the file with the directory
// of [store.GetWithheldDirectory], by which the SDK lists it apart from the received files.
func (f *file) Withhold(epoch wire.Epoch) (string, error) {
	withheld := *f
	withheld.info = f.info.CloneVT()
	withheld.info.Directory = store.GetWithheldDirectory(f.id)
	description := f.store.FormatDescription(withheld.info)
	stored := make([]byte, len(description))
	switch _, err := f.marker.ReadAt(stored, 0); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil && !errors.Is(err, io.EOF):
		return "", err
	case !bytes.Equal(stored, description):
		return "", store.ErrPublished
	}
	_, err := withheld.Publish(epoch)
	return withheld.info.GetPath(), err
}
