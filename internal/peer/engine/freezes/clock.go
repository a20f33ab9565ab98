package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// clusterClock relates the instance's clock to the cluster's Unix time, so that no delay of a report moves its date.
type clusterClock struct {
	// originMs is the cluster's time at which the instance's clock read 0, and wallOriginMs the device's.
	originMs, wallOriginMs int64
	// hasAnswer is true once a node has answered a ping, and isMeasured once an answer had the cluster's time.
	hasAnswer, isMeasured bool
}

// HandlePong takes the pong of message, which may have none.
func (q *queue) HandlePong(now time.Duration, message *wire.ServerMessage) {
	c, sentAt := &q.clock, time.Duration(message.Pong)
	if sentAt <= 0 || sentAt > now {
		return
	}
	if c.hasAnswer = true; message.PongTimeMs > 0 {
		// The node read its clock between the ping and the pong. A slow answer therefore changes nothing.
		c.originMs = min(max(c.originMs, message.PongTimeMs-now.Milliseconds()), message.PongTimeMs-sentAt.Milliseconds())
		c.isMeasured = true
	}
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
