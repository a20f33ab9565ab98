package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/wire"
)

const activationStartRate = 123_000

// fakeRelays places paths on the first usable relay that the request does not avoid.
type fakeRelays struct {
	statuses                           []pool.Status
	failedRelayIDs, complainedRelayIDs []string
	reservations                       map[string]pool.Reservation
}

func newFakeRelays() *fakeRelays {
	return &fakeRelays{statuses: []pool.Status{{RelayID: "first", Alive: true}, {RelayID: "second", Alive: true}}}
}

func (r *fakeRelays) Place(request pool.Request) (pool.Placement, error) {
	for _, status := range r.statuses {
		if status.Alive && !status.Draining && !slices.Contains(request.Avoid, status.RelayID) {
			return pool.Placement{RelayID: status.RelayID, Incarnation: status.Incarnation}, nil
		}
	}
	return pool.Placement{}, pool.ErrNoCapacity
}

func (r *fakeRelays) Activate(relayID string) (pool.Placement, error) {
	return pool.Placement{RelayID: relayID, StartRate: activationStartRate}, nil
}

func (r *fakeRelays) AcquireShard(shard core.ShardID, _ uint64, reservations []pool.Reservation) Reservations {
	if shard == sessionShard || r.reservations == nil {
		r.reservations = map[string]pool.Reservation{}
	}
	for _, reservation := range reservations {
		r.Reserve(reservation)
	}
	return r
}

func (r *fakeRelays) ListSTUNURLs([]string) []string { return nil }
func (r *fakeRelays) ListRelays() []pool.Status      { return r.statuses }
func (r *fakeRelays) Release(sessionID string)       { delete(r.reservations, sessionID) }
func (r *fakeRelays) Forget()                        {}
func (r *fakeRelays) ReportFailure(relayID string) {
	r.failedRelayIDs = append(r.failedRelayIDs, relayID)
}
func (r *fakeRelays) ReportComplaint(relayID string) {
	r.complainedRelayIDs = append(r.complainedRelayIDs, relayID)
}
func (r *fakeRelays) Reserve(reservation pool.Reservation) {
	r.reservations[reservation.SessionID] = reservation
}

func TestWithoutRelaysJoinIsDirectAndFallbackIsRefused(t *testing.T) {
	f := newFixture(t, Policy{})
	f.relays.statuses = nil
	_, expert := f.joinSession()
	require.Len(t, expert.grant.Paths, 1)
	id := expert.beginStep(wire.Step_RELAY_FALLBACK, 0)
	f.advanceTime(TickInterval)
	require.Equal(t, wire.Result_RETRY_LATER, expert.getReply(id).GetResult())
}

func TestFallbackActivatesStandbyAndThenAvoidsItsRelay(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	require.True(t, f.relays.reservations[field.sessionID].Paths[0].Standby)

	expert.beginStep(wire.Step_RELAY_FALLBACK, 2)
	require.False(t, f.relays.reservations[field.sessionID].Paths[0].Standby)
	require.EqualValues(t, activationStartRate, field.grant.FindPath(2).StartRate)
	require.Empty(t, f.relays.failedRelayIDs)

	expert.beginStep(wire.Step_RELAY_FALLBACK, 0)
	f.waitForEpoch(field, 3)
	require.Equal(t, []string{"first"}, f.relays.failedRelayIDs)
	require.Equal(t, []pool.Path{{
		ID: 3, RelayID: "second", Username: field.pathConfigs[3].Username, Password: field.pathConfigs[3].Password,
	}}, f.relays.reservations[field.sessionID].Paths)
	require.NotEqual(t, field.pathConfigs[2].Password, field.pathConfigs[3].Password)
}

func TestExpertCredentialsReachRelayAndSurviveFailover(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	expert.sendMessage(
		&wire.ClientMessage{Signal: &wire.Signal{Descriptions: []*wire.Description{{Path: 2, IceUfrag: "expert"}}}},
	)
	field.sendMessage(
		&wire.ClientMessage{Signal: &wire.Signal{Descriptions: []*wire.Description{{Path: 2, IceUfrag: "field"}}}},
	)
	require.Equal(t, "expert", f.relays.reservations[field.sessionID].Paths[0].ICEUfrag)
	f.electLeader(sessionShard, 2)
	require.Equal(t, "expert", f.relays.reservations[field.sessionID].Paths[0].ICEUfrag)
}

func TestPathRetirement(t *testing.T) {
	for name, test := range map[string]struct {
		first, second pool.Status
		duration      time.Duration
		isRetired     bool
	}{
		"relay drains": {
			pool.Status{Alive: true, Draining: true}, pool.Status{Alive: true}, relayPollInterval, true,
		},
		"relay restarts": {pool.Status{Alive: true, Incarnation: 2}, pool.Status{}, relayPollInterval, true},
		"relay dies": {
			pool.Status{}, pool.Status{Alive: true}, relayLossTimeout + relayPollInterval, true,
		},
		"relay reconnects":        {pool.Status{}, pool.Status{Alive: true}, relayLossTimeout / 2, false},
		"other relay dies":        {pool.Status{Alive: true}, pool.Status{}, time.Minute, false},
		"leader loses all relays": {pool.Status{}, pool.Status{}, time.Minute, false},
	} {
		f := newFixture(t, Policy{})
		field, _ := f.joinSession()
		f.advanceTime(relayConnectTimeout)
		f.electLeader(sessionShard, 2)
		test.first.RelayID, test.second.RelayID = "first", "second"
		f.relays.statuses = []pool.Status{test.first, test.second}
		f.advanceTime(test.duration)
		require.Equal(t, test.isRetired, field.grant.FindPath(2).Retired, name)
	}
}

func TestRelaysThatReconnectOneByOneAfterPartitionAreNotRetired(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.relays.statuses[0].Alive, f.relays.statuses[1].Alive = false, false
	f.advanceTime(time.Minute)
	f.relays.statuses[1].Alive = true
	f.advanceTime(2 * relayLossTimeout)
	require.False(t, field.grant.FindPath(2).Retired)
	f.advanceTime(relayConnectTimeout)
	require.True(t, field.grant.FindPath(2).Retired)
}

func TestRelayLossIsTimedFromLastReport(t *testing.T) {
	for name, test := range map[string]struct {
		pollGap time.Duration
		// isIsolated stops the second relay's reports one report after the first relay's.
		isIsolated bool
		duration   time.Duration
		isLost     bool
	}{
		"relay is silent":         {relayPollInterval, false, time.Second, true},
		"report is retransmitted": {relayPollInterval, false, 900 * time.Millisecond, false},
		"node is cut off":         {relayPollInterval, true, time.Second, false},
		"node is paused":          {3 * time.Second, false, 3 * time.Second, false},
		"node is starved of CPU":  {700 * time.Millisecond, false, 2100 * time.Millisecond, false},
	} {
		var monitor relayMonitor
		relays, start := newFakeRelays(), time.Unix(1000, 0)
		for age := time.Duration(0); age <= test.duration; age += test.pollGap {
			relays.statuses[0].ReportAge, relays.statuses[0].Alive = age, age < time.Second
			if test.isIsolated {
				relays.statuses[1].ReportAge = max(0, age-250*time.Millisecond)
			}
			monitor.pollIfDue(relays, start.Add(age))
		}
		require.Equal(t, test.isLost, monitor.isLost(relayKey{id: "first"}, start.Add(test.duration)), name)
	}
}

func TestPathOfLateRelayIsReinstatedUnlessItRestarted(t *testing.T) {
	for incarnation, expectedRetired := range []bool{false, true} {
		f := newFixture(t, Policy{})
		_, expert := f.joinSession()
		f.advanceTime(relayConnectTimeout)
		f.relays.statuses[0].Alive = false
		f.advanceTime(2 * relayLossTimeout)
		require.True(t, expert.grant.FindPath(2).Retired)
		f.relays.statuses[0].Alive, f.relays.statuses[0].Incarnation = true, uint64(incarnation)
		f.advanceTime(relayLossTimeout)
		require.Equal(t, expectedRetired, expert.grant.FindPath(2).Retired)
	}
}
