package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const firstLeader, secondLeader mesh.NodeID = 1, 2

// fixture is a gateway on virtual time, with one shard whose leaders answer only when told to.
type fixture struct {
	*Gateway
	t        *testing.T
	now      time.Time
	forwards map[mesh.NodeID][]*nodewire.Forward
}

func newFixture(t *testing.T, config Config) *fixture {
	keys, err := token.NewKeySet(token.Key{ID: "test", Secret: make([]byte, token.MinSecretBytes)})
	require.NoError(t, err)
	f := &fixture{t: t, now: time.Unix(1e9, 0), forwards: map[mesh.NodeID][]*nodewire.Forward{}}
	config.ShardCount, config.Keys, config.Network, config.Clock = 1, keys, f, f
	f.Gateway = New(config)
	f.HandleLeaderChange(0, firstLeader)
	return f
}

func (f *fixture) Now() time.Time         { return f.now }
func (f *fixture) GetWallTime() time.Time { return f.now }

func (f *fixture) Send(to mesh.NodeID, _ mesh.Channel, payload []byte) bool {
	var message nodewire.LeaderMessage
	require.NoError(f.t, message.UnmarshalVT(payload))
	f.forwards[to] = append(f.forwards[to], message.Forwards...)
	return true
}

func (f *fixture) advanceTime(duration time.Duration) {
	for range duration / TickInterval {
		f.now = f.now.Add(TickInterval)
		f.Tick()
	}
}

type fakePeer struct {
	fixture  *fixture
	socket   *Socket
	received []*wire.ServerMessage
	isClosed bool
}

func (f *fixture) openSocket() *fakePeer {
	p := &fakePeer{fixture: f}
	p.socket = f.OpenSocket(p)
	return p
}

func (f *fixture) connectPeer() *fakePeer { return f.attachPeer(false) }
func (f *fixture) resumePeer() *fakePeer  { return f.attachPeer(true) }

// attachPeer returns a peer whose hello firstLeader has acknowledged, unless the gateway refused it.
func (f *fixture) attachPeer(isSessionKnown bool) *fakePeer {
	return f.attachToSession(fmt.Sprint("session-", f.nextSocketID), isSessionKnown)
}

func (f *fixture) attachToSession(sessionID string, isSessionKnown bool) *fakePeer {
	p := f.sendHello(sessionID, isSessionKnown)
	f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Attached: true})
	clear(f.forwards)
	return p
}

func (f *fixture) sendHello(sessionID string, isSessionKnown bool) *fakePeer {
	issued, err := f.config.Keys.Issue(sessionID, token.RoleField, f.now, time.Hour)
	require.NoError(f.t, err)
	p := f.openSocket()
	p.sendMessage(&wire.ClientMessage{Hello: &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion,
		Token:           issued,
		Instance:        registrytest.NewInstance(1),
		SessionKnown:    isSessionKnown,
	}})
	return p
}

func (p *fakePeer) Send(payload []byte) {
	message := new(wire.ServerMessage)
	require.NoError(p.fixture.t, message.UnmarshalVT(payload))
	require.False(p.fixture.t, p.isClosed)
	p.received = append(p.received, message)
}

func (p *fakePeer) Close() { p.isClosed = true }

func (p *fakePeer) sendMessage(message *wire.ClientMessage) {
	payload, err := message.MarshalVT()
	require.NoError(p.fixture.t, err)
	p.socket.HandleMessage(payload)
}

func (p *fakePeer) sendRequest(id uint64) {
	request := registrytest.NewJoin()
	request.Id = id
	p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{request}})
}

func (p *fakePeer) deliverReply(result wire.Result) {
	message := &wire.ServerMessage{Reply: &wire.Reply{RequestId: 1, Result: result}}
	p.fixture.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Message: message})
}

func (p *fakePeer) getLastMessage() *wire.ServerMessage { return p.received[len(p.received)-1] }

func (p *fakePeer) requireRefused(expectedCause string) {
	t, socketError := p.fixture.t, p.getLastMessage().Error
	t.Helper()
	require.True(t, p.isClosed)
	require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, socketError.GetCode())
	require.Contains(t, socketError.Message, expectedCause)
	require.Positive(t, socketError.RetryAfterMs)
}

func TestResumeLimit(t *testing.T) {
	f := newFixture(t, Config{ResumeRate: 1})
	require.False(t, f.connectPeer().isClosed)
	f.connectPeer().requireRefused("1 hellos per second")
	f.advanceTime(time.Second)
	require.False(t, f.connectPeer().isClosed)
}

func TestMessageRateLimitClosesOnlyThatSocket(t *testing.T) {
	f := newFixture(t, Config{})
	fast, slow := f.connectPeer(), f.connectPeer()
	for range messageBurst {
		fast.sendMessage(&wire.ClientMessage{Ping: 1})
	}
	fast.requireRefused("per second")
	slow.sendMessage(&wire.ClientMessage{Ping: 7})
	require.EqualValues(t, 7, slow.getLastMessage().Pong)
}

func TestPendingRequestLimit(t *testing.T) {
	p := newFixture(t, Config{}).connectPeer()
	for id := range uint64(maxPendingRequestCount + 1) {
		p.sendRequest(id)
	}
	require.Equal(t, wire.Result_RETRY_LATER, p.getLastMessage().Reply.GetResult())
	require.EqualValues(t, maxPendingRequestCount, p.getLastMessage().Reply.RequestId)
}

func TestSilentSocketsAreClosed(t *testing.T) {
	f := newFixture(t, Config{})
	anonymous, silent, active := f.openSocket(), f.connectPeer(), f.connectPeer()
	f.advanceTime(helloTimeout)
	require.True(t, anonymous.isClosed)
	require.False(t, silent.isClosed)

	active.sendMessage(&wire.ClientMessage{Ping: 1})
	f.advanceTime(idleTimeout - helloTimeout)
	require.True(t, silent.isClosed)
	require.True(t, f.forwards[firstLeader][0].Closed)
	require.False(t, active.isClosed)
}

func TestUnansweredRequestIsResentAndThenUnavailable(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPeer()
	p.sendRequest(1)
	f.advanceTime(replyTimeout)
	require.Equal(t, wire.Result_UNAVAILABLE, p.getLastMessage().Reply.GetResult())
	f.advanceTime(replyTimeout)
	require.Len(t, f.forwards[firstLeader], int(replyTimeout/resendInterval))
}

func TestQueuedRequestIsConfirmedUntilItsFinalReply(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPeer()
	p.sendRequest(1)
	for range 5 {
		p.deliverReply(wire.Result_QUEUED)
		f.advanceTime(wire.QueuedReplyInterval)
	}
	p.deliverReply(wire.Result_APPLIED)
	f.advanceTime(2 * replyTimeout)
	require.Len(t, f.forwards[firstLeader], 6)
	require.Equal(t, wire.Result_APPLIED, p.getLastMessage().Reply.Result)
}

func TestNewLeaderGetsSocketStateAtOnceWithAges(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPeer()
	p.sendMessage(&wire.ClientMessage{KnownVersion: 4, Report: &wire.Report{Status: wire.Status_HEALTHY}})
	f.advanceTime(time.Second)
	p.sendRequest(1)
	f.advanceTime(200 * time.Millisecond)

	f.HandleLeaderChange(0, secondLeader)
	forward := f.forwards[secondLeader][0]
	require.True(t, forward.Attach)
	require.EqualValues(t, 4, forward.KnownVersion)
	require.EqualValues(t, 1200, forward.ReportAgeMs)
	require.EqualValues(t, 200, forward.SilenceMs)
	require.EqualValues(t, 200, forward.Requests[0].AgeMs)
}

func TestPartitionedGatewaySendsItsPeersAway(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPeer()
	f.HandleLeaderChange(0, 0)
	f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Attached: true})
	f.advanceTime(attachTimeout)
	p.requireRefused("registry")
}

func TestShedPeerIsToldOnceThatTheRegistryAnswersAgain(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPeer()
	p.socket.identity.ReportsStartTime = true
	p.sendMessage(&wire.ClientMessage{Report: &wire.Report{Epoch: 1}})
	f.HandleLeaderChange(0, 0)
	f.advanceTime(attachTimeout)
	require.True(t, p.getLastMessage().Error.GetKeepsSocket())

	p.received = nil
	f.HandleLeaderChange(0, firstLeader)
	for range 2 {
		f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Attached: true})
	}
	require.Len(t, p.received, 1)
	require.NotNil(t, p.getLastMessage().Welcome)
}

func TestUrgentRequestSendsOnlyItsSocketsBatchedSaves(t *testing.T) {
	f := newFixture(t, Config{})
	urgent, other := f.connectPeer(), f.connectPeer()
	for _, p := range []*fakePeer{urgent, other} {
		p.sendMessage(
			&wire.ClientMessage{Requests: []*wire.Request{registrytest.NewChanges(registrytest.NewSave(1, 0, 1))}},
		)
	}
	require.Empty(t, f.forwards)

	urgent.sendRequest(7)
	require.Len(t, f.forwards[firstLeader], 2)
	require.EqualValues(t, 7, f.forwards[firstLeader][1].Requests[0].Request.Id)
	f.advanceTime(TickInterval)
	require.Len(t, f.forwards[firstLeader], 3)
	require.True(t, other.socket.identity.EqualVT(f.forwards[firstLeader][2].Socket))
}
