package filesystem

import "io/fs"

// WhiteoutRenamer is a [FileSystem] whose rename can leave proof of itself.
type WhiteoutRenamer interface {
	// RenameWithWhiteout is RenameExclusive that atomically leaves a whiteout at oldPath.
	// It fails with [errors.ErrUnsupported], and changes nothing, if it cannot create one.
	RenameWithWhiteout(oldPath, newPath string) error
}

// IsWhiteout reports whether mode is that of a whiteout, which is a character device.
func IsWhiteout(mode fs.FileMode) bool { return mode&fs.ModeCharDevice != 0 }
