package registry

import (
	"errors"
	"fmt"
)

// format is the version of an encoded command or snapshot. A command applies by the rules of its own
// format, so that a log of an earlier release replays to the state that it produced then.
type format uint32

const (
	// format1 belongs to peer protocol 1.
	format1 format = 1 + iota
	// format2 belongs to peer protocol 2.
	format2
)

// FormatVersion is the format of new commands and snapshots. After a release, it must rise with any change
// to how a command applies, together with formatVersion of package core, which keeps the releases apart.
const FormatVersion = uint32(format2)

// ErrUnsupportedFormat reports data written by a later release.
var ErrUnsupportedFormat = errors.New("registry: unsupported format version")

func checkFormat(version uint32) error {
	if format(version) < format1 || version > FormatVersion {
		return fmt.Errorf("%w: %d, expected %d to %d", ErrUnsupportedFormat, version, format1, FormatVersion)
	}
	return nil
}
