package engine

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// leaveAnnouncementTimeout bounds the repetition of a leave after the registry has ended the session.
const leaveAnnouncementTimeout = 2 * time.Second

// isAnnouncingLeave reports whether the paths stay open, for controls only, because the other peer may
// have no signaling through which to learn that the local user has left.
func (e *Engine) isAnnouncingLeave() bool {
	return (e.lifecycle == leaving || e.lifecycle == confirming && e.now < e.leaveDeadline) &&
		e.authority.IsAdmitted() && e.intents.AwaitsReceipt() && !e.isPeerClosed()
}

// usesPaths reports whether this instance keeps the paths of its grant open.
func (e *Engine) usesPaths() bool { return e.isAdmitted() || e.isAnnouncingLeave() }

// advanceLeave closes the paths once no leave is announced on them, and returns when it must be called again.
func (e *Engine) advanceLeave() time.Duration {
	if !e.isAnnouncingLeave() {
		e.synchronizePaths()
		return clock.Never
	}
	return e.control.GetDeadline()
}
