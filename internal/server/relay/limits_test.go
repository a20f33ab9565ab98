package relay_test

import (
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

func withoutTrustedNetworks(config *relay.Config) { config.TrustedNetworks = nil }

// withNominalPacketSize charges every packet as 100,000 bits, headers included.
func withNominalPacketSize(config *relay.Config) {
	config.Simulation.MeasurePayload = func([]byte) (int, int) { return 12500 - 32, 1 }
}

func TestForbiddenPeerIsAcknowledgedButUnreachable(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, func(config *relay.Config) {
		config.TrustedNetworks = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	})
	allowed, forbidden := listenUDP(t, "127.0.0.1"), listenUDP(t, "127.0.0.2")
	c := newClient(t, r, r.Reserve())
	relayed := c.allocate()
	c.requireCode(codeSuccess, stun.MethodCreatePermission,
		relaytest.EncodePeer(getAddress(forbidden)), relaytest.EncodePeer(getAddress(allowed)))
	require.NoError(t, c.BindChannel(testChannel, getAddress(forbidden)))

	c.sendChannelData("dropped")
	c.sendIndication(getAddress(forbidden), "dropped")
	c.sendIndication(getAddress(allowed), "forwarded")
	requirePacket(t, allowed, "forwarded")
	sendPacket(t, allowed, getAddress(forbidden), "first")
	requirePacket(t, forbidden, "first")

	sendPacket(t, forbidden, relayed, "dropped")
	sendPacket(t, allowed, relayed, "forwarded")
	c.requireIndication(getAddress(allowed), "forwarded")
}

func TestOtherPortsOfRelayHostAreUnreachable(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, withoutTrustedNetworks)
	c := newClient(t, r, r.Reserve())
	c.connectPeer()
	c.sendChannelData("to another socket on the relay's address")
	c.sendIndication(r.Server.ListUDPAddresses()[0], "to the TURN port")
	c.synchronize()
	require.EqualValues(t, 2, r.Server.GetStats().DroppedNotPermitted)
}

func TestUnauthenticatedRepliesAreLimited(t *testing.T) {
	t.Parallel()
	var clock manualClock
	r := relaytest.Start(t, clock.install, withoutTrustedNetworks, func(config *relay.Config) { config.UnauthenticatedRate = 10 })
	c := newClient(t, r, r.Reserve())
	waitForStats(t, r, "the path is reserved", func(s relay.Stats) bool { return s.PathCount == 1 })
	for range 9 {
		c.synchronize()
	}
	c.write(stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw)
	c.requireCode(codeSuccess, stun.MethodAllocate, relaytest.UDPTransport)
	require.EqualValues(t, 1, r.Server.GetStats().DroppedReplies)
	clock.advance(100 * time.Millisecond)
	c.synchronize()
}

func TestAllocationQuotas(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, func(config *relay.Config) { config.MaxAllocations = 17 })
	path := r.Reserve()
	for range 16 {
		newClient(t, r, path).allocate()
	}
	newClient(t, r, path).requireCode(486, stun.MethodAllocate, relaytest.UDPTransport)
	newClient(t, r, r.Reserve()).allocate()
	newClient(t, r, r.Reserve()).requireCode(508, stun.MethodAllocate, relaytest.UDPTransport)
	require.EqualValues(t, 2, r.Server.GetStats().AllocationsRefused)
}

func TestAllocateAtQuotaReplacesAbandonedAllocation(t *testing.T) {
	t.Parallel()
	var clock manualClock
	r := relaytest.Start(t, clock.install)
	path := r.Reserve()
	active := newClient(t, r, path)
	peer, _ := active.connectPeer()
	for range 15 {
		newClient(t, r, path).allocate()
	}
	clock.advance(16 * time.Second)
	active.sendChannelData("before")
	requirePacket(t, peer, "before")
	waitForStats(t, r, "the packet is counted", func(s relay.Stats) bool { return s.ForwardedPackets == 1 })

	for range 15 {
		newClient(t, r, path).allocate()
	}
	newClient(t, r, path).requireCode(486, stun.MethodAllocate, relaytest.UDPTransport)
	active.sendChannelData("after")
	requirePacket(t, peer, "after")
}

func TestPeerQuotas(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	c.allocate()
	peer := netip.MustParseAddrPort("127.0.1.0:9")
	for index := range turnwire.Channel(64) {
		peer = netip.AddrPortFrom(peer.Addr().Next(), 9)
		require.NoError(t, c.BindChannel(testChannel+index, peer))
	}
	c.requireCode(508, stun.MethodCreatePermission, relaytest.EncodePeer(netip.AddrPortFrom(peer.Addr().Next(), 9)))
	c.requireCode(508, stun.MethodChannelBind, relaytest.EncodeChannel(testChannel+64), relaytest.EncodePeer(netip.AddrPortFrom(peer.Addr(), 10)))
	c.requireCode(codeSuccess, stun.MethodCreatePermission, relaytest.EncodePeer(peer), relaytest.EncodePeer(peer))
}

func TestRelayedPortsStayInRange(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, func(config *relay.Config) { config.MinPort, config.MaxPort = 23000, 23200 })
	for range 20 {
		require.InDelta(t, 23100, newClient(t, r, r.Reserve()).allocate().Port(), 100)
	}
}

func TestRateCapAppliesToEachDirection(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, new(manualClock).install, withNominalPacketSize)
	// With its 25% margin the cap is 1 Mbit/s: one packet, and ten more as a burst.
	c := newClient(t, r, r.Reserve(func(path *pool.Path) { path.RateCap = 800_000 }))
	peer, relayed := c.connectPeer()
	for range 20 {
		c.sendChannelData("acknowledgement")
		sendPacket(t, peer, relayed, "frame")
	}
	waitForStats(t, r, "all packets are counted", func(s relay.Stats) bool { return s.ForwardedPackets+s.DroppedByRateCap == 40 })
	waitForStats(t, r, "11 packets passed each way", func(s relay.Stats) bool { return s.ForwardedBytes == 2*11*12500 })
}

func TestEgressQueueDelaysInOrderThenDrops(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, new(manualClock).install, withNominalPacketSize, func(config *relay.Config) { config.EgressLimit = 20_000_000 })
	c := newClient(t, r, r.Reserve())
	peer, _ := c.connectPeer()
	start := time.Now()
	for index := range 50 {
		c.sendChannelData(fmt.Sprint(index))
	}
	for index := range 41 { // Each takes 5 ms, so the last one waits 200 ms.
		requirePacket(t, peer, fmt.Sprint(index))
	}
	require.Greater(t, time.Since(start), 195*time.Millisecond)
	c.synchronize()
	require.EqualValues(t, 9, r.Server.GetStats().DroppedByEgressLimit)
}

func TestSimulatedLossAppliesToBothDirections(t *testing.T) {
	t.Parallel()
	lossy := listenUDP(t, "127.0.0.1")
	var dropCount atomic.Int32
	r := relaytest.Start(t, func(config *relay.Config) {
		config.Simulation.DropPacket = func(remote netip.AddrPort) bool { return remote == getAddress(lossy) && dropCount.Add(1)%2 == 1 }
	})
	c := newClient(t, r, r.Reserve())
	relayed := c.allocate()
	require.NoError(t, c.BindChannel(testChannel, getAddress(lossy)))
	c.sendChannelData("lost")
	c.sendChannelData("delivered")
	requirePacket(t, lossy, "delivered")
	sendPacket(t, lossy, relayed, "lost")
	sendPacket(t, lossy, relayed, "delivered")
	c.requireChannelData("delivered")
}

func TestInvalidStreamIsClosedWithItsAllocation(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	for _, frame := range [][]byte{{0xFF, 0, 0, 0}, {0x40, 0, 0xFF, 0xFF}} {
		conn, err := net.Dial("tcp", r.Config.TCPListener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		path := r.Reserve()
		client, err := turn.NewClient(&turn.ClientConfig{
			TURNServerAddr: conn.RemoteAddr().String(), Conn: turn.NewSTUNConn(conn), Username: path.Username, Password: path.Password,
		})
		require.NoError(t, err)
		t.Cleanup(client.Close)
		require.NoError(t, client.Listen())
		relayed, err := client.Allocate()
		require.NoError(t, err)
		t.Cleanup(func() { relayed.Close() })

		_, err = conn.Write(frame)
		require.NoError(t, err)
		waitForStats(t, r, "the allocation is deleted", func(s relay.Stats) bool { return s.AllocationCount == 0 })
	}
}

func TestInvalidConfigIsRefused(t *testing.T) {
	t.Parallel()
	for expected, change := range map[string]func(*relay.Config){
		"ID is empty":        func(c *relay.Config) { c.ID = "" },
		"no listen address":  func(c *relay.Config) { c.Addresses = nil },
		"more than one":      func(c *relay.Config) { c.Addresses = append(c.Addresses, c.Addresses[0]) },
		"port range 9-8":     func(c *relay.Config) { c.MinPort, c.MaxPort = 9, 8 },
		"egress limit -1":    func(c *relay.Config) { c.EgressLimit = -1 },
		"advertised address": func(c *relay.Config) { c.Addresses[0].Listen = netip.MustParseAddrPort("0.0.0.0:0") },
	} {
		config := relay.Config{ID: "relay", Addresses: []relay.Address{{Listen: netip.MustParseAddrPort("127.0.0.1:0")}}}
		change(&config)
		_, err := relay.Start(config)
		require.ErrorIs(t, err, relay.ErrInvalidConfig)
		require.ErrorContains(t, err, expected)
	}
}

func TestStandbyCarriesMediaAndThenCountsAsActive(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t, withNominalPacketSize)
	c := newClient(t, r, r.Reserve(func(path *pool.Path) { path.Standby = true }))
	peer, relayed := c.connectPeer()
	testsupport.WaitUntil(t, "the path is reported as active", func() bool {
		sendPacket(t, peer, relayed, "media")
		c.requireChannelData("media")
		status, _ := r.Pool.GetStatus(r.Config.ID)
		return status.ActivePathCount == 1 && status.StandbyPathCount == 0
	})
}
