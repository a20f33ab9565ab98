package leader

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// lastPicture bounds the time for which pictures may have followed pictureState.movedAt, or leftAt after an absence.
type lastPicture struct {
	// isDated is true if that time is a peer's own date of a picture, which no delay of a report has moved.
	isDated bool
	// confirmedAt is the newest picture after which a peer has reported a stall; zero if none has.
	confirmedAt time.Time
	// stoppedAt is when either peer closed or was replaced; zero if both may still run.
	stoppedAt time.Time
}

// isConfirmed reports whether a peer has seen that no picture followed that of shownAt, which may be zero.
func (l lastPicture) isConfirmed(shownAt time.Time) bool {
	return l.isDated && !shownAt.IsZero() && shownAt.Sub(l.confirmedAt) < wire.MinFreezeDuration
}

// measureError returns wire.Freeze.StartErrorMs at now for the picture of shownAt.
func (l lastPicture) measureError(shownAt, now time.Time) *uint32 {
	switch {
	case !l.isDated:
		return nil
	case l.isConfirmed(shownAt):
		return new(uint32(0))
	default:
		return new(nodewire.ToMilliseconds(max(cmp.Or(l.stoppedAt, now).Sub(shownAt), 0)))
	}
}

func loadLastPicture(shownAt time.Time, startErrorMs *uint32) lastPicture {
	if startErrorMs == nil {
		return lastPicture{}
	}
	return lastPicture{isDated: true, stoppedAt: shownAt.Add(nodewire.ToDuration(*startErrorMs))}
}

// trackMovement follows the report of sender, which has role, unless that describes a freeze.
func (p *pictureState) trackMovement(role wire.Role, sender *peer) {
	if p.isFrozen() || p.movedAt.IsZero() {
		return
	}
	shownAt, isDated := sender.pictureShownAt, !sender.pictureShownAt.IsZero()
	switch isWorking := isHealthyOrPaused(sender.report.GetStatus()); {
	case isDated && !isWorking && role == wire.Role_FIELD && sender.reportedAt.Sub(shownAt) >= wire.MinFreezeDuration:
		p.last.confirmedAt = selectLater(p.last.confirmedAt, shownAt)
	case isDated:
	case role == wire.Role_EXPERT:
		shownAt = sender.reportedAt
	case isWorking:
		shownAt = sender.reportedAt.Add(-maxStallDetectionDelay)
	}
	if !shownAt.Before(p.movedAt) {
		p.movedAt, p.last.isDated = shownAt, isDated
	}
	if p.movedAt.After(p.last.stoppedAt) {
		p.last.stoppedAt = time.Time{}
	}
}

// dateRestart moves a freeze that begins only with the expert's new instance back to the field peer's last picture.
func (p *pictureState) dateRestart(field *peer) {
	shownAt := field.pictureShownAt
	isUndated := p.spansRestart && !p.last.isDated && !p.followsAbsence
	if gap := p.movedAt.Sub(shownAt); isUndated && gap >= wire.MinFreezeDuration && gap < wire.MaxReloadDuration &&
		!isHealthyOrPaused(field.report.GetStatus()) {
		p.movedAt, p.last, p.needsCommit = shownAt, lastPicture{isDated: true, confirmedAt: shownAt}, true
	}
}

// trackStop keeps lastPicture.stoppedAt current.
func (s *session) trackStop(now time.Time) {
	p := &s.picture
	for _, closed := range [...]*peer{&s.peers[0], &s.peers[1]} {
		if closed.hasClosedSocket && !p.movedAt.IsZero() {
			p.last.stoppedAt = selectEarlier(cmp.Or(p.last.stoppedAt, now), closed.closedAt)
		}
	}
	// A new instance of the field peer sends no picture until it has rejoined.
	if !p.movedAt.IsZero() && !s.state.IsAdmitted(wire.Role_FIELD) {
		p.last.stoppedAt = cmp.Or(p.last.stoppedAt, now)
	}
}
