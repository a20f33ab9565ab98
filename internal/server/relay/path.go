package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/relay/control"
)

const (
	// abandonedPathTimeout is the time without traffic after which a path no longer holds a drain.
	// Peers probe even a standby path every 10 s.
	abandonedPathTimeout = 15 * time.Second
	// dormantPathTimeout is the time without traffic after which a path holds no capacity. It outlasts a lost probe.
	dormantPathTimeout = 30 * time.Second
	// maxPathAllocations is the quota of one credential: two peers with two
	// interfaces and three transports each, and slack for restarts.
	maxPathAllocations = 16
	// maxRetiredTransactions covers the Allocate and the deleting Refresh of a
	// path's last few allocations.
	maxRetiredTransactions = 8
)

type transactionID = [stun.TransactionIDSize]byte

// path is one reserved credential and its allocations.
type path struct {
	key stun.MessageIntegrity // immutable
	// isCheck is immutable, and true for a checkPath.
	isCheck bool
	// settings is read without a lock by forwarding.
	settings atomic.Pointer[control.Path]
	// toClients and toPeers each get one share of a full egress, however many allocations the path has.
	toClients, toPeers egressFlow
	allocations        []*allocation
	// forwardedBytes is the collected usage of all allocations. reportedBytes is its value in the newest control.PathTotal.
	forwardedBytes, reportedBytes uint64
	// usedAt is the time of the newest sweep that found traffic, or -clock.Never.
	usedAt time.Duration
	// abandonedAt is abandonedPathTimeout after the reservation, the last allocation or the last traffic.
	abandonedAt time.Duration
	// retired holds the transactions that created or deleted allocations that no
	// longer exist, so that a late duplicate of one changes nothing.
	retired []transactionID
}

// isDormant reports whether no peer uses the path. It stays reserved, so a peer that returns needs no admission.
func (p *path) isDormant(now time.Duration) bool {
	if p.settings.Load().PeerAbsent {
		return now >= p.abandonedAt || len(p.allocations) == 0
	}
	return now >= p.abandonedAt-abandonedPathTimeout+dormantPathTimeout
}

// canReach reports whether the allocations of p may send to those of other.
func (p *path) canReach(other *path) bool { return p == other || !p.isCheck && !other.isCheck }

func (p *path) retireTransaction(id transactionID) {
	if len(p.retired) == maxRetiredTransactions {
		p.retired = slices.Delete(p.retired, 0, 1)
	}
	p.retired = append(p.retired, id)
}

// pathOwner implements reservation.Owner. Its methods need Server.mutex.
type pathOwner struct{ server *Server }

func (o pathOwner) SetPath(settings *control.Path) {
	p := o.server.paths[settings.Username]
	if p == nil {
		p = &path{key: settings.Key, usedAt: -clock.Never, abandonedAt: o.server.clock.Now() + abandonedPathTimeout}
		o.server.paths[settings.Username] = p
	}
	p.settings.Store(settings)
}

func (o pathOwner) RemovePath(username string) {
	for _, a := range slices.Backward(o.server.paths[username].allocations) {
		o.server.deleteAllocationLocked(a)
	}
	delete(o.server.paths, username)
}

func (o pathOwner) HasTraffic(username string, period time.Duration) bool {
	return o.server.clock.Now() < o.server.paths[username].usedAt+period
}
