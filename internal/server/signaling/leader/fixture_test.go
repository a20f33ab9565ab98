package leader

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	shardCount                = 2
	sessionShard core.ShardID = 1
	// Nodes 1 and 2 hold both shards. Node 1 starts as the leader of both.
	gatewayNode core.NodeID = 3
)

// fixture runs two leaders and a gateway on virtual time. Its log commits on both
// replicas, and its network delivers, as soon as the current event is handled.
type fixture struct {
	t          testing.TB
	now        time.Time
	wallOffset time.Duration
	keys       *token.KeySet
	gateway    *gateway.Gateway
	leaders    map[core.NodeID]*Leader
	relays     *fakeRelays
	tasks      []func()
	peers      []*fakePeer

	leaderIDs [shardCount]core.NodeID
	term      uint64
	// proposeErr, if set, refuses proposals. heldReads, if not nil, collects confirmations of leadership.
	proposeErr error
	heldReads  []func()
	// losesPushes drops the deliveries that have no reply.
	losesPushes bool
	// losesForwards drops every message to a leader. forwardCount counts the forwards of the others.
	losesForwards                       bool
	forwardCount, admissionRequestCount int

	// divertMessage, if set, takes the gateway's messages in place of the leader.
	divertMessage func(*nodewire.LeaderMessage)

	commitCount, sessionCount int
	events                    []Event
	callResult                *nodewire.CallResult
}

func newFixture(t testing.TB, policy Policy) *fixture {
	keys, err := token.NewKeySet(token.Key{ID: "test", Secret: make([]byte, token.MinSecretBytes)})
	require.NoError(t, err)
	f := &fixture{t: t, now: time.Unix(1e9, 0), keys: keys, leaders: map[core.NodeID]*Leader{}, relays: newFakeRelays()}
	sharedClock := nodewire.NewSharedClock(f)
	f.gateway = gateway.New(
		gateway.Config{ShardCount: shardCount, Keys: keys, Network: fakeNode{f, gatewayNode}, Clock: f, SharedClock: sharedClock},
	)
	for _, id := range []core.NodeID{1, 2} {
		f.leaders[id], err = New(Config{
			Policy:      policy,
			ShardCount:  shardCount,
			Log:         fakeNode{f, id},
			Network:     fakeNode{f, id},
			Relays:      f.relays,
			Clock:       f,
			SharedClock: sharedClock,
			Random:      rand.NewChaCha8([32]byte{byte(id)}),
			OnEvent:     func(event Event) { f.events = append(f.events, event) },
		})
		require.NoError(t, err)
		f.leaders[id].HandleFormat(core.MaxFormatVersion)
		for shard := range core.ShardID(shardCount) {
			f.leaders[id].NewStateMachine(shard)
		}
	}
	f.electLeader(nodewire.AdmissionShard, 1)
	f.electLeader(sessionShard, 1)
	return f
}

func (f *fixture) Now() time.Time         { return f.now }
func (f *fixture) GetWallTime() time.Time { return f.now.Add(f.wallOffset) }

func (f *fixture) runTasks() {
	for ; len(f.tasks) > 0; f.tasks = f.tasks[1:] {
		f.tasks[0]()
	}
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / TickInterval {
		f.now = f.now.Add(TickInterval)
		for _, peer := range f.peers {
			peer.repeatReport()
		}
		f.gateway.Tick()
		f.leaders[1].Tick()
		f.leaders[2].Tick()
		f.runTasks()
	}
}

// electLeader announces the winner to every node before the winner can serve, as Raft does.
func (f *fixture) electLeader(shard core.ShardID, winner core.NodeID) {
	f.term++
	f.leaderIDs[shard] = winner
	for _, id := range []core.NodeID{1, 2} {
		f.leaders[id].HandleLeadership(shard, f.term, false)
		f.leaders[id].HandleLeaderChange(shard, winner)
	}
	f.gateway.HandleLeaderChange(shard, winner)
	f.runTasks()
	f.leaders[winner].HandleLeadership(shard, f.term, true)
	f.leaders[winner].replicas[shard].led.batch.limiter.SetLimit(rate.Inf) // Tests make many requests without a tick.
	f.runTasks()
}

// newSessionID returns an unused ID in sessionShard. Later IDs sort earlier, so that
// a test cannot mistake the order of IDs for the order of arrival.
func (f *fixture) newSessionID() string {
	for {
		f.sessionCount++
		if id := fmt.Sprint("session-", 999_999-f.sessionCount); nodewire.GetShard(id, shardCount) == sessionShard {
			return id
		}
	}
}

func (f *fixture) inspectSession(id string) *nodewire.SessionDetail {
	f.callResult = nil
	call := &nodewire.Call{Shard: uint32(sessionShard), Operation: nodewire.Operation_INSPECT_SESSION, SessionId: id}
	f.leaders[f.leaderIDs[sessionShard]].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: call})
	f.runTasks()
	return f.callResult.Session
}

func (f *fixture) getAdmissionStats() *nodewire.LeaderStats {
	return f.leaders[f.leaderIDs[nodewire.AdmissionShard]].GetStats()
}

// fakeNode is one node's log and network.
type fakeNode struct {
	*fixture
	id core.NodeID
}

func (n fakeNode) Propose(shard core.ShardID, command []byte, done func(any, error)) error {
	if n.proposeErr == nil {
		n.tasks = append(n.tasks, func() {
			n.commitCount++
			n.leaders[1].replicas[shard].registry.Apply(command)
			done(n.leaders[2].replicas[shard].registry.Apply(command), nil)
		})
	}
	return n.proposeErr
}

func (n fakeNode) ReadIndex(shard core.ShardID, done func(error)) error {
	var err error
	if n.leaderIDs[shard] != n.id {
		err = core.ErrLeadershipLost
	}
	if confirm := func() { done(err) }; n.heldReads != nil {
		n.heldReads = append(n.heldReads, confirm)
	} else {
		n.tasks = append(n.tasks, confirm)
	}
	return nil
}

func (n fakeNode) Send(to mesh.NodeID, channel mesh.Channel, payload []byte) bool {
	if channel == nodewire.LeaderChannel {
		message := new(nodewire.LeaderMessage)
		require.NoError(n.t, message.UnmarshalVT(payload))
		if !n.losesForwards {
			n.forwardCount += len(message.Forwards)
			if message.AdmissionRequest != nil {
				n.admissionRequestCount++
			}
			if n.divertMessage != nil && n.id == gatewayNode {
				n.divertMessage(message)
				return true
			}
			n.tasks = append(n.tasks, func() { n.leaders[to].HandleMessage(n.id, message) })
		}
		return true
	}
	message := new(nodewire.GatewayMessage)
	require.NoError(n.t, message.UnmarshalVT(payload))
	if message.CallResult != nil {
		n.callResult = message.CallResult
	} else if !n.losesPushes || message.Delivery.Message.GetReply() != nil {
		n.tasks = append(n.tasks, func() { n.gateway.HandleDelivery(n.id, message.Delivery) })
	}
	return true
}
