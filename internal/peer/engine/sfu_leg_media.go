package engine

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A healthy leg's media skips the rest of Advance for mediaOnlyDuration after each one. If it has, the next
// is due maxDecisionDelay after it. The difference lets an event precede that deadline, which saves a timer.
const mediaOnlyDuration, maxDecisionDelay = 60 * time.Millisecond, 100 * time.Millisecond

// decisionSchedule tells when a leg needs a whole Advance. The zero value needs one at once.
type decisionSchedule struct {
	// mediaOnlyUntil does not exceed dueAt.
	mediaOnlyUntil, dueAt time.Duration
}

// AdvanceMedia replaces Engine.Advance after datagrams, decoded frames and calls of the Leg, and runs only the data plane.
// If isDone is false, it has done nothing, and Advance must follow. It delays no decision by more than maxDecisionDelay.
func (l *Leg) AdvanceMedia(now time.Duration) (deadline time.Duration, isDone bool) {
	e := l.engine
	if now >= l.decisions.mediaOnlyUntil {
		return 0, false
	}
	e.now = now
	e.advanceDataPlane()
	return min(l.decisions.dueAt, e.control.GetDeadline(), e.getDataPlaneDeadline(), e.tracks.GetDeadline(now)), true
}

// The engine calls the remaining methods. Their receiver is nil at a device.

// requireDecisions follows every event whose consequences must not wait.
func (l *Leg) requireDecisions() {
	if l != nil {
		l.decisions = decisionSchedule{}
	}
}

// scheduleDecisions follows a whole Advance that returns deadline.
func (l *Leg) scheduleDecisions(deadline time.Duration) {
	if l == nil {
		return
	}
	e := l.engine
	code, _ := e.recovery.GetStatus(e.now)
	// The acknowledgements of a file release its registry writes and its next disk operations.
	if code == wire.Status_HEALTHY && e.lifecycle == running && e.authority.IsSettled() && !e.getFileHealth().Expected {
		l.decisions = decisionSchedule{min(deadline, e.now+mediaOnlyDuration), min(deadline, e.now+maxDecisionDelay)}
	}
}
