package engine

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// closureDrainTime bounds how long the packets of a peer that has closed can still arrive, beyond a round trip.
const closureDrainTime = 2 * time.Second

// peerClosure is a node's notice that the other peer's socket was closed from its end. The zero value is no notice.
type peerClosure struct {
	noticedAt   time.Duration
	hasFarewell bool
}

func (c *peerClosure) handleMessage(now time.Duration, message *wire.ServerMessage) {
	if message.GetIsPeerClosed() {
		*c = peerClosure{noticedAt: now, hasFarewell: message.HasPeerFarewell}
	} else if message.IsPeerClosed != nil {
		*c = peerClosure{}
	}
}

// getReason claims an absence only after a farewell, because a middlebox can close the socket of a running peer.
func (c *peerClosure) getReason() wire.Reason {
	if c.hasFarewell {
		return wire.Reason_PEER_ABSENT
	}
	return wire.Reason_CONNECTION_CLOSED
}

// isPeerClosed reports whether the other peer's socket was closed from its end. Packets that arrive later show
// that the peer runs, in case the news of its return was lost.
func (e *Engine) isPeerClosed() bool {
	noticedAt := e.peerClosure.noticedAt
	return noticedAt != 0 && e.delivery.ReceivedAt < noticedAt+e.getRoundTrip()+closureDrainTime
}
