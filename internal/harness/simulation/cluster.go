package simulation

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/replicationsim"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/relay/ticketing"
	"github.com/galewright/galewright/internal/server/replication/core"
	sfupool "github.com/galewright/galewright/internal/server/sfu/pool"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/leader"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/signaling/router"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// inspectTimeout bounds a linearizable read, which takes under 2 ms on a healthy cluster.
const inspectTimeout = 50 * time.Millisecond

var discardLogger = slog.New(slog.DiscardHandler)

// cluster is the signaling nodes and the mesh between them.
type cluster struct {
	*replicationsim.Cluster
	simulator *simulator
	keys      *token.KeySet
	servers   []*server
	// admittedAt has the times of the last second's admissions.
	admittedAt []time.Duration
	// meshFaults are the active faults. Each changes the links that it affects.
	meshFaults faultSet[func(from, to core.NodeID, link *replicationsim.Link)]
	// deliveryFilters return true for the messages from leaders to sockets that are lost.
	deliveryFilters faultSet[func(*nodewire.Delivery) bool]
	// changeCallbacks has one entry for each changeCall, which is nil once that is committed.
	changeCallbacks []func()
}

// server is the machine of one signaling node. It implements nodewire.Clock,
// nodewire.Network and leader.Log.
type server struct {
	*replicationsim.Node
	cluster *cluster
	// process is nil while the node is stopped.
	process         *nodeProcess
	wallClockOffset time.Duration
	// peerLoss and peerDelay apply to each segment between the node and a peer.
	peerLoss  float64
	peerDelay time.Duration
	// hasDamagedDisk is true from a rollback or wipe until the node is next seen ready.
	hasDamagedDisk bool
}

// nodeProcess is one run of a signaling node.
type nodeProcess struct {
	router.Router
	replicas [shardCount]core.StateMachine
	sockets  []*socket
	tickets  *ticketing.Directory
	sfus     *sfuControl
}

func newCluster(sim *simulator) *cluster {
	keys, err := token.NewKeySet(token.Key{ID: "simulation", Secret: make([]byte, token.MinSecretBytes)})
	checkError(err)
	c := &cluster{simulator: sim, keys: keys}
	c.Cluster = replicationsim.NewCluster(sim.Scheduler, replicationsim.Config{
		NodeCount: sim.config.nodeCount, ShardCount: shardCount,
		Configure: func(node *replicationsim.Node, options *core.Options) {
			if int(node.ID) > len(c.servers) {
				c.servers = append(c.servers, &server{Node: node, cluster: c})
			}
			c.servers[node.ID-1].startProcess(options)
		},
	})
	c.GetLink = c.getMeshLink
	return c
}

func (c *cluster) getMeshLink(from, to core.NodeID) replicationsim.Link {
	if len(c.meshFaults) == 0 {
		return replicationsim.HealthyLink
	}
	link := replicationsim.HealthyLink
	for _, applyFault := range c.meshFaults {
		(*applyFault)(from, to, &link)
	}
	return link
}

func (c *cluster) isDeliveryLost(payload []byte) bool {
	return slices.ContainsFunc(c.deliveryFilters, func(isLost *func(*nodewire.Delivery) bool) bool {
		var message nodewire.GatewayMessage
		checkError(message.UnmarshalVT(payload))
		return (*isLost)(message.Delivery)
	})
}

// checkAdmissionRate counts the admission that a leader message may carry. The budget must hold across leader changes.
func (c *cluster) checkAdmissionRate(payload []byte) {
	var message nodewire.LeaderMessage
	checkError(message.UnmarshalVT(payload))
	if message.AdmissionDecision.GetResult() == wire.Result_APPLIED {
		c.countAdmission()
	}
}

func (c *cluster) getAdmissionRate() float64 {
	return cmp.Or(c.simulator.config.admission.RatePerSecond, admission.DefaultRatePerSecond)
}

// countAdmission counts one of the admission leader or of a relay.
func (c *cluster) countAdmission() {
	c.admittedAt = append(slices.DeleteFunc(c.admittedAt, func(instant time.Duration) bool {
		return c.Now()-instant >= time.Second
	}), c.Now())
	if rate := c.getAdmissionRate(); float64(len(c.admittedAt)) > max(rate, 1) {
		c.simulator.reportf("admissions at %v exceed the budget of %v a second", c.admittedAt, rate)
	}
}

func (c *cluster) listURLs() []string {
	var urls []string
	for _, s := range c.servers {
		urls = append(urls, s.Address)
	}
	return urls
}

// inspectSessions sets each session's detail by an operator's linearizable read, or to nil.
func (c *cluster) inspectSessions() {
	caller := c.servers[0]
	for index, s := range c.simulator.sessions {
		s.detail = nil
		shard := nodewire.GetShard(s.id, shardCount)
		call := &nodewire.Call{
			Id: uint64(index), Shard: uint32(shard), Operation: nodewire.Operation_INSPECT_SESSION, SessionId: s.id,
		}
		caller.Execute(func() { (&nodewire.LeaderMessage{Call: call}).Send(caller, caller.Core.GetLeader(shard)) })
	}
	c.RunFor(inspectTimeout)
}

func (s *server) startProcess(options *core.Options) {
	sim := s.cluster.simulator
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], sim.Random.Uint64())
	sharedClock := nodewire.NewSharedClock(s)
	shardLeader, err := leader.New(leader.Config{
		Policy: leader.Policy{Admission: sim.config.admission, Retention: sim.config.retention}, ShardCount: shardCount,
		Log: s, Network: s, Clock: s, SharedClock: sharedClock, Relays: relayPool{sim, s}, Random: rand.NewChaCha8(seed),
		RelayTickets: relayPool{sim, s},
	})
	checkError(err)
	callDirectly := func(call func()) { call() }
	process := &nodeProcess{Router: router.Router{
		Leader: shardLeader, CallLeader: callDirectly, CallGateway: callDirectly, Logger: discardLogger,
		Gateway: gateway.New(gateway.Config{
			ShardCount: shardCount, Keys: s.cluster.keys, Network: s, Clock: s, FirstSocketID: sim.Random.Uint64(),
			SharedClock: sharedClock, ListOtherNodes: s.listOtherNodes, GetFormat: shardLeader.GetFormat,
		}),
		HandleOperatorMessage: func(_ mesh.NodeID, message *nodewire.GatewayMessage) {
			s.cluster.handleCallResult(message.CallResult)
		},
	}}
	process.sfus = newSFUControl(s)
	// A node stores the list of relays.
	process.tickets = ticketing.NewDirectory(s.cluster.getAdmissionRate())
	for _, r := range sim.relays {
		process.tickets.AddSilentRelay(r.id, sim.getWallTime())
	}
	s.process, *options = process, process.AddCallbacks(*options)
	options.SnapshotBytes = sim.config.snapshotBytes
	newStateMachine := options.NewStateMachine
	options.NewStateMachine = func(shard core.ShardID) core.StateMachine {
		process.replicas[shard] = newStateMachine(shard)
		return process.replicas[shard]
	}
	// The node's timers can be set only once its core exists.
	sim.Schedule(0, func() {
		if s.process == process {
			s.repeatTask(leader.TickInterval, process.Leader.Tick)
			s.repeatTask(gateway.TickInterval, process.Gateway.Tick)
			if sim.config.sfuCount > 0 {
				s.repeatTask(sfupool.TickInterval, process.sfus.handleTick)
			}
		}
	})
}

func (s *server) listOtherNodes() (others []mesh.NodeID) {
	for _, other := range s.cluster.servers {
		if other != s {
			others = append(others, other.ID)
		}
	}
	return others
}

// repeatTask runs task every interval until the process ends.
func (s *server) repeatTask(interval time.Duration, task func()) {
	var runTask func()
	runTask = func() {
		task()
		s.Schedule(interval, runTask)
	}
	s.Schedule(interval, runTask)
}

// stopProcess ends the process. Without resetSockets, as in a power loss, its sockets stay silent.
func (s *server) stopProcess(resetSockets bool) {
	if s.process != nil && resetSockets {
		for _, socket := range s.process.sockets {
			socket.Close()
		}
		s.CloseConnections()
	}
	s.process = nil
	s.Crash()
}

func (s *server) Now() time.Time         { return s.cluster.simulator.getWallTime() }
func (s *server) GetWallTime() time.Time { return s.Now().Add(s.wallClockOffset) }

func (s *server) Propose(shard core.ShardID, command []byte, done func(any, error)) error {
	return s.Core.Propose(shard, command, done)
}

func (s *server) ReadIndex(shard core.ShardID, done func(error)) error {
	return s.Core.ReadIndex(shard, done)
}

func (s *server) Send(to mesh.NodeID, channel mesh.Channel, payload []byte) bool {
	if channel == nodewire.LeaderChannel {
		s.cluster.checkAdmissionRate(payload)
	}
	s.cluster.Transmit(s.ID, to, func() {
		if receiver := s.cluster.servers[to-1].process; channel == nodewire.LeaderChannel {
			receiver.HandleLeaderMessage(s.ID, payload)
		} else if !s.cluster.isDeliveryLost(payload) {
			receiver.HandleGatewayMessage(s.ID, payload)
		}
	})
	return true
}
