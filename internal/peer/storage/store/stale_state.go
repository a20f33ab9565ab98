package store

// StaleStateMarker is a pair of optional methods of a [Session].
type StaleStateMarker interface {
	// MarkStateStale follows a SaveState that has failed to store a mute or a pause. It should need no free space.
	MarkStateStale() error
	// IsStateStale follows LoadState, and reports whether MarkStateStale was called after that state was saved.
	IsStateStale() bool
}

// MarkStateStale does nothing unless session is a [StaleStateMarker].
func MarkStateStale(session any) error {
	if marker, canMark := session.(StaleStateMarker); canMark {
		return marker.MarkStateStale()
	}
	return nil
}

// IsStateStale returns false unless session is a [StaleStateMarker] whose state is stale.
func IsStateStale(session any) bool {
	marker, canMark := session.(StaleStateMarker)
	return canMark && marker.IsStateStale()
}
