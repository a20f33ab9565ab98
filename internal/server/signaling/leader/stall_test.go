package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire"
)

// joinRelayed returns a session that is healthy on its only relay path.
func (f *fixture) joinRelayed() (field, expert *fakePeer) {
	field, expert = f.requestJoin()
	f.waitForEpoch(expert, 1)
	expert.submitRequest(registrytest.NewCompletion(firstRelayPathID))
	reportStatus(wire.Status_HEALTHY, field, expert)
	return field, expert
}

func reportStatus(status wire.Status, peers ...*fakePeer) {
	for _, peer := range peers {
		peer.sendReport(status)
	}
}

func (p *fakePeer) getAdmissionEntry() *admissionEntry {
	return p.fixture.leaders[1].replicas[sessionShard].led.sessions[p.sessionID].admissionEntry
}

func TestStandbyBecomesARecoveryOnlyIfTheStallOutlastsTheReturnOfTheFieldPeer(t *testing.T) {
	f := newSlowFixture(t)
	field, expert := f.joinRelayed()
	expert.requestSecondRelay()
	field.isSilent = true
	f.advanceTime(100 * time.Millisecond)
	expert.sendReport(wire.Status_RECOVERING)
	f.advanceTime(repairTimeout + 500*time.Millisecond)
	require.NotEqual(t, admission.ClassRecovery, expert.getAdmissionEntry().class, "the field peer's link is down")

	returnedAt := f.now
	field.sendReport(wire.Status_RECOVERING)
	f.advanceTime(repairTimeout - 100*time.Millisecond)
	require.NotEqual(t, admission.ClassRecovery, expert.getAdmissionEntry().class, "the existing path may end the stall")
	f.advanceTime(200 * time.Millisecond)
	require.Equal(t, admission.ClassRecovery, expert.getAdmissionEntry().class)
	require.WithinDuration(t, returnedAt, expert.getAdmissionEntry().since, TickInterval)
}

func TestCallWithoutARelayOvertakesOlderStandbysOfCallsThatAreResuming(t *testing.T) {
	f := newSlowFixture(t)
	frozenField, frozen := f.joinSession()
	resumingField, resuming := f.joinRelayed()
	resuming.requestSecondRelay()
	f.advanceTime(9 * time.Second)
	reportStatus(wire.Status_RECOVERING, resuming, resumingField, frozen, frozenField)
	id := frozen.requestStandby()
	f.advanceTime(1500 * time.Millisecond)
	require.Equal(t, wire.Result_APPLIED, frozen.getReply(id).Result)
	require.Len(t, resuming.listUsableRelays(), 1)
}

func TestPathOfALateRelayIsReinstatedOnlyAfterTheStall(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinRelayed()
	f.advanceTime(relayConnectTimeout + time.Second)
	f.relays.statuses[0].Alive = false
	reportStatus(wire.Status_RECOVERING, expert, field)
	f.advanceTime(2 * relayLossTimeout)
	f.relays.statuses[0].Alive = true
	f.advanceTime(time.Second)
	require.Empty(t, expert.listUsableRelays())
	reportStatus(wire.Status_HEALTHY, expert, field)
	require.Equal(t, []string{"first"}, expert.listUsableRelays())
}

func TestPathsAreRetiredEarlyOnlyIfAllRelaysOfACallAreSilent(t *testing.T) {
	for silentCount, expected := range map[int][]string{1: {"first", "second"}, 2: nil} {
		f := newFixture(t, Policy{})
		f.relays.statuses = append(f.relays.statuses, pool.Status{RelayID: "third", Alive: true})
		_, expert := f.joinRelayed()
		expert.requestSecondRelay()
		f.advanceTime(relayConnectTimeout + time.Second)
		for index := range silentCount {
			f.relays.statuses[index].ReportAge = time.Hour
		}
		f.advanceTime(relayOverdueTimeout)
		require.Equal(t, expected, expert.listUsableRelays())
		for index := range silentCount {
			f.relays.statuses[index].ReportAge = 0
		}
		f.advanceTime(relayPollInterval)
		require.Len(t, expert.listUsableRelays(), 2)
	}
}

func TestDirectCallsKeepTheirLastStandbyOnADegradedRelayWhileTheQueueIsLong(t *testing.T) {
	f := newSlowFixture(t)
	var experts []*fakePeer
	for range canaryCount + 1 {
		_, expert := f.joinSession()
		experts = append(experts, expert)
	}
	countStandbys := func() (count int) {
		for _, expert := range experts {
			count += len(expert.listUsableRelays())
		}
		return count
	}
	f.requestJoin()
	f.relays.statuses[0].Degraded = true
	f.advanceTime(5 * time.Second)
	require.Equal(t, canaryCount+1, countStandbys())
	f.advanceTime(6 * time.Second)
	require.Equal(t, canaryCount, countStandbys())
}

func TestNoPathIsRelocatedWhileTheQueueIsLong(t *testing.T) {
	f, relays := newRegionalFixture(t)
	relays.getStatus("c").Alive, relays.getStatus("c").AcceptsRelocation = false, false
	f.advanceTime(time.Second)
	expert := f.joinAt(newLocation(185, 225, 15), directPathID)
	expert.requestSecondRelay()
	f.advanceTime(time.Second)
	relays.getStatus("c").Alive, relays.getStatus("c").AcceptsRelocation = true, true
	for range 3 {
		f.fillAdmissionQueue()
		f.advanceTime(TickInterval)
	}
	f.advanceTime(relocationDelay)
	require.Equal(t, []string{"a", "b"}, expert.listUsableRelays())
	f.advanceTime(15 * time.Second)
	require.Len(t, expert.listUsableRelays(), 1)
}
