package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestOneTokenTakesFewSocketsHellosAndReservations(t *testing.T) {
	for _, isSessionKnown := range []bool{false, true} {
		f := newFixture(t, Config{MaxSocketCount: 12, ResumeRate: 30})
		first := f.attachToSession("busy", isSessionKnown)
		var last *fakePeer
		for range 10 {
			f.advanceTime(time.Second)
			for range 100 {
				last = f.attachToSession("busy", isSessionKnown)
			}
		}
		first.requireRefused("8 sockets")
		last.requireRefused("5 hellos per second")
		require.Len(t, f.sockets, maxClientSocketCount)
		require.False(t, f.connectPeer().isClosed)
		f.advanceTime(idleTimeout + clientRetention + time.Second)
		require.Empty(t, f.clients)
	}
}

func TestSocketsOfOneTokenShareTheMessageRate(t *testing.T) {
	f := newFixture(t, Config{})
	first, second := f.attachToSession("busy", true), f.attachToSession("busy", true)
	for range messageBurst / 2 {
		first.sendMessage(&wire.ClientMessage{Ping: 1})
		second.sendMessage(&wire.ClientMessage{Ping: 1})
	}
	second.requireRefused("per second")
}

func TestManyChangesToOneTransferAreRefused(t *testing.T) {
	p := newFixture(t, Config{}).connectPeer()
	var changes []*wire.TransferChange
	for index := range uint32(maxChangesPerTransfer + 1) {
		changes = append(changes, registrytest.NewSave(1, 2*index, 2*index+1))
	}
	p.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{registrytest.NewChanges(changes...)}})
	require.Equal(t, wire.Result_INVALID, p.getLastMessage().Reply.GetResult())
}

func TestOpenSocketsLearnEachNewListOfNodes(t *testing.T) {
	f := newFixture(t, Config{})
	p := f.connectPeer()
	f.SetNodeURLs([]string{"wss://second"})
	p.sendMessage(&wire.ClientMessage{Report: &wire.Report{}})
	require.Equal(t, []string{"wss://second"}, p.getLastMessage().Welcome.GetNodeUrls())
	f.SetNodeURLs([]string{"wss://second"})
	p.sendMessage(&wire.ClientMessage{Ping: 1})
	require.Nil(t, p.getLastMessage().Welcome)
	f.SetNodeURLs([]string{"wss://third"})
	f.Shutdown()
	require.Equal(t, []string{"wss://third"}, p.getLastMessage().Welcome.GetNodeUrls())
}
