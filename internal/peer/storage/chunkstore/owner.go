package chunkstore

import (
	"errors"
	"path/filepath"

	"github.com/galewright/galewright/internal/peer/storage/store"
)

// IsReplaced implements [store.ReplacementChecker]. A store that has vanished, as with its disk, has no newer instance.
func (s *session) IsReplaced() bool {
	if !errors.Is(s.checkOwner(), store.ErrReplaced) {
		return false
	}
	exists, _ := checkExists(s.files, filepath.Dir(s.instanceDirectory))
	return exists
}
