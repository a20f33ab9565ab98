package registry

import (
	"errors"
	"fmt"
)

// format is the version of an encoded command or snapshot. A command applies by the rules of its own
// format, so that a log of an earlier release replays to the state that it produced then, and so that
// replicas of two releases compute the same state. A leader uses a format only once all nodes support it.
type format uint32

const (
	// format1 belongs to peer protocol 1.
	format1 format = 1 + iota
	// format2 belongs to peer protocol 2.
	format2
	// format3 extends peer protocol 2.
	format3
	// format4 extends peer protocol 2 again.
	format4
	// format5 is the latest. [formatRules] lists how the others differ from it.
	format5
)

// FormatVersion is the latest format. After a release, it must rise with any change to how a
// command applies, together with MaxFormatVersion of package core.
const FormatVersion = uint32(format5)

func (c *Command) getRules() *formatRules { return format(c.FormatVersion).getRules() }

// ErrUnsupportedFormat reports data written by a later release.
var ErrUnsupportedFormat = errors.New("registry: unsupported format version")

func checkFormat(version uint32, maxFormat format) error {
	if format(version) < format1 || format(version) > maxFormat {
		return fmt.Errorf("%w: %d, expected %d to %d", ErrUnsupportedFormat, version, format1, maxFormat)
	}
	return nil
}
