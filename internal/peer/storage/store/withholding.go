package store

import (
	"errors"

	"github.com/galewright/galewright/internal/wire"
)

// ErrPublished means that a file cannot be withheld, because it has been published.
var ErrPublished = errors.New("store: the file has been published")

// Withholder is an optional method of a [File].
type Withholder interface {
	// Withhold durably keeps the verified file apart from the published ones, where
	// [Session.MarkEnded] does not delete it, and returns its location.
	Withhold(epoch wire.Epoch) (location string, err error)
}

// GetWithheldDirectory returns the relative directory of the withheld file of transfer id.
func GetWithheldDirectory(id wire.TransferID) string { return "withheld/" + id.String() }

// Withhold fails with [errors.ErrUnsupported] unless file is a [Withholder].
func Withhold(file File, epoch wire.Epoch) (location string, err error) {
	if withholder, canWithhold := file.(Withholder); canWithhold {
		return withholder.Withhold(epoch)
	}
	return "", errors.ErrUnsupported
}
