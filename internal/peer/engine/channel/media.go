package channel

import (
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// migrationDelay is how long the media must stay on another uplink before the socket follows.
	// It doubles with each migration, up to maxBackoffDoublings times, so that flapping costs few sockets.
	migrationDelay      = 3 * time.Second
	maxBackoffDoublings = 4
	// migrationResetTime is the time without a migration after which the delay is migrationDelay again.
	migrationResetTime = 2 * migrationDelay << maxBackoffDoublings
	// maxFadePause exceeds nearly all pauses of a cellular link.
	maxFadePause = 8 * time.Second
	// maxHeldPongTime bounds the time by which the pauses of a fading link postpone the deadline of one pong.
	maxHeldPongTime = 15 * time.Second
	// uplinkCheckInterval limits the pings that changes of the media's uplink cause.
	uplinkCheckInterval = 500 * time.Millisecond
)

// MediaState is what the traffic between the peers shows about this peer's network.
type MediaState int

const (
	// MediaAbsent shows nothing: there is no path, or the session is recovering.
	MediaAbsent MediaState = iota
	// MediaSilent shows that the other peer is not heard, so no tunnel or migration can help.
	MediaSilent
	// MediaFlowing gives a slow node more time, since reconnecting would add to its load.
	MediaFlowing
	// MediaTransferring is MediaFlowing while saved progress is expected, so every report carries a ping.
	MediaTransferring
)

func (s MediaState) isFlowing() bool { return s >= MediaFlowing }

// ConsiderFade returns the state by which to judge the socket, if the other peer's newest packet arrived silence ago.
// A fading link holds the socket's packets too, and the handshakes of new ones would precede the picture.
// A new address makes the socket suspect, which overrides this.
func (s MediaState) ConsiderFade(isFading bool, silence time.Duration) MediaState {
	if isFading && silence < maxFadePause {
		return max(s, MediaFlowing)
	}
	return s
}

type mediaState struct {
	state MediaState
	// isScarce is the argument of SetLinkScarce.
	isScarce bool
	// heldAt is the newest argument of HandleHeldLink, or 0.
	heldAt time.Duration
	// uplink is that of the best route, since changedAt.
	uplink    string
	changedAt time.Duration
	// relayID is that of the best route, or empty if it is direct.
	relayID string
	// migrationID is the newest dial that only serves to change the uplink.
	migrationID    SocketID
	migratedAt     time.Duration
	migrationCount int
}

// SetMedia precedes each Advance. uplink is that of the best-ranked route, or empty if there is none.
// The ranking reflects delivery and cost, so following it leaves a degraded uplink and returns from a costly one.
func (c *Channel) SetMedia(now time.Duration, state MediaState, uplink string) {
	m := &c.media
	if m.state.isFlowing() && !state.isFlowing() {
		// A stall ends slowDialInterval.
		c.dials.nextAt = min(c.dials.nextAt, now)
	}
	m.state = state
	if uplink != m.uplink {
		m.uplink, m.changedAt = uplink, now
	}
}

// SetLinkScarce states whether the other peer is heard on a link that is steadily slow. A late pong
// is then more likely in a queue than lost, and the handshakes of new sockets would fill that queue.
func (c *Channel) SetLinkScarce(isScarce bool) { c.media.isScarce = isScarce }

// HandleHeldLink reports that a fading link is holding the media's packets. It then holds a ping or its pong too.
func (c *Channel) HandleHeldLink(now time.Duration) { c.media.heldAt = now }

func (c *Channel) isOffMediaUplink() bool {
	return c.socket.uplink != "" && c.media.uplink != "" && c.socket.uplink != c.media.uplink
}

// HandleAddressChange reports a sign that a NAT has given this peer another address, which silently ends the socket.
func (c *Channel) HandleAddressChange(now time.Duration) { c.socket.addressChangedAt = now }

// SetMediaRelay precedes each Advance. When the media moves to its standby, the region of
// its relay may have failed, and the socket's node with it. The socket is then tested as after a change of address.
func (c *Channel) SetMediaRelay(now time.Duration, relayID string) {
	if previousID := c.media.relayID; c.nodes.regions != nil && previousID != "" && relayID != "" && relayID != previousID {
		c.HandleAddressChange(now)
	}
	c.media.relayID = relayID
}

// getSuspectSince returns when the media last gave a reason to doubt the socket rather than its node, or 0.
func (c *Channel) getSuspectSince() time.Duration {
	if c.isOffMediaUplink() {
		return max(c.media.changedAt, c.socket.addressChangedAt)
	}
	return c.socket.addressChangedAt
}

// getUplinkCheckTime returns when a ping must test a suspect socket.
func (c *Channel) getUplinkCheckTime() time.Duration {
	if s, since := &c.socket, c.getSuspectSince(); !s.pongPending && s.pingSentAt < since {
		return max(since, s.pingSentAt+uplinkCheckInterval)
	}
	return clock.Never
}

// migrateIfDue dials the current node from the media's uplink, and returns when it must be called again.
// The working socket stays until that dial completes.
func (c *Channel) migrateIfDue(now time.Duration) time.Duration {
	m := &c.media
	if !c.isOffMediaUplink() || m.state == MediaSilent || len(c.dials.pending) > 0 {
		return clock.Never
	}
	if now-m.migratedAt >= migrationResetTime {
		m.migrationCount = 0
	}
	delay := migrationDelay << min(m.migrationCount, maxBackoffDoublings)
	if dueAt := max(m.changedAt, m.migratedAt, c.socket.openedAt) + delay; now < dueAt {
		return dueAt
	}
	m.migratedAt = now
	m.migrationCount++
	m.migrationID = c.startDial(now, c.socket.nodeURL, 0, longDialTimeout)
	return clock.Never
}
