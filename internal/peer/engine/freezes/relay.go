package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// The field peer keeps the freezes that an expert without signaling describes in its heartbeats. It reports them
// once the expert may never do so. The expert's own records have more detail, so they are not reported earlier.

// minRelayAge is the time after a freeze in which an expert with signaling has reported it.
const minRelayAge = 3 * time.Second

// HandleDescription takes wire.Heartbeat.UnreportedFreeze, which is relative to shownAt. nil shows that all are reported.
func (m *Meter) HandleDescription(now, shownAt time.Duration, unreported *wire.Freeze) {
	m.detectSleep(now)
	start := shownAt + toDuration(unreported.GetStartedAtMs())
	duration := toDuration(int64(unreported.GetDurationMs()))
	switch {
	case unreported == nil:
		m.described = nil
	case m.newestDescribed != nil && (start+duration/2).Milliseconds() < m.newestDescribed.GetEndedAtMs():
		// Every heartbeat repeats the newest freeze.
	case unreported.IsStartUnknown:
		// Only the expert's report can take the start from the leader's estimate.
	case len(m.described) < maxQueueLength && isPlausible(unreported) && duration >= wire.MinFreezeDuration:
		m.newestDescribed = newDescribedEstimate(start, unreported)
		m.described = append(m.described, m.newestDescribed)
	}
}

// RelayDescribed queues the described freezes that ended before limit.
func (m *Meter) RelayDescribed(limit time.Duration) {
	for _, freeze := range m.described[:m.countDescribed(limit)] {
		m.addFreeze(freeze)
		m.described, m.isStoreOutdated = m.described[1:], true
	}
}

// RelayOverdue queues the described freezes that the expert has failed to report by now.
func (m *Meter) RelayOverdue(now time.Duration) { m.RelayDescribed(now - minRelayAge) }

func (m *Meter) countDescribed(limit time.Duration) (count int) {
	for count < len(m.described) && m.described[count].GetEndedAtMs() <= limit.Milliseconds() {
		count++
	}
	return count
}

// UpdateRelayState is UpdateState for the field peer. Its next instance reports every overdue freeze.
func (m *Meter) UpdateRelayState(now time.Duration, state *wire.PeerState) bool {
	m.detectSleep(now)
	overdueCount := m.countDescribed(now - minRelayAge)
	if !m.isStoreOutdated && overdueCount == m.stored.describedCount {
		return false
	}
	m.stored.describedCount = overdueCount
	var overdue []*wire.Freeze
	for _, freeze := range m.described[:overdueCount] {
		overdue = append(overdue, freeze.CloneVT())
	}
	m.storeQueue(state, overdue)
	return true
}

// isPlausible reports whether freeze, which is dated relative to some instant, ended before that and not weeks before.
func isPlausible(freeze *wire.Freeze) bool {
	return freeze != nil && freeze.StartedAtMs > -wire.MaxFreezeAgeMs/2 && freeze.StartedAtMs <= -int64(freeze.DurationMs)
}
