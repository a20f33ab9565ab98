package channel_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

var (
	regionalURLs = []string{"ws://a1", "ws://a2", "ws://b1", "ws://b2", "ws://c1"}
	urlRegions   = []string{"a", "a", "b", "b", "c"}
)

// regionalNetwork answers a channel as the nodes of three regions do.
type regionalNetwork struct {
	*channel.Channel
	*virtualtime.Scheduler
	roundTripsMs   map[string]int
	dead, isolated string
	nodeRegions    []string

	// regions has the open sockets. current is the one with the newest hello.
	regions   map[channel.SocketID]string
	current   channel.SocketID
	location  *wire.Location
	dialCount int
	helloTime time.Duration
}

func newRegionalNetwork(seed uint64, hasTags bool) *regionalNetwork {
	n := &regionalNetwork{
		Scheduler: virtualtime.NewScheduler(seed), regions: map[channel.SocketID]string{}, nodeRegions: urlRegions,
		roundTripsMs: map[string]int{"a": 240, "b": 280, "c": 70},
	}
	nodeURLs := regionalURLs
	if hasTags {
		nodeURLs = (&wire.Welcome{NodeUrls: regionalURLs, NodeRegions: urlRegions}).ListTaggedURLs()
	}
	n.Channel = channel.New(n, rand.New(rand.NewPCG(seed, 1)), nodeURLs, &wire.Hello{})
	n.KnownVersion = 1
	n.SetReport(&wire.Report{})
	return n
}

func (n *regionalNetwork) answerAfter(id channel.SocketID, roundTripCount int, answer func()) {
	if region := n.regions[id]; region != n.dead {
		n.Schedule(time.Duration(roundTripCount*n.roundTripsMs[region])*time.Millisecond, func() {
			if n.regions[id] != "" {
				answer()
			}
		})
	}
}

func (n *regionalNetwork) DialSocket(id channel.SocketID, nodeURL, _ string, _ int) {
	n.regions[id] = nodeURL[len("ws://"):][:1]
	n.dialCount++
	n.answerAfter(id, 2, func() { n.HandleSocketOpen(n.Now(), id, "") })
}

func (n *regionalNetwork) CloseSocket(id channel.SocketID) { delete(n.regions, id) }
func (n *regionalNetwork) FetchToken()                     {}

func (n *regionalNetwork) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	if message.Hello != nil {
		n.current, n.helloTime = id, n.Now()
	}
	if message.Location != nil {
		n.location = message.Location
	}
	isIsolated, answer := n.regions[id] == n.isolated, &wire.ServerMessage{Pong: message.Ping}
	if id == n.current {
		answer.Welcome = &wire.Welcome{NodeUrls: regionalURLs, NodeRegions: n.nodeRegions, IsIsolated: isIsolated}
	}
	n.answerAfter(id, 1, func() {
		if id != n.current && isIsolated {
			n.HandleSocketClose(n.Now(), id, "")
		} else {
			n.HandleMessage(n.Now(), id, answer)
		}
	})
}

// runFor returns the region of the socket afterwards.
func (n *regionalNetwork) runFor(duration time.Duration) string {
	for end := n.Now() + duration; n.Now() < end; {
		n.RunFor(5 * time.Millisecond)
		n.SetMedia(n.Now(), channel.MediaFlowing, "")
		n.Advance(n.Now(), nil)
	}
	return n.regions[n.current]
}

func TestPeerSettlesInTheNearestRegionAndStopsMeasuring(t *testing.T) {
	for seed := range uint64(20) {
		hasTags := seed%2 == 0
		n := newRegionalNetwork(seed, hasTags)
		if region := n.runFor(150 * time.Millisecond); hasTags {
			require.Equal(t, "c", region, "the first round of dials finds it")
			require.Equal(t, "c", n.location.RoundTrips[0].Region)
		}
		require.Equal(t, "c", n.runFor(5*time.Second))
		require.Equal(t, []*wire.RegionRoundTrip{
			{Region: "c", RoundTripMs: 70}, {Region: "a", RoundTripMs: 240}, {Region: "b", RoundTripMs: 280},
		}, n.location.RoundTrips)
		dialCount := n.dialCount
		n.runFor(time.Minute)
		require.Equal(t, dialCount, n.dialCount)
		require.Len(t, n.regions, 1)
	}
}

func TestOneRegionCostsNoDialAndNoLocation(t *testing.T) {
	n := newRegionalNetwork(1, false)
	n.nodeRegions = nil
	n.runFor(time.Minute)
	require.Equal(t, 1, n.dialCount)
	require.Nil(t, n.location)
}

func TestPeerLeavesAFailedRegionAndReturns(t *testing.T) {
	for seed := range uint64(20) {
		n := newRegionalNetwork(seed, true)
		n.runFor(10 * time.Second)
		if seed%2 == 0 {
			n.dead = "c"
			require.NotEqual(t, "c", n.runFor(10*time.Second))
		} else {
			n.isolated = "c"
			require.Equal(t, "a", n.runFor(3*time.Second))
		}
		require.Equal(t, "a", n.runFor(30*time.Second))
		helloTime := n.helloTime
		n.runFor(time.Minute)
		require.Equal(t, helloTime, n.helloTime, "the socket stays while the region is unusable")
		n.dead, n.isolated = "", ""
		require.Equal(t, "c", n.runFor(200*time.Second))
	}
}

func TestSocketFollowsAShipToAnotherRegion(t *testing.T) {
	n := newRegionalNetwork(1, true)
	n.runFor(time.Minute)
	n.roundTripsMs = map[string]int{"a": 160, "b": 70, "c": 280}
	require.Equal(t, "b", n.runFor(15*time.Second))
	require.Equal(t, "b", n.location.RoundTrips[0].Region)
}
