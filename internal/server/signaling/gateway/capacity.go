package gateway

import (
	"container/list"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// resumeReserveDivisor keeps a twelfth of the socket limit for existing sessions,
	// which holds the sockets of one failed node of 12.
	resumeReserveDivisor = 12
	// reservationTimeout is how long new sessions cannot use the capacity of a lost socket.
	reservationTimeout = time.Minute
	// evictionTimeout is the silence after which a socket yields to a resuming peer: one
	// report interval and one retransmission. An address change leaves such a socket behind.
	evictionTimeout = wire.ReportInterval + time.Second
	// fullRetryAfter is the least retry_after_ms at the socket limit. Sockets free up slowly,
	// and each refusal costs a TLS handshake, so fast retries would starve the open sockets.
	fullRetryAfter = 10 * time.Second
	// newRetryInterval spaces the retries of refused new sessions, 50 a second, by adding
	// up to maxRetryBacklog to fullRetryAfter. Otherwise their rate grows with their number.
	newRetryInterval = 20 * time.Millisecond
	maxRetryBacklog  = 50 * time.Second
	// maxRedirectBacklog keeps the peers that are sent on to other nodes within the rate of newRetryInterval.
	maxRedirectBacklog = time.Second
	// fastRetryRate is how many resuming peers a second get overloadRetryAfter instead,
	// since another node may have capacity. Their handshakes cost a few percent of a core.
	fastRetryRate = 100
)

// capacity divides the socket limit so that existing sessions take precedence over new ones.
type capacity struct {
	maxSocketCount int
	// sockets holds the authenticated sockets, the longest silent first.
	sockets list.List
	// unpairedCount of them wait for the second peer of their session.
	unpairedCount int
	// reservations holds, in order, the expiry time for each lost socket that no resume has replaced.
	reservations []time.Time
	// lostSockets holds the reservations of silent peers instead, and was last checked at checkedAt.
	lostSockets map[clientKey]*lostSocket
	checkedAt   time.Time
	// demands holds the latest announcement of each leader, in a cluster of nodeCount nodes.
	demands   map[mesh.NodeID]socketDemand
	nodeCount int
	// demandKnownAt is when all leaders since the start have announced theirs.
	demandKnownAt time.Time
	// hasClusterRoom is true while the nodes could lose a third of their capacity and still hold every joined session.
	hasClusterRoom bool
	fastRetries    *rate.Limiter
	// retryBacklogEnd advances by newRetryInterval for each refused new session.
	retryBacklogEnd time.Time
}

func newCapacity(maxSocketCount int) *capacity {
	return &capacity{
		maxSocketCount: maxSocketCount, fastRetries: rate.NewLimiter(fastRetryRate, fastRetryRate),
		lostSockets: map[clientKey]*lostSocket{}, demands: map[mesh.NodeID]socketDemand{},
	}
}

func (c *capacity) getNewSessionLimit() int {
	return c.maxSocketCount - c.maxSocketCount/resumeReserveDivisor
}

func (c *capacity) getClusterLimit() uint64 { return uint64(c.getNewSessionLimit() * c.nodeCount) }

// countUsedSockets returns what is unavailable to new sessions. A peer that has moved
// to another node leaves its reservation behind, so those count only in a nearly full cluster.
func (c *capacity) countUsedSockets() int {
	if c.hasClusterRoom {
		return c.sockets.Len()
	}
	return c.sockets.Len() + len(c.reservations) + len(c.lostSockets)
}

// mayAskLeader reports whether a hello beyond the limit for new sessions may hold a socket until the leader has said
// whether it is the new device of a joined session. Half of the reserve stays free, in case leaders do not answer.
func (c *capacity) mayAskLeader() bool {
	return c.countUsedSockets() < (c.getNewSessionLimit()+c.maxSocketCount)/2
}

// admitSocket counts s, or closes it and returns false. isResume is the peer's
// own claim, but a socket with that claim cannot create a session.
func (c *capacity) admitSocket(s *Socket, key clientKey, isResume bool, now time.Time) bool {
	c.expireReservations(now)
	isReserved := c.lostSockets[key] != nil
	switch limit := c.getNewSessionLimit(); {
	case !isResume && !isReserved && !c.mayAskLeader():
		c.refuseNewSession(s, now, fmt.Sprintf("the node is at its limit of %d sockets for new sessions", limit))
		return false
	case c.sockets.Len() >= c.maxSocketCount && !c.evictSilentSocket(now):
		retryAfter := fullRetryAfter
		if c.fastRetries.AllowN(now, 1) {
			retryAfter = overloadRetryAfter
		}
		s.refuseService(retryAfter, fmt.Sprintf("the node is at its limit of %d sockets", c.maxSocketCount))
		return false
	case isReserved:
		delete(c.lostSockets, key)
	case isResume && len(c.reservations) > 0:
		c.reservations = c.reservations[1:]
	}
	s.capacityEntry = c.sockets.PushBack(s)
	return true
}

func (c *capacity) refuseNewSession(s *Socket, now time.Time, message string) {
	backlog := min(max(c.retryBacklogEnd.Sub(now), 0), maxRetryBacklog)
	c.retryBacklogEnd = now.Add(backlog + newRetryInterval)
	refusal := s.newOverloadError(fullRetryAfter+backlog, message)
	refusal.MayTryOtherNodes = backlog < maxRedirectBacklog && !s.gateway.overload.isOverloaded &&
		c.nodeCount > 1 && c.sumDemands(now) < c.getClusterLimit()
	s.closeWithError(refusal)
}

func (c *capacity) evictSilentSocket(now time.Time) bool {
	oldest := c.sockets.Front().Value.(*Socket)
	if now.Sub(oldest.heardAt) < evictionTimeout {
		return false
	}
	oldest.refuseService(
		overloadRetryAfter, fmt.Sprintf("the socket was silent for %v on a full node", evictionTimeout),
	)
	return true
}

func (c *capacity) recordMessage(s *Socket) { c.sockets.MoveToBack(s.capacityEntry) }

func (c *capacity) releaseSocket(s *Socket, now time.Time) {
	c.sockets.Remove(s.capacityEntry)
	s.clearUnpaired()
	// A client has one reservation at a time, or its reconnections could reserve the whole node.
	switch {
	case !s.isAttached || s.hasEnded || c.lostSockets[s.client.key] != nil:
	case now.Sub(s.heardAt) >= evictionTimeout && len(s.client.sockets) == 0:
		c.lostSockets[s.client.key] = &lostSocket{identity: s.identity, expiresAt: now.Add(reservationTimeout)}
	case !now.Before(s.client.reservedUntil):
		s.client.reservedUntil = now.Add(reservationTimeout)
		c.reservations = append(c.reservations, s.client.reservedUntil)
	}
}

func (c *capacity) expireReservations(now time.Time) {
	for len(c.reservations) > 0 && !now.Before(c.reservations[0]) {
		c.reservations = c.reservations[1:]
	}
}
