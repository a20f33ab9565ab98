package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// clockCorrectionInterval keeps a backlog of messages from causing as many corrections.
const clockCorrectionInterval = 250 * time.Millisecond

// measureTransit returns how long a gateway's message has waited in the mesh or in a paused process. A wrong estimate of
// this node's clock looks the same, so the gateway gets the readings that tell the two apart. sentAt may be nil.
func (l *Leader) measureTransit(gateway core.NodeID, sentAt *nodewire.ClockReadings, now time.Time) time.Duration {
	if sentAt == nil {
		return 0
	}
	clockMs := l.steadyClock.GetMilliseconds(now)
	delay := time.Duration(clockMs-sentAt.LeaderMs) * time.Millisecond
	if delay.Abs() > nodewire.TransitTolerance && now.Sub(l.clockCorrectedAt[gateway]) >= clockCorrectionInterval {
		l.clockCorrectedAt[gateway] = now
		correction := &nodewire.ClockReadings{GatewayMs: sentAt.GatewayMs, LeaderMs: clockMs}
		(&nodewire.GatewayMessage{Delivery: &nodewire.Delivery{ClockCorrection: correction}}).Send(l.config.Network, gateway)
	}
	return nodewire.IgnoreShortDelay(delay)
}

// getNodeDelay is [Config.GetNodeDelay], or 0 without one.
func (l *Leader) getNodeDelay() time.Duration {
	if l.config.GetNodeDelay == nil {
		return 0
	}
	return l.config.GetNodeDelay()
}
