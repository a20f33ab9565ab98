package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const fastCommit, slowCommit = 100 * time.Millisecond, 400 * time.Millisecond

// newLoadedFixture returns one peer of a gateway whose three leaders have a baseline of fastCommit.
func newLoadedFixture(t *testing.T, socketCount int) (f *fixture, p *fakePeer) {
	f = newFixture(t, Config{})
	f.Tick()
	for range socketCount {
		p = f.connectPeer()
	}
	p.runWindows(1, fastCommit, fastCommit, fastCommit)
	return f, p
}

// runWindows makes leader i+1 commit one request per window after latencies[i], which must not decrease.
func (p *fakePeer) runWindows(windowCount int, latencies ...time.Duration) {
	f := p.fixture
	for range windowCount {
		start := f.now
		for index := range latencies {
			request := registrytest.NewCompletion(1)
			request.Id = uint64(index)
			p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{request}})
		}
		for index, latency := range latencies {
			f.advanceTime(latency - f.now.Sub(start))
			message := &wire.ServerMessage{Reply: &wire.Reply{RequestId: uint64(index), Result: wire.Result_APPLIED}}
			f.HandleDelivery(mesh.NodeID(index+1), &nodewire.Delivery{SocketId: p.socket.id, Message: message})
		}
		f.advanceTime(latencyWindow - f.now.Sub(start))
	}
}

func TestOverloadShedsNewSessionsUntilCooldownEnds(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	p.runWindows(overloadWindowCount, fastCommit, slowCommit, slowCommit)
	require.Equal(t, nodewire.Shedding_SHED_UNJOINED, f.connectPeer().socket.identity.Shedding)
	require.Equal(t, nodewire.Shedding_NO_SHEDDING, f.resumePeer().socket.identity.Shedding)

	p.runWindows(int(minCooldown/latencyWindow)-1, fastCommit, fastCommit, fastCommit)
	require.Equal(t, nodewire.Shedding_SHED_FIRST_PEER, f.connectPeer().socket.identity.Shedding)
	f.advanceTime(latencyWindow)
	require.Equal(t, nodewire.Shedding_NO_SHEDDING, f.connectPeer().socket.identity.Shedding)
}

func TestRepeatedOverloadDoublesCooldown(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	for _, expectedCooldown := range []time.Duration{minCooldown, 2 * minCooldown} {
		p.runWindows(overloadWindowCount+1, slowCommit, slowCommit, slowCommit)
		f.advanceTime(expectedCooldown - TickInterval)
		require.True(t, f.GetStats().IsShedding)
		f.advanceTime(TickInterval)
		require.False(t, f.GetStats().IsShedding)
	}
}

func TestOverloadDelaysOnlySaves(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	p.runWindows(overloadWindowCount, slowCommit, slowCommit, slowCommit)
	clear(f.forwards)
	p.sendMessage(
		&wire.ClientMessage{Requests: []*wire.Request{registrytest.NewChanges(registrytest.NewSave(1, 0, 1))}},
	)
	p.sendRequest(1)
	p.deliverReply(wire.Result_APPLIED)
	f.advanceTime(overloadSaveDelay - TickInterval)
	require.Len(t, f.forwards[firstLeader], 1)
	f.advanceTime(TickInterval)
	require.Len(t, f.forwards[firstLeader], 2)
	f.advanceTime(replyTimeout - TickInterval)
	require.Zero(t, f.GetStats().UnavailableReplies)
}

func TestFaultsWithoutOverloadShedNothing(t *testing.T) {
	for name, fault := range map[string]struct {
		socketCount, windowCount int
		latencies                []time.Duration
	}{
		"one slow leader":       {minSheddingSocketCount, 5, []time.Duration{fastCommit, fastCommit, slowCommit}},
		"one slow, others idle": {minSheddingSocketCount, 5, []time.Duration{slowCommit}},
		"one pause":             {minSheddingSocketCount, 1, []time.Duration{slowCommit, slowCommit, slowCommit}},
		"slow leaders, few sockets": {
			minSheddingSocketCount - 1, 5, []time.Duration{slowCommit, slowCommit, slowCommit},
		},
	} {
		f, p := newLoadedFixture(t, fault.socketCount)
		p.runWindows(fault.windowCount, fault.latencies...)
		require.False(t, f.GetStats().IsShedding, name)
	}
}

func TestLongerRouteBecomesBaseline(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	p.runWindows(40, slowCommit, slowCommit, slowCommit)
	require.False(t, f.GetStats().IsShedding)
}

func TestAttachTimeoutIsSuspendedWhileLeadersAnswerLate(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	f.HandleLeaderChange(0, secondLeader)
	p.runWindows(int(attachTimeout/latencyWindow)+1, slowCommit, slowCommit, slowCommit)
	require.False(t, p.isClosed)
	f.advanceTime(latencyWindow + resendInterval)
	p.requireRefused("registry")
}

func TestRetryAfterGrowsWithRefusalsUpToLimit(t *testing.T) {
	const refusalCount = 3000
	f := newFixture(t, Config{ResumeRate: refusalCount})
	refusePeer := func() time.Duration {
		p := f.connectPeer()
		message := &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED}}
		f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Message: message})
		return nodewire.ToDuration(p.getLastMessage().Error.RetryAfterMs - uint32(p.socket.id))
	}
	for index := range time.Duration(refusalCount) {
		require.Equal(t, min(fullRetryAfter+index*newRetryInterval, time.Minute), refusePeer())
	}
	f.advanceTime(time.Minute)
	require.Equal(t, fullRetryAfter, refusePeer())
}
