package relay_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/relay/reservation"
)

func TestAllocateThatOvertakesItsReservationSucceeds(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, new(manualClock).install)
	path := pool.Path{RelayID: r.Config.ID, Username: "user", Password: "password"}
	c := newClient(t, r, path)
	c.write(c.BuildRequest(stun.MethodAllocate, relaytest.UDPTransport).Raw)
	c.synchronize()
	r.Update(path)
	response, err := c.ReadMessage()
	require.NoError(t, err)
	require.Equal(t, stun.NewType(stun.MethodAllocate, stun.ClassSuccessResponse), response.Type)
}

func TestOmittedPathIsClosedAndKeptPathIsUndisturbed(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	omitted := pool.Path{ID: 1, RelayID: r.Config.ID, Username: "omitted", Password: "a"}
	kept := pool.Path{ID: 2, RelayID: r.Config.ID, Username: "kept", Password: "b"}
	older := pool.Reservation{SessionID: "session", Epoch: 1, Version: 1, Paths: []pool.Path{omitted, kept}}
	r.Shard.Reserve(older)
	omittedClient, keptClient := newClient(t, r, omitted), newClient(t, r, kept)
	omittedClient.allocate()
	peer, _ := keptClient.connectPeer()

	r.Shard.Reserve(pool.Reservation{SessionID: "session", Epoch: 2, Version: 2, Paths: []pool.Path{kept}})
	r.Shard.Reserve(older)
	waitForStats(t, r, "one allocation is closed", func(s relay.Stats) bool { return s.AllocationCount == 1 })
	omittedClient.requireCode(401, stun.MethodRefresh)
	omittedClient.requireCode(401, stun.MethodAllocate, relaytest.UDPTransport)
	keptClient.sendChannelData("frame")
	requirePacket(t, peer, "frame")

	r.Shard.Release("session")
	waitForStats(t, r, "everything is released", func(s relay.Stats) bool { return s.AllocationCount == 0 && s.PathCount == 0 })
}

func TestDeposedLeaderCannotReviveCredentialsAfterRelayRestart(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	var isDeposed atomic.Bool
	stale := pool.Path{RelayID: r.Config.ID, Username: "stale", Password: "password"}
	r.Pool.AcquireShard(pool.Leadership{Shard: 7, Term: 1, Confirm: func(context.Context) error {
		if isDeposed.Load() {
			return errors.New("not the leader")
		}
		return nil
	}}, []pool.Reservation{{SessionID: "session", Paths: []pool.Path{stale}}})
	staleClient, currentClient := newClient(t, r, stale), newClient(t, r, r.Reserve())
	staleClient.allocate()
	currentClient.allocate()

	isDeposed.Store(true)
	r.Restart(t)
	currentClient.requireCode(438, stun.MethodRefresh)
	currentClient.allocate()
	require.NoError(t, staleClient.FetchNonce())
	staleClient.requireCode(401, stun.MethodAllocate, relaytest.UDPTransport)
}

func TestLeaderChangeKeepsAllocationsAndFencesOldLeader(t *testing.T) {
	t.Parallel()
	listener := testsupport.Listen(t)
	successor := pool.New(pool.Config{Listener: listener})
	t.Cleanup(successor.Close)
	r := relaytest.Start(t, func(config *relay.Config) {
		config.SignalingAddresses = append(config.SignalingAddresses, listener.Addr().String())
	})
	kept, ended := r.Reserve(), r.Reserve()
	keptClient, endedClient := newClient(t, r, kept), newClient(t, r, ended)
	peer, _ := keptClient.connectPeer()
	endedClient.allocate()

	successor.AcquireShard(pool.Leadership{Term: 2, Confirm: relaytest.ConfirmAlways},
		[]pool.Reservation{{SessionID: kept.Username, Epoch: 1, Version: 1, Paths: []pool.Path{kept}}})
	waitForStats(t, r, "the snapshot is applied", func(s relay.Stats) bool { return s.PathCount == 1 })
	r.Release(kept)
	ended.Standby = true
	r.Update(ended)
	endedClient.requireCode(401, stun.MethodAllocate, relaytest.UDPTransport)
	keptClient.sendChannelData("frame")
	requirePacket(t, peer, "frame")
}

func TestOnlyPathsWithTrafficOutliveRegistryOutage(t *testing.T) {
	t.Parallel()
	var clock manualClock
	r := relaytest.Start(t, clock.install)
	busyPath := r.Reserve()
	busy := newClient(t, r, busyPath)
	peer, _ := busy.connectPeer()
	newClient(t, r, r.Reserve()).allocate()
	r.Pool.Close()
	for packetCount := uint64(1); packetCount <= 4; packetCount++ {
		busy.sendChannelData("frame")
		requirePacket(t, peer, "frame")
		waitForStats(t, r, "the traffic is measured", func(s relay.Stats) bool { return s.ForwardedPackets == packetCount })
		clock.advance(time.Minute)
	}
	require.Equal(t, 1, r.Server.GetStats().AllocationCount)
	busy.requireCode(codeSuccess, stun.MethodRefresh)
	require.Equal(t, 1, r.Server.GetStats().PathCount, "the path that never had traffic is gone")

	clock.advance(reservation.LeaderlessIdleTimeout - 2*time.Minute)
	waitForStats(t, r, "the allocation expires", func(s relay.Stats) bool { return s.AllocationCount == 0 })
	newClient(t, r, busyPath).allocate()
	clock.advance(2 * time.Minute)
	waitForStats(t, r, "the idle path expires", func(s relay.Stats) bool { return s.PathCount == 0 })
}

func TestRetransmittedAllocateIsIdempotent(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, new(manualClock).install)
	c := newClient(t, r, r.Reserve())
	request := c.BuildRequest(stun.MethodAllocate, relaytest.UDPTransport)
	first := c.requireResponse(codeSuccess, request)
	require.Equal(t, first.Raw, c.requireResponse(codeSuccess, request).Raw)
	c.requireCode(437, stun.MethodAllocate, relaytest.UDPTransport)
	require.EqualValues(t, 1, r.Server.GetStats().AllocationsCreated)
}

func TestLateDuplicatesNeverAffectSuccessor(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	for range 100 {
		creation := c.BuildRequest(stun.MethodAllocate, relaytest.UDPTransport)
		deletion := c.BuildRequest(stun.MethodRefresh, relaytest.EncodeLifetime(0))
		c.requireResponse(codeSuccess, creation)
		c.requireResponse(codeSuccess, deletion)
		c.requireResponse(437, creation)
		c.requireCode(codeSuccess, stun.MethodAllocate, relaytest.UDPTransport)
		c.requireResponse(437, deletion)
		c.requireCode(codeSuccess, stun.MethodRefresh, relaytest.EncodeLifetime(0))
	}
	require.Zero(t, r.Server.GetStats().AllocationCount)
}

func TestClientRestartOnSamePort(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	c.allocate()
	lateCreation := c.BuildRequest(stun.MethodAllocate, relaytest.UDPTransport)
	lateDeletion := c.BuildRequest(stun.MethodRefresh, relaytest.EncodeLifetime(0))

	peer, _ := c.connectPeer()
	c.requireResponse(437, lateCreation)
	c.requireResponse(438, lateDeletion)
	c.sendChannelData("frame")
	requirePacket(t, peer, "frame")
	require.Equal(t, 1, r.Server.GetStats().AllocationCount)
}
