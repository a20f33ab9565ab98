package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// A peer that is cut off keeps its capacity for as long as its session waits for it. Only the shard's
// leader knows whether it has returned through another node, so the gateway asks.

// lostSocketInterval lets a reservation outlast two unanswered questions.
const lostSocketInterval = reservationTimeout / 4

// lostSocket is the reservation of a socket that was closed after it had fallen silent.
type lostSocket struct {
	identity  *nodewire.Socket
	expiresAt time.Time
}

// checkLostSockets deletes the expired reservations, and asks the leaders about the others.
func (g *Gateway) checkLostSockets(now time.Time) {
	c := g.capacity
	if now.Sub(c.checkedAt) < lostSocketInterval {
		return
	}
	c.checkedAt = now
	maps.DeleteFunc(c.lostSockets, func(_ clientKey, lost *lostSocket) bool { return !now.Before(lost.expiresAt) })
	compareIDs := func(a, b *lostSocket) int { return cmp.Compare(a.identity.Id, b.identity.Id) }
	for _, lost := range slices.SortedFunc(maps.Values(c.lostSockets), compareIDs) {
		batch := g.loadBatch(g.routes[nodewire.GetShard(lost.identity.SessionId, g.config.ShardCount)].leader)
		batch.LostSockets = append(batch.LostSockets, lost.identity)
	}
}

// extendReservation takes nodewire.Delivery.AwaitedSocket.
func (c *capacity) extendReservation(identity *nodewire.Socket, now time.Time) {
	key := clientKey{identity.SessionId, token.RoleExpert}
	if identity.Role == wire.Role_FIELD {
		key.role = token.RoleField
	}
	if lost := c.lostSockets[key]; lost != nil {
		lost.expiresAt = now.Add(reservationTimeout)
	}
}
