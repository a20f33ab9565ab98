package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// A lease counts from when the peer sent its report. The report may then wait in a socket, in a
// paused process or in the mesh, so each hop states its send time on the clock of the next.

// minPauseDuration is the gap between two events of the gateway that shows a pause of its process.
// For as long after a pause, a message may be one that has waited through it.
const minPauseDuration = 10 * TickInterval

// clockState relates the gateway's clock to the leaders', and remembers its last pause.
type clockState struct {
	steady nodewire.SteadyClock
	// leaderOffsetsMs holds each leader's clock minus the gateway's, if that leader has sent a correction.
	leaderOffsetsMs               map[mesh.NodeID]int64
	activeAt, pausedAt, resumedAt time.Time
}

func newClockState(clock nodewire.Clock) clockState {
	return clockState{
		steady: nodewire.NewSteadyClock(clock), leaderOffsetsMs: map[mesh.NodeID]int64{}, activeAt: clock.Now(),
	}
}

// readClock returns the time of an event. After a pause, it adds that to the ages in the batched forwards.
func (g *Gateway) readClock() time.Time {
	now, c := g.config.Clock.Now(), &g.clocks
	if gap := now.Sub(c.activeAt); gap >= minPauseDuration {
		c.pausedAt, c.resumedAt = c.activeAt, now
		for _, batch := range g.batches {
			batch.AddForwardDelay(gap)
		}
	}
	c.activeAt = now
	return now
}

func (g *Gateway) sendToLeader(leader mesh.NodeID, message *nodewire.LeaderMessage) {
	// The ages in message are as of activeAt.
	clockMs := g.clocks.steady.GetMilliseconds(g.clocks.activeAt)
	message.SentAt = &nodewire.ClockReadings{GatewayMs: clockMs, LeaderMs: clockMs + g.clocks.leaderOffsetsMs[leader]}
	message.Send(g.config.Network, leader)
}

// correctOffset relies on the leader having read its clock between the message and now. A delay therefore changes nothing.
func (c *clockState) correctOffset(leader mesh.NodeID, readings *nodewire.ClockReadings, now time.Time) {
	minOffsetMs, maxOffsetMs := readings.LeaderMs-c.steady.GetMilliseconds(now), readings.LeaderMs-readings.GatewayMs
	c.leaderOffsetsMs[leader] = min(max(c.leaderOffsetsMs[leader], minOffsetMs), maxOffsetMs)
}

// AddOpeningDelay takes the time from the answer to the upgrade request until [Gateway.OpenSocket]. The
// socket's clock starts at that answer, because the peer dates the report in its hello from there.
func (s *Socket) AddOpeningDelay(delay time.Duration) { s.openedAt = s.openedAt.Add(-delay) }

// getClockMs returns wire.ServerMessage.SocketClockMs.
func (s *Socket) getClockMs(now time.Time) int64 { return now.Sub(s.openedAt).Milliseconds() + 1 }

// estimateSendTime returns when the peer sent message, which arrives at now.
func (s *Socket) estimateSendTime(message *wire.ClientMessage, now time.Time) time.Time {
	if message.SocketClockMs > 0 {
		delay := time.Duration(max(s.getClockMs(now)-message.SocketClockMs, 0)) * time.Millisecond
		return now.Add(-nodewire.IgnoreShortDelay(delay))
	}
	if c := &s.gateway.clocks; now.Sub(c.resumedAt) < minPauseDuration && s.openedAt.Before(c.resumedAt) {
		return c.pausedAt
	}
	return now
}
