//go:build unix && !linux && !darwin

package filesystem

import "errors"

func renameNoReplace(_, _ string) error { return errors.ErrUnsupported }
