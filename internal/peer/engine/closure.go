package engine

import "time"

// closureDrainTime bounds how long the packets of a peer that has closed can still arrive, beyond a round trip.
const closureDrainTime = 2 * time.Second

// handlePeerClosure takes ServerMessage.is_peer_closed, which may be absent.
func (e *Engine) handlePeerClosure(isClosed *bool) {
	if isClosed == nil {
		return
	}
	if e.peerClosedAt = 0; *isClosed {
		e.peerClosedAt = e.now
	}
}

// isPeerClosed reports whether the other peer has closed its tab or process. Packets that arrive later disprove
// that, in case the news of its return was lost.
func (e *Engine) isPeerClosed() bool {
	return e.peerClosedAt != 0 && e.delivery.ReceivedAt < e.peerClosedAt+e.getRoundTrip()+closureDrainTime
}
