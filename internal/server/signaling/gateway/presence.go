package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// presenceState limits the signals that only show presence and that no peer answers. A stalled peer that ignores the node's
// delay sends 2.5 a second for as long as the other is offline, which in an outage is most of a node's work.
type presenceState struct {
	// forwardedAt is the time of the last signal from the socket, and deliveredAt that of the last one to it.
	forwardedAt, deliveredAt time.Time
}

// admitSignal returns signal, or nil if a node with nodeDelay sheds it.
func (p *presenceState) admitSignal(signal *wire.Signal, now time.Time, nodeDelay time.Duration) *wire.Signal {
	if signal == nil {
		return nil
	}
	// The margin passes every signal of a peer that does space them.
	minInterval := min(wire.NodeDelayFactor*nodeDelay, wire.ReportInterval) * 3 / 4
	isUnanswered := now.Sub(p.deliveredAt) >= wire.ReportInterval
	isPresenceOnly := len(signal.Descriptions)+len(signal.Acknowledgements) == 0 && signal.FaultyPath == 0 && !signal.RequestsTicket
	if isPresenceOnly && isUnanswered && now.Sub(p.forwardedAt) < minInterval {
		return nil
	}
	p.forwardedAt = now
	return signal
}
