package video

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// suspensionTimeout is how long after an application has left the foreground a phone may take to stop its camera or to suspend it.
// A camera that works for longer, as in a hidden tab on a computer, is not affected, so a later outage has another cause.
const suspensionTimeout = 10 * time.Second

// backgroundState is what the application has said about its visibility. The zero value is the foreground.
type backgroundState struct {
	isInBackground bool
	changedAt      time.Duration
}

// SetInBackground states whether the application is in the background, and reports whether that is a change.
func (s *Source) SetInBackground(now time.Duration, isInBackground bool) (hasChanged bool) {
	if hasChanged = isInBackground != s.background.isInBackground; hasChanged {
		s.background = backgroundState{isInBackground: isInBackground, changedAt: now}
	}
	return hasChanged
}

// IsInBackground reports whether the application is in the background, and that would explain missing pictures.
func (s *Source) IsInBackground(now time.Duration) bool {
	return s.background.isInBackground && (now-s.background.changedAt < suspensionTimeout || s.FindFault(now) != wire.Reason_NO_REASON)
}
