//go:build !linux

package logstore

import "errors"

// CreateMarkerDirectory fails, because only Linux has a standard directory in memory.
func CreateMarkerDirectory() (string, error) { return "", errors.ErrUnsupported }
