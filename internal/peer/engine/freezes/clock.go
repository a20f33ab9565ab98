package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// clusterClock relates the instance's clock to the nodes' shared clock, so that no delay of a report moves its date.
type clusterClock struct {
	// originMs is the cluster's time at which the instance's clock read 0, and wallOriginMs the device's.
	originMs, wallOriginMs int64
	// hasAnswer is true once a node has answered a ping, and isMeasured once an answer had the cluster's time.
	hasAnswer, isMeasured bool
	// sleeps lists the times at which the instance's clock may have stopped since the newest pong.
	sleeps []possibleSleep
	// getPossibleSleep may be nil. possibleSleepTotal is its newest result.
	getPossibleSleep   func() time.Duration
	possibleSleepTotal time.Duration
}

// HandlePong takes the pong of message, which may have none.
func (m *Meter) HandlePong(now time.Duration, message *wire.ServerMessage) {
	m.detectSleep(now)
	c, sentAt := &m.clock, time.Duration(message.Pong)
	if sentAt <= 0 || sentAt > now || len(c.sleeps) > 0 && sentAt < c.sleeps[len(c.sleeps)-1].endedAt {
		return
	}
	previousOriginMs := c.originMs
	if c.hasAnswer = true; message.PongTimeMs > 0 {
		if c.isMeasured && message.PongClockOffsetMs == nil {
			return // The node has just started, so an earlier one knew better.
		}
		// The node read its clock between the ping and the pong. A slow answer therefore changes nothing.
		timeMs := message.PongTimeMs - message.GetPongClockOffsetMs()
		c.originMs = min(max(c.originMs, timeMs-now.Milliseconds()), timeMs-sentAt.Milliseconds())
		c.isMeasured = true
	}
	m.confirmSleeps(toDuration(c.originMs - previousOriginMs))
}

// ConvertToUnixMs returns the cluster's time at instant, or 0 if no node has stated it.
func (q *queue) ConvertToUnixMs(instant time.Duration) int64 {
	if !q.clock.isMeasured {
		return 0
	}
	return q.clock.originMs + instant.Milliseconds()
}

// shiftFreeze returns a copy of freeze, which may be nil, that starts shiftMs later.
func shiftFreeze(freeze *wire.Freeze, shiftMs int64) *wire.Freeze {
	if freeze = freeze.CloneVT(); freeze != nil {
		freeze.StartedAtMs += shiftMs
	}
	return freeze
}
