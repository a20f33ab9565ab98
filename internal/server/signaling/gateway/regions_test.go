package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

var twoRegions = Regions{Local: "a", OfNodes: []string{"a", "b"}}

func TestPingsBeforeAHelloAreAnsweredOnlyAmongRegionsAndUpToALimit(t *testing.T) {
	f := newFixture(t, Config{})
	refused := f.openSocket()
	refused.sendMessage(&wire.ClientMessage{Ping: 1})
	require.True(t, refused.isClosed)

	f.SetRegions(twoRegions)
	probe := f.openSocket()
	for range maxProbeCount + 1 {
		probe.sendMessage(&wire.ClientMessage{Ping: 7})
	}
	require.Len(t, probe.received, maxProbeCount)
	require.EqualValues(t, 7, probe.received[0].Pong)
	require.True(t, probe.isClosed)
}

func TestGatewayWithoutLeadersSendsPeersToAnotherRegion(t *testing.T) {
	f := newFixture(t, Config{})
	f.SetRegions(twoRegions)
	peer := f.connectPeer()
	isIsolated := func() bool {
		f.SetRegions(twoRegions)
		peer.sendMessage(&wire.ClientMessage{Ping: 1})
		return peer.received[len(peer.received)-1].Welcome.GetIsIsolated()
	}
	f.HandleLeaderChange(0, 0)
	f.advanceTime(isolationTimeout / 2)
	require.False(t, isIsolated(), "an election is no isolation")
	f.advanceTime(isolationTimeout / 2)
	require.True(t, isIsolated())
	probe := f.openSocket()
	probe.sendMessage(&wire.ClientMessage{Ping: 1})
	require.Empty(t, probe.received)
	f.HandleLeaderChange(0, secondLeader)
	require.False(t, isIsolated())
}

func TestDistantMajorityIsNoOverload(t *testing.T) {
	f, p := newLoadedFixture(t, minSheddingSocketCount)
	f.SetRegions(twoRegions)
	f.HandleLeaderChange(0, firstLeader)
	for id := range f.sockets {
		f.HandleDelivery(firstLeader, &nodewire.Delivery{SocketId: id, Attached: true})
	}
	runWindows := func(latency time.Duration) bool {
		p.runWindows(overloadWindowCount+1, latency, latency, latency)
		return f.GetStats().IsShedding
	}
	require.False(t, runWindows(300*time.Millisecond), "the loss of a region has moved the majority")
	require.False(t, runWindows(600*time.Millisecond), "TCP has needed another round trip")
	require.True(t, runWindows(900*time.Millisecond))
}
