// Package gateway terminates the peers' sockets on one node: it authenticates
// them, enforces limits, and routes their messages to the shard leaders. It keeps
// each socket's unanswered requests and newest report, so a new leader has them
// at once and no request goes unanswered.
//
// It has no I/O or goroutines and is not safe for concurrent use.
package gateway

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/timerheap"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// Limits.
const (
	// DefaultMaxSocketCount is about the most that was measured, which a node served
	// within its deadlines on two cores; see journal/signaling-limit.md.
	DefaultMaxSocketCount = 18_700
	// DefaultResumeRate, in hellos per second, lets the other nodes take over a
	// failed node's sockets in about a second.
	DefaultResumeRate = 2000
	// messageRate and messageBurst limit one client's cost per second. A message costs
	// 1, plus 1 for each request and for each bytesPerCost.
	messageRate, messageBurst = 200, 600
	bytesPerCost              = 4 << 10
	// maxPendingRequestCount is the number of unanswered requests per socket.
	maxPendingRequestCount = 64
)

// Timeouts.
const (
	// TickInterval is the period of [Gateway.Tick], and so the longest delay of a
	// report that repeats the previous one.
	TickInterval = nodewire.BatchInterval
	// helloTimeout closes a socket without a hello. It allows a TCP retransmission
	// at a round trip of 5 s, queues included.
	helloTimeout = 20 * time.Second
	// idleTimeout closes a silent socket. After an outage this long, TCP's backoff
	// makes a new socket faster than the old one.
	idleTimeout = 45 * time.Second
	// resendInterval repeats what a leader has not answered. It only covers lost
	// messages: a leader change causes a resend at once.
	resendInterval = 500 * time.Millisecond
	// replyTimeout answers a request with UNAVAILABLE. It spans several elections.
	replyTimeout = 2 * time.Second
	// maxReplyTimeout is that of a saturated node. With a resend interval, it is about the 5 s after which a peer resends.
	maxReplyTimeout = 4 * time.Second
	// attachTimeout closes a socket that no leader acknowledges, so that its peer
	// leaves a partitioned node. It is long because in a registry outage every
	// socket reconnects at this period. It is suspended in an overload: leaders
	// then answer, but late, and the handshakes would add to the load.
	attachTimeout = 6 * time.Second
	// overloadRetryAfter and shutdownRetryAfter are the least retry_after_ms values;
	// the greatest are twice as long. After a shutdown the other nodes have capacity.
	overloadRetryAfter = 500 * time.Millisecond
	shutdownRetryAfter = 100 * time.Millisecond
)

// Conn is the transport of one socket. Its methods neither block nor call the gateway.
type Conn interface {
	// Send queues one message.
	Send(payload []byte)
	// Close closes the socket after the queued messages.
	Close()
}

// Config configures a [Gateway].
type Config struct {
	ShardCount int
	Keys       *token.KeySet
	Network    nodewire.Network
	Clock      nodewire.Clock
	// SharedClock is also the leader's. It needs ListOtherNodes, and may be nil.
	SharedClock *nodewire.SharedClock
	// ListOtherNodes, if not nil, returns the other members of the cluster.
	ListOtherNodes func() []mesh.NodeID
	// FirstSocketID must be random, so that a delivery for a socket of the node's
	// previous run reaches no socket of this run.
	FirstSocketID uint64
	// MaxSocketCount limits the sockets with a hello, and separately those without. It defaults to
	// DefaultMaxSocketCount.
	MaxSocketCount int
	// NodeCount is the size of the cluster until [Gateway.RecordSocketDemand], or 0 if no leader announces a demand.
	NodeCount int
	// ResumeRate is also the burst size. It defaults to DefaultResumeRate.
	ResumeRate int
	// ListBridgeURLs, if not nil, returns the wire.TunnelKey.BridgeUrls for a browser.
	ListBridgeURLs func() []string
	// GetFormat, if not nil, returns the registry format that all nodes support.
	GetFormat func() uint32
}

// Gateway holds the sockets of one node.
type Gateway struct {
	config        Config
	capacity      *capacity
	overload      overloadDetector
	saturation    saturationDetector
	quality       qualityMonitor
	regions       regionState
	clocks        clockState
	resumeLimiter *rate.Limiter
	// welcome is replaced, never modified, when the list of nodes changes.
	welcome      *wire.Welcome
	nextSocketID uint64
	isShutDown   bool
	sockets      map[uint64]*Socket
	routes       []route // indexed by shard
	// batches holds, per leader, the forwards that wait for the next tick.
	batches      map[mesh.NodeID]*nodewire.LeaderMessage
	timers       timerheap.Heap[*Socket]
	clients      map[clientKey]*client
	clientTimers timerheap.Heap[*client]
	stats        nodewire.GatewayStats
	// clockAnnouncedAt is zero if the shared clock must be announced at the next tick.
	clockAnnouncedAt time.Time
}

// route is one shard's leader and authenticated sockets.
type route struct {
	leader  mesh.NodeID
	sockets map[uint64]*Socket
	// renewing holds the sockets whose renewals wait for the next tick, if the leader acceptsRenewals.
	renewing        []*Socket
	acceptsRenewals bool
	hasHadLeader    bool
}

// New returns a gateway without sockets that knows no leader.
func New(config Config) *Gateway {
	config.MaxSocketCount = cmp.Or(config.MaxSocketCount, DefaultMaxSocketCount)
	config.ResumeRate = cmp.Or(config.ResumeRate, DefaultResumeRate)
	g := &Gateway{
		config:        config,
		clocks:        newClockState(config.Clock),
		capacity:      newCapacity(config.MaxSocketCount),
		overload:      overloadDetector{leaders: map[mesh.NodeID]*leaderLatency{}},
		resumeLimiter: rate.NewLimiter(rate.Limit(config.ResumeRate), config.ResumeRate),
		nextSocketID:  config.FirstSocketID,
		sockets:       map[uint64]*Socket{},
		welcome:       new(wire.Welcome),
		clients:       map[clientKey]*client{},
		routes:        make([]route, config.ShardCount),
		batches:       map[mesh.NodeID]*nodewire.LeaderMessage{},
		stats:         nodewire.GatewayStats{ReceivedParts: map[string]*nodewire.Traffic{}},
	}
	g.capacity.nodeCount = config.NodeCount
	for index := range g.routes {
		g.routes[index].sockets = map[uint64]*Socket{}
	}
	return g
}

// SetNodeURLs sets the client URLs of all nodes. Each socket gets a changed list in answer to its next message.
func (g *Gateway) SetNodeURLs(urls []string) {
	if !slices.Equal(urls, g.welcome.NodeUrls) {
		g.welcome = &wire.Welcome{NodeUrls: urls}
	}
}

// GetStats returns a copy of the counters.
func (g *Gateway) GetStats() *nodewire.GatewayStats {
	g.stats.OpenSockets = uint64(len(g.sockets))
	g.stats.IsShedding = g.overload.getShedding(g.config.Clock.Now()) != nodewire.Shedding_NO_SHEDDING
	g.stats.IsDegraded = g.quality.local.IsDegraded()
	return g.stats.CloneVT()
}

// OpenSocket registers an accepted connection. If it refuses, it sends an
// error and returns a closed socket.
func (g *Gateway) OpenSocket(conn Conn) *Socket {
	now := g.readClock()
	s := &Socket{gateway: g, conn: conn, id: g.nextSocketID, openedAt: now, heardAt: now}
	s.timer.Item = s
	g.nextSocketID++
	g.sockets[s.id] = s
	g.timers.Schedule(&s.timer, now.Add(helloTimeout))
	if g.isShutDown {
		s.refuseForShutdown()
	} else if len(g.sockets)-g.capacity.sockets.Len() > g.config.MaxSocketCount {
		s.refuseService(
			fullRetryAfter,
			fmt.Sprintf("the node is at its limit of %d sockets without a hello", g.config.MaxSocketCount),
		)
	}
	return s
}

// HandleDelivery passes a shard leader's message to its socket.
func (g *Gateway) HandleDelivery(from mesh.NodeID, delivery *nodewire.Delivery) {
	if delivery.ClockCorrection != nil {
		g.clocks.correctOffset(from, delivery.ClockCorrection, g.readClock())
	} else if delivery.AwaitedSocket != nil {
		g.capacity.extendReservation(delivery.AwaitedSocket, g.readClock())
	} else if s := g.sockets[delivery.SocketId]; s != nil && s.identity != nil {
		s.handleDelivery(from, delivery)
	}
}

// HandleLeaderChange sends the state of every socket of shard to its new leader,
// which is 0 while none is known.
func (g *Gateway) HandleLeaderChange(shard core.ShardID, leader mesh.NodeID) {
	now := g.readClock()
	g.routes[shard].leader, g.routes[shard].acceptsRenewals = leader, false
	if leader != 0 && !g.routes[shard].hasHadLeader {
		g.routes[shard].hasHadLeader = true
		g.capacity.recordFirstLeader(now)
	}
	g.resetLatencyBaselines()
	for _, s := range sortSockets(g.routes[shard].sockets) {
		s.beginAttachment(now)
		g.enqueueForward(leader, s.buildForward(now, s.pending))
	}
	g.flushBatch(leader)
}

// Tick handles due timers and sends batched forwards. Call it every TickInterval.
func (g *Gateway) Tick() {
	now := g.readClock()
	g.overload.evaluateWindowIfDue(now, g.capacity.sockets.Len())
	g.capacity.updateClusterRoom(now)
	g.expireClients(now)
	g.announceSharedClock(now)
	g.judgeNodesIfDue(now)
	g.checkLostSockets(now)
	for _, s := range g.timers.PopDue(now) {
		s.handleTimer(now)
	}
	for shard := range g.routes {
		if renewals := g.routes[shard].takeRenewals(shard, now); renewals != nil {
			batch := g.loadBatch(g.routes[shard].leader)
			batch.Renewals = append(batch.Renewals, renewals)
		}
	}
	for _, leader := range slices.Sorted(maps.Keys(g.batches)) {
		g.flushBatch(leader)
	}
}

// Shutdown tells every current and later socket to move to another node.
func (g *Gateway) Shutdown() {
	g.isShutDown = true
	for _, s := range sortSockets(g.sockets) {
		s.refuseForShutdown()
	}
}

// CancelShutdown accepts sockets again.
func (g *Gateway) CancelShutdown() { g.isShutDown = false }

func (g *Gateway) loadBatch(leader mesh.NodeID) *nodewire.LeaderMessage {
	batch := g.batches[leader]
	if batch == nil {
		batch = new(nodewire.LeaderMessage)
		g.batches[leader] = batch
	}
	return batch
}

func (g *Gateway) enqueueForward(leader mesh.NodeID, forward *nodewire.Forward) {
	batch := g.loadBatch(leader)
	batch.Forwards = append(batch.Forwards, forward)
}

func (g *Gateway) flushBatch(leader mesh.NodeID) {
	batch := g.batches[leader]
	if delete(g.batches, leader); len(batch.GetForwards())+len(batch.GetRenewals())+len(batch.GetLostSockets()) > 0 {
		g.sendToLeader(leader, batch)
	}
}

// sortSockets fixes the iteration order, so that a simulation replays exactly.
func sortSockets(sockets map[uint64]*Socket) []*Socket {
	return slices.SortedFunc(maps.Values(sockets), func(a, b *Socket) int { return cmp.Compare(a.id, b.id) })
}
