package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

const directPathID, firstRelayPathID = 1, 2

// joinAt joins two peers at location, and returns the expert once the path activePathID carries the call.
func (f *fixture) joinAt(location *wire.Location, activePathID uint32) *fakePeer {
	field, expert := f.requestMeasuredJoin()
	for _, peer := range []*fakePeer{field, expert} {
		peer.sendMessage(&wire.ClientMessage{Location: location})
	}
	// Joins that arrive later keep the queue long.
	for deadline := f.now.Add(5 * time.Second); expert.grant.GetEpoch() == 0 && f.now.Before(deadline); {
		f.requestJoin()
		f.now = f.now.Add(time.Second / 400)
		f.leaders[1].Tick()
		f.runTasks()
	}
	f.waitForEpoch(expert, 1)
	expert.submitRequest(registrytest.NewCompletion(activePathID))
	return expert
}

func (p *fakePeer) requestSecondRelay() {
	p.submitRequest(registrytest.NewSparePath(wire.PathKind_RELAY, p.grant.Version))
}

func (p *fakePeer) listUsableRelays() (relayIDs []string) {
	for _, path := range p.grant.Paths {
		if path.Kind == wire.PathKind_RELAY && !path.Retired {
			relayIDs = append(relayIDs, p.pathConfigs[path.Id].RelayId)
		}
	}
	return relayIDs
}

// fillAdmissionQueue queues joins for over a second.
func (f *fixture) fillAdmissionQueue() {
	for range 1000 {
		f.requestJoin()
		f.now = f.now.Add(time.Millisecond) // The gateway limits the rate of hellos.
	}
}

func TestDirectCallGetsANearStandbyAndThenARemoteOne(t *testing.T) {
	f, _ := newRegionalFixture(t)
	f.advanceTime(time.Second)
	expert := f.joinAt(newLocation(185, 225, 15), directPathID)
	require.False(t, expert.grant.FindPath(firstRelayPathID).IsDetour)
	expert.requestSecondRelay()
	f.advanceTime(3 * relocationDelay)
	require.Equal(t, []string{"c", "a"}, expert.listUsableRelays())
}

func TestCallThatJoinsBesideALongQueueGetsItsRemoteRelayFirst(t *testing.T) {
	for name, test := range map[string]struct {
		location *wire.Location
		expected []string
	}{
		"terrestrial":       {newLocation(185, 225, 15), []string{"a", "c"}},
		"only long detours": {newLocation(285, 325, 115), []string{"c", "a"}},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newRegionalFixture(t)
			f.advanceTime(time.Second)
			f.fillAdmissionQueue()
			expert := f.joinAt(test.location, firstRelayPathID)
			require.Equal(t, test.expected[0] == "a", expert.grant.FindPath(firstRelayPathID).IsDetour)
			f.advanceTime(3 * relocationDelay)
			require.Equal(t, test.expected[:1], expert.listUsableRelays(), "the only relay path must stay")
			expert.requestSecondRelay()
			f.advanceTime(detourMoveTimeout - time.Second)
			require.Equal(t, test.expected, expert.listUsableRelays())
			f.advanceTime(2 * time.Second)
			require.Equal(t, test.expected[0] == "a", expert.grant.FindPath(firstRelayPathID).Retired, "the peers have not moved")
		})
	}
}

func TestLongQueueGrantsTheStandbyOfAnUnprotectedCallBeforeJoins(t *testing.T) {
	f, _ := newRegionalFixture(t)
	f.advanceTime(time.Second)
	location := newLocation(185, 225, 15)
	unprotected := f.joinAt(location, directPathID)
	f.fillAdmissionQueue()
	protected := f.joinAt(location, directPathID)

	f.fillAdmissionQueue()
	protected.requestSecondRelay()
	f.advanceTime(100 * time.Millisecond)
	unprotected.requestSecondRelay()
	f.advanceTime(100 * time.Millisecond)
	require.Len(t, unprotected.listUsableRelays(), 2)
	require.Greater(t, f.getAdmissionStats().QueueDepth, uint64(400))
	require.Len(t, protected.listUsableRelays(), 1)
	f.advanceTime(3 * time.Second)
	require.Len(t, protected.listUsableRelays(), 2)
}

func TestStandbyLeavesTheRegionOfTheOtherWhenASecondRegionReturns(t *testing.T) {
	f, relays := newRegionalFixture(t)
	for _, region := range []string{"a", "b"} {
		relays.getStatus(region).Alive, relays.getStatus(region).AcceptsRelocation = false, false
	}
	f.advanceTime(time.Second)
	expert := f.joinAt(newLocation(185, 225, 15), directPathID)
	expert.requestSecondRelay()
	f.advanceTime(3 * relocationDelay)
	require.Equal(t, []string{"c", "c"}, expert.listUsableRelays())

	relays.getStatus("b").Alive, relays.getStatus("b").AcceptsRelocation = true, true
	f.advanceTime(3 * relocationDelay)
	require.Equal(t, []string{"c"}, expert.listUsableRelays())
	require.True(t, expert.grant.FindPath(firstRelayPathID+1).Retired)
}
