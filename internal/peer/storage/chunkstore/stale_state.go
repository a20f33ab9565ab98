package chunkstore

import (
	"os"
	"path/filepath"
)

// staleMarkerName is an empty file, which a full disk still accepts.
const staleMarkerName = stateFileName + ".stale"

func (s *session) getStaleMarkerPath() string {
	return filepath.Join(s.instanceDirectory, staleMarkerName)
}

// MarkStateStale implements [store.StaleStateMarker].
func (s *session) MarkStateStale() error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.mayHaveStaleMarker = true
	return s.runAsOwner(func() error {
		marker, err := s.files.OpenFile(s.getStaleMarkerPath(), os.O_RDWR|os.O_CREATE)
		if err != nil {
			return err
		}
		_ = marker.Close()
		return s.files.SyncDirectory(s.instanceDirectory)
	})
}

// IsStateStale implements [store.StaleStateMarker].
func (s *session) IsStateStale() bool { return s.wasStateStale }

// removeStaleMarkerLocked follows a write of the state. A failure only makes the next instance start muted and paused.
func (s *session) removeStaleMarkerLocked() {
	if s.mayHaveStaleMarker {
		s.mayHaveStaleMarker = s.files.RemoveAll(s.getStaleMarkerPath()) != nil || s.files.SyncDirectory(s.instanceDirectory) != nil
	}
}
