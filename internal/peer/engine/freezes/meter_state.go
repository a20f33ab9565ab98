package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A wait is stored every minRefreshInterval, which with the delay of a write stays within the tolerance
// of a record. After a minute the interval grows, because an expert may wait for hours.
const (
	minRefreshInterval, maxRefreshInterval = 1500 * time.Millisecond, 10 * time.Second
	refreshDivisor                         = 40
)

// maxNodeSilence exceeds the time between two pongs in a working call.
const maxNodeSilence = 2*wire.ReportInterval + 500*time.Millisecond

func getRefreshInterval(waitDuration time.Duration) time.Duration {
	return min(max(waitDuration/refreshDivisor, minRefreshInterval), maxRefreshInterval)
}

// describePresent returns what the next instance must report if this one dies now, or nil if others know it.
func (m *Meter) describePresent(call Call) *wire.Observation {
	var errorMs uint32
	if !call.IsStopped {
		errorMs = uint32(getRefreshInterval(call.Now - m.evidenceAt).Milliseconds())
	}
	switch {
	case m.phase == finished && !call.HasEnded && m.hasPeerLeft:
		return wire.NewInstant(wire.ObservationKind_CALL_LEFT, 0, m.finishedAt.Milliseconds())
	case m.phase == awaitingFirst && m.followsPictures || m.isFrozen():
		wait := m.describeWait(call.Now)
		wait.EndErrorMs = new(errorMs)
		return wait
	case m.phase != measuring:
		return nil
	case call.IsStopped || m.evidenceAt-call.AnsweredAt >= wire.MinFreezeDuration:
		return newLastPicture(0, m.evidenceAt.Milliseconds(), errorMs)
	case call.Now-call.NodeHeardAt > maxNodeSilence:
		// The next instance cannot tell whether later writes have failed.
		return newLastPicture(0, m.evidenceAt.Milliseconds(), wire.UnboundedErrorMs)
	default:
		return nil
	}
}

// UpdateState implements Observer.
func (m *Meter) UpdateState(call Call, state *wire.PeerState) bool {
	m.clock.DetectSleep(call.Now)
	present, stored := m.describePresent(call), m.storedPresent
	isOutdated := present.GetKind() != stored.GetKind() || call.IsStopped && !present.EqualVT(stored) ||
		toDuration(present.GetEndMs()-stored.GetEndMs()) >= getRefreshInterval(toDuration(stored.GetEndMs()-stored.GetStartMs()))
	if !isOutdated && !m.isStoreOutdated && call.Generation <= m.storedGeneration {
		return false
	}
	var unqueued []*wire.Observation
	if m.ended != nil {
		unqueued = append(unqueued, m.completeEnded())
	}
	if m.storedPresent = present; present != nil {
		unqueued = append(unqueued, present)
	}
	m.store(call, state, unqueued)
	return true
}
