package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// regionalRelays has one relay in each region, whose ID is the region's name.
type regionalRelays struct{ *fakeRelays }

func (r regionalRelays) Place(request pool.Request) (pool.Placement, error) {
	for _, avoided := range [][]string{append([]string{request.AvoidRegion}, request.Avoid...), nil} {
		for _, region := range request.Regions {
			if r.getStatus(region).Alive && !slices.Contains(avoided, region) {
				return pool.Placement{RelayID: region}, nil
			}
		}
	}
	return r.fakeRelays.Place(request)
}

func (r regionalRelays) getStatus(region string) *pool.Status {
	return &r.statuses[slices.IndexFunc(r.statuses, func(status pool.Status) bool { return status.Region == region })]
}

// newRegionalFixture has its gateway in region b.
func newRegionalFixture(t *testing.T) (*fixture, regionalRelays) {
	f := newFixture(t, Policy{})
	relays := regionalRelays{f.relays}
	relays.statuses = nil
	for _, region := range []string{"a", "b", "c"} {
		relays.statuses = append(relays.statuses,
			pool.Status{RelayID: region, Region: region, Alive: true, AcceptsRelocation: true})
	}
	for _, leader := range f.leaders {
		leader.config.Relays = relays
	}
	f.gateway.SetNodeURLs([]string{"ws://a", "ws://b"})
	f.gateway.SetRegions(gateway.Regions{Local: "b", OfNodes: []string{"a", "b"}, RoundTrips: map[string]time.Duration{
		"a": 210 * time.Millisecond, "c": 90 * time.Millisecond,
	}})
	return f, relays
}

func newLocation(roundTripsMs ...uint32) *wire.Location {
	location := new(wire.Location)
	for index, roundTripMs := range roundTripsMs {
		location.RoundTrips = append(location.RoundTrips,
			&wire.RegionRoundTrip{Region: string(rune('a' + index)), RoundTripMs: roundTripMs})
	}
	return location
}

func (f *fixture) requestMeasuredJoin() (field, expert *fakePeer) {
	id := f.newSessionID()
	var peers []*fakePeer
	for _, role := range []token.Role{token.RoleField, token.RoleExpert} {
		issued, err := f.keys.Issue(id, role, f.GetWallTime(), time.Hour)
		require.NoError(f.t, err)
		peer := f.openSocket(id, &wire.Hello{
			ProtocolVersion: wire.ProtocolVersion, Token: issued, MeasuresRegions: true,
			Instance: registrytest.NewInstance(uint64(len(f.peers) + 1)),
		})
		peer.submitRequest(registrytest.NewJoin())
		peers = append(peers, peer)
	}
	return peers[0], peers[1]
}

func TestRegionsAreRankedByRouteAndThenByTheExpert(t *testing.T) {
	for _, test := range []struct {
		field, expert *wire.Location
		expected      []string
	}{
		{newLocation(240, 280, 70), newLocation(185, 225, 15), []string{"c", "a", "b"}},
		{newLocation(70, 160, 240), newLocation(195, 225, 15), []string{"c", "a", "b"}},
		{newLocation(240, 280, 70), newLocation(105, 15, 225), []string{"b", "c", "a"}},
		{newLocation(160, 70, 280), nil, []string{"b", "a", "c"}},
	} {
		location := sessionLocation{peers: [2]*nodewire.PeerLocation{{Measured: test.field}, {Measured: test.expert}}}
		require.Equal(t, test.expected, location.rankRegions())
	}
}

func TestJoinWaitsBrieflyForAMeasurement(t *testing.T) {
	f, _ := newRegionalFixture(t)
	_, expert := f.requestMeasuredJoin()
	f.advanceTime(locationTimeout / 2)
	require.Zero(t, expert.grant.GetEpoch())
	expert.sendMessage(&wire.ClientMessage{Location: newLocation(185, 225, 15)})
	require.Equal(t, "c", expert.pathConfigs[2].GetRelayId())

	_, unmeasured := f.requestMeasuredJoin()
	f.advanceTime(locationTimeout + 10*TickInterval)
	require.Equal(t, "b", unmeasured.pathConfigs[2].GetRelayId(), "the gateway's region")

	_, earlierRelease := f.requestJoin()
	f.advanceTime(2 * TickInterval)
	require.Equal(t, "b", earlierRelease.pathConfigs[2].GetRelayId())
}

func TestPathReturnsWithItsRegionUnderANewLeader(t *testing.T) {
	f, relays := newRegionalFixture(t)
	home := relays.getStatus("c")
	home.Alive, home.AcceptsRelocation = false, false
	field, expert := f.requestMeasuredJoin()
	for _, peer := range []*fakePeer{field, expert} {
		peer.sendMessage(&wire.ClientMessage{Location: newLocation(185, 225, 15)})
	}
	f.waitForEpoch(expert, 1)
	expert.submitRequest(registrytest.NewCompletion(2))
	addStandby := func() string {
		expert.submitRequest(&wire.Request{Operation: &wire.Request_AddPath{
			AddPath: &wire.AddPath{Kind: wire.PathKind_RELAY, GrantVersion: expert.grant.Version},
		}})
		f.advanceTime(time.Second)
		return expert.pathConfigs[expert.grant.Paths[len(expert.grant.Paths)-1].Id].RelayId
	}
	require.Equal(t, "b", addStandby())
	f.electLeader(sessionShard, 2)
	f.advanceTime(3 * relocationDelay)
	require.Equal(t, "a", expert.pathConfigs[2].RelayId)
	require.Equal(t, 2, expert.grant.CountUsablePaths(wire.PathKind_RELAY), "no nearer relay exists")

	home.Alive, home.AcceptsRelocation = true, true
	f.advanceTime(3 * relocationDelay)
	require.True(t, expert.grant.FindPath(3).Retired, "the standby goes first")
	require.False(t, expert.grant.FindPath(2).Retired)
	expert.submitRequest(&wire.Request{Operation: &wire.Request_DropPath{DropPath: &wire.DropPath{Path: 3}}})
	require.Equal(t, "c", addStandby())
	f.advanceTime(time.Second)
	require.True(t, expert.grant.FindPath(2).Retired)

	expert.beginStep(wire.Step_RELAY_FALLBACK, 4)
	expert.submitRequest(registrytest.NewCompletion(4))
	require.Equal(t, "a", addStandby())
	f.advanceTime(3 * relocationDelay)
	require.Equal(t, 2, expert.grant.CountUsablePaths(wire.PathKind_RELAY), "a distant standby stays")
}

func TestAdmissionKeepsItsRateWithADistantMajority(t *testing.T) {
	const roundTrip = 210 * time.Millisecond
	f := newFixture(t, Policy{})
	f.leaders[1].config.HasRegion = true
	f.heldReads = []func(){}
	confirm := func(roundCount int) {
		for range roundCount {
			f.advanceTime(roundTrip)
			reads := f.heldReads
			f.heldReads = []func(){}
			for _, read := range reads {
				read()
			}
		}
	}
	for range 2000 {
		f.requestJoin()
		f.now = f.now.Add(time.Millisecond) // The gateway limits the rate of hellos.
	}
	confirm(5)
	before := f.getAdmissionStats().Admissions
	confirm(10)
	require.InDelta(t, 400*(10*roundTrip).Seconds(), f.getAdmissionStats().Admissions-before, 40)

	f.advanceTime(3 * roundTrip)
	before = f.getAdmissionStats().Admissions
	f.advanceTime(time.Second)
	require.Equal(t, before, f.getAdmissionStats().Admissions, "a successor may be granting")
	require.NotZero(t, f.getAdmissionStats().QueueDepth)
}

func TestFirstDescriptionsAlsoBypassTheLeader(t *testing.T) {
	f, _ := newRegionalFixture(t)
	field, expert := f.joinSession()
	countCopies := func() int {
		field.signals = nil
		expert.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{Descriptions: []*wire.Description{{Path: 1}}}})
		return len(field.signals)
	}
	require.Equal(t, 2, countCopies())
	f.advanceTime(5 * time.Second)
	require.Equal(t, 1, countCopies())
}

func TestJoinSpillsIntoTheNearestRegionBeforeItsPeersHaveMeasuredThat(t *testing.T) {
	f, relays := newRegionalFixture(t)
	relays.getStatus("b").Alive = false
	_, expert := f.requestMeasuredJoin()
	expert.sendMessage(&wire.ClientMessage{Location: &wire.Location{
		RoundTrips: []*wire.RegionRoundTrip{{Region: "b", RoundTripMs: 15}},
	}})
	_, earlierRelease := f.requestJoin()
	f.advanceTime(time.Second)
	require.Equal(t, "c", expert.pathConfigs[2].GetRelayId())
	require.Equal(t, "c", earlierRelease.pathConfigs[2].GetRelayId())
}
