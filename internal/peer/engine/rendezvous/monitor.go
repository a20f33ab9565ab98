package rendezvous

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// The routes are silent if nothing has arrived for receiveMargin and a round trip, which covers a heartbeat's
	// interval, or if nothing has been acknowledged for acknowledgementMargin and two.
	receiveMargin, acknowledgementMargin = 450 * time.Millisecond, 1200 * time.Millisecond
	// unservedMargin replaces receiveMargin once all routes are probed and no node answers, because nothing else can then help.
	// fadeMargin is added instead on a link that often pauses, whose queue the requests would lengthen.
	unservedMargin, fadeMargin = 100 * time.Millisecond, 2 * time.Second
	// lingerTimeout keeps the links of a peer without a node open after a silence, for the next.
	lingerTimeout = 2 * time.Second
	// repairMargin and repairRoundTripCount round trips are what the existing paths get after the peers have met.
	repairMargin, repairRoundTripCount = 100 * time.Millisecond, 3
	// signalingMargin is added while a node answers, for the other peer's signal. registryMargin is added
	// if the registry has committed during the silence, for that peer's new socket.
	signalingMargin, registryMargin = 500 * time.Millisecond, 4 * time.Second
	// registryTimeout is the time for which a node must serve the socket, or fail to, before the set of standbys follows.
	registryTimeout = 3 * time.Second
	// handoverTimeout is the time for which a node must serve the socket during a silence before the meeting ends.
	// It exceeds the time after which a node without a registry refuses its sockets.
	handoverTimeout = 10 * time.Second
	// searchTimeout is the time without a meeting or a node after which all relays are used, in case the peers' tickets differ.
	searchTimeout = 2 * time.Second
	// flapTimeout is how long a silence that began with working signaling is attributed to the peer's own link.
	flapTimeout = 30 * time.Second
)

// Observation is the input of Client.Advance. A time is 0 if its event has not occurred.
type Observation struct {
	Now, RoundTrip, QueueDelay time.Duration
	// ReceivedAt and AnsweredAt are the arrivals of the newest packet and acknowledgement on any route.
	ReceivedAt, AnsweredAt time.Duration
	// IsPeerUnheard is true while the data plane probes all routes, and IsFading on a link that often pauses.
	IsPeerUnheard, IsFading bool
	// BestPath has the best ranked route.
	BestPath wire.PathID
	// IsServed is true while a signaling node answers and refuses nothing.
	IsServed bool
	// SignaledAt is the arrival of the other peer's newest signal through signaling.
	SignaledAt time.Duration
	Grant      *wire.Grant
}

// monitor derives from observations whether the routes and the registry work.
type monitor struct {
	Observation
	// Exactly one of silentSince and workingSince is set. servedChangedAt is when IsServed last changed.
	silentSince, workingSince, servedChangedAt time.Duration
	// wasServed and startVersion are IsServed and the grant's version at silentSince.
	wasServed    bool
	startVersion uint64
	// The other peer has been heard at the rendezvous from metAt until peerHeardAt, during this silence.
	metAt, peerHeardAt time.Duration
	lingerUntil        time.Duration
}

// observe returns when the routes will count as silent, or clock.Never.
func (m *monitor) observe(observed *Observation) time.Duration {
	now := observed.Now
	if observed.IsServed != m.IsServed || m.servedChangedAt == 0 {
		m.servedChangedAt = now
	}
	m.Observation = *observed
	silentAt := m.getSilenceTime()
	if now < silentAt || m.AnsweredAt == 0 || m.silentSince == 0 && ladder.IsCongested(now-m.ReceivedAt, m.QueueDelay) {
		if m.silentSince != 0 && !m.IsServed {
			m.lingerUntil = now + lingerTimeout
		}
		m.silentSince, m.workingSince, m.metAt = 0, cmp.Or(m.workingSince, now), 0
	} else if m.silentSince == 0 {
		m.silentSince, m.workingSince, m.wasServed, m.startVersion = now, 0, m.IsServed, m.Grant.GetVersion()
	}
	if now < silentAt {
		return silentAt
	}
	return clock.Never
}

func (m *monitor) getSilenceTime() time.Duration {
	silentAt := min(m.ReceivedAt+receiveMargin, m.AnsweredAt+acknowledgementMargin+m.RoundTrip)
	switch {
	case m.IsFading && m.silentSince == 0:
		silentAt += fadeMargin
	case m.IsPeerUnheard && (!m.IsServed || m.silentSince != 0):
		silentAt = min(silentAt, m.ReceivedAt+unservedMargin)
	}
	return silentAt + m.RoundTrip + m.QueueDelay
}

// isSteady reports whether a ticket can arrive without delaying a picture.
func (m *monitor) isSteady() bool {
	return m.IsServed && m.silentSince == 0 && m.AnsweredAt != 0 && m.Grant.GetOutcome() != wire.Outcome_OPEN
}

func (m *monitor) hasRegistry(now time.Duration) bool {
	return m.IsServed && now-m.servedChangedAt >= registryTimeout
}

func (m *monitor) lacksRegistry(now time.Duration) bool {
	return !m.IsServed && now-m.servedChangedAt >= registryTimeout
}

func (m *monitor) needsMeeting(now time.Duration) bool {
	return m.silentSince != 0 && (!m.IsServed || now-max(m.silentSince, m.servedChangedAt) < handoverTimeout)
}

func (m *monitor) needsAllRelays(now time.Duration) bool {
	return !m.IsServed && m.metAt == 0 && now-m.silentSince >= searchTimeout+4*m.RoundTrip
}

func (m *monitor) suspectsOwnLink(now time.Duration) bool {
	return m.wasServed && now-m.silentSince < flapTimeout
}

// recordPeer records a signal at the rendezvous, and reports whether it begins a meeting.
func (m *monitor) recordPeer(now time.Duration) (isFirst bool) {
	if isFirst = m.silentSince != 0 && !m.hasMet(now); isFirst {
		m.metAt = now
	}
	m.peerHeardAt = now
	return isFirst
}

func (m *monitor) hasMet(now time.Duration) bool {
	return m.metAt != 0 && now-m.peerHeardAt < peerTimeout
}

// getRecoveryTime returns from when the call needs a new path from a ticket, or clock.Never. That takes a peer
// that is reachable but not through the existing paths or signaling, so a link flap causes none.
func (m *monitor) getRecoveryTime(now time.Duration) time.Duration {
	if !m.hasMet(now) || !m.needsMeeting(now) || m.IsServed && probe.IsRecent(now, m.SignaledAt) {
		return clock.Never
	}
	dueAt := m.metAt + repairMargin + repairRoundTripCount*m.RoundTrip
	switch {
	case !m.IsServed:
		return dueAt
	case m.Grant.GetVersion() != m.startVersion:
		return dueAt + registryMargin
	}
	return dueAt + signalingMargin
}
