package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

func (p *fakePeer) deliverUpdate(endReason wire.Reason) {
	message := &wire.ServerMessage{Update: &wire.Update{EndReason: endReason}}
	p.fixture.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: p.socket.id, Message: message})
}

func TestFlapOnFullNodeKeepsCapacityForExistingSessions(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 24})
	var peers []*fakePeer
	for range 22 {
		peers = append(peers, f.connectPeer())
	}
	for index, p := range peers {
		require.False(t, p.isClosed)
		p.socket.Close()
		unknown := f.sendHello(fmt.Sprint("new-", index), false)
		require.Equal(t, nodewire.Shedding_SHED_UNJOINED, unknown.socket.identity.Shedding)
		f.connectPeer().requireRefused("22 sockets for new sessions")
		refusal := &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED, Message: "no new sessions"}
		f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: unknown.socket.id, Message: &wire.ServerMessage{Error: refusal}})
		unknown.requireRefused(refusal.Message)
	}
	for range 24 {
		require.False(t, f.resumePeer().isClosed)
	}
	f.resumePeer().requireRefused("limit of 24 sockets")
}

func TestNewDeviceOfAJoinedSessionUsesTheReserveOfAFullNode(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 24})
	for range 22 {
		f.resumePeer()
	}
	require.False(t, f.connectPeer().isClosed)
	require.False(t, f.resumePeer().isClosed)
}

func TestNewSessionGetsCapacityOfEndedOrLongAbsentSession(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 1})
	ended := f.connectPeer()
	ended.deliverUpdate(wire.Reason_EXPIRED)
	ended.socket.Close()
	absent := f.connectPeer()
	require.False(t, absent.isClosed)

	absent.socket.Close()
	f.advanceTime(reservationTimeout - TickInterval)
	f.connectPeer().requireRefused("new sessions")
	f.advanceTime(TickInterval)
	require.False(t, f.connectPeer().isClosed)
}

func TestRepeatedResumesReserveOneSocket(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 2})
	for range 5 {
		f.resumePeer().socket.Close()
	}
	require.False(t, f.connectPeer().isClosed)
}

func TestResumeEvictsOnlySilentSocket(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 2})
	active, silent := f.connectPeer(), f.connectPeer()
	f.advanceTime(evictionTimeout)
	active.sendMessage(&wire.ClientMessage{Ping: 1})
	f.connectPeer().requireRefused("new sessions")
	require.False(t, silent.isClosed)

	require.False(t, f.resumePeer().isClosed)
	silent.requireRefused("silent")
	f.resumePeer().requireRefused("limit of 2 sockets")
	require.False(t, active.isClosed)
}

func TestFastRetriesOfRefusedResumesAreLimited(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 1})
	f.connectPeer()
	for index := range fastRetryRate + 1 {
		retryAfter := nodewire.ToDuration(f.resumePeer().getLastMessage().Error.RetryAfterMs)
		require.Equal(t, index < fastRetryRate, retryAfter < fullRetryAfter)
	}
}

func TestSocketsWithoutHelloAreLimited(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 1})
	require.False(t, f.openSocket().isClosed)
	f.openSocket().requireRefused("without a hello")
}

func TestBurstOfNewSessionsGetsOnlyTheNodesShareOfTheClustersCapacity(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 12, NodeCount: 5})
	f.RecordSocketDemand(firstLeader, 44, 5)
	for _, expected := range []nodewire.Shedding{nodewire.Shedding_NO_SHEDDING, nodewire.Shedding_NO_SHEDDING, nodewire.Shedding_SHED_FIRST_PEER} {
		require.Equal(t, expected, f.connectPeer().socket.identity.Shedding)
	}
}

func TestFullNodeRedirectsOnlyWhileTheClusterHasCapacity(t *testing.T) {
	f := newFixture(t, Config{MaxSocketCount: 1})
	f.connectPeer()
	isRedirected := func() bool {
		p := f.connectPeer()
		p.requireRefused("new sessions")
		return p.getLastMessage().Error.MayTryOtherNodes
	}
	f.RecordSocketDemand(firstLeader, 3, 3)
	require.False(t, isRedirected(), "a full cluster")
	f.RecordSocketDemand(firstLeader, 2, 3)
	require.True(t, isRedirected())
	for range maxRedirectBacklog / newRetryInterval {
		isRedirected()
	}
	require.False(t, isRedirected(), "a second's worth of refusals")
	f.advanceTime(time.Second)
	require.True(t, isRedirected())
}

func TestOverloadedNodeRedirectsNoSession(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	p.runWindows(overloadWindowCount, fastCommit, slowCommit, slowCommit)
	f.RecordSocketDemand(firstLeader, minSheddingSocketCount, 3)
	refused := f.connectPeer()
	refusal := &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED, Message: "no new sessions"}
	f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: refused.socket.id, Message: &wire.ServerMessage{Error: refusal}})
	refused.requireRefused(refusal.Message)
	require.False(t, refused.getLastMessage().Error.MayTryOtherNodes)
}

func TestFirstPeerNeedsOneFreeSocketForEachNode(t *testing.T) {
	for freeCount, expected := range map[uint64]nodewire.Shedding{4: nodewire.Shedding_SHED_FIRST_PEER, 5: nodewire.Shedding_NO_SHEDDING} {
		f := newFixture(t, Config{MaxSocketCount: 12, NodeCount: 5})
		f.RecordSocketDemand(firstLeader, 55-freeCount, 5)
		require.Equal(t, expected, f.connectPeer().socket.identity.Shedding)
	}
}

func TestReservationsOfPeersThatMovedRefuseNoSessionInAClusterWithRoom(t *testing.T) {
	for demand, expected := range map[uint64]nodewire.Shedding{14: nodewire.Shedding_NO_SHEDDING, 15: nodewire.Shedding_SHED_UNJOINED} {
		f := newFixture(t, Config{MaxSocketCount: 24})
		for range 22 {
			f.connectPeer().socket.Close()
		}
		f.advanceTime(2 * DemandInterval)
		f.RecordSocketDemand(firstLeader, demand, 3)
		f.RecordSocketDemand(secondLeader, demand, 3)
		f.advanceTime(TickInterval)
		require.Equal(t, expected, f.connectPeer().socket.identity.Shedding)
	}
}
