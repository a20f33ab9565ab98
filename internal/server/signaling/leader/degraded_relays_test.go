package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/grayfailure"
	"github.com/galewright/galewright/internal/wire"
)

func TestSessionCountsOnceInAWindowAndOnlyAgainstItsOwnRelay(t *testing.T) {
	const directPathID, relayPathID, unknownPathID = 1, 2, 9
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	for range 2 * grayfailure.Window / time.Second {
		for _, pathID := range []uint32{directPathID, unknownPathID, relayPathID} {
			field.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{FaultyPath: pathID}})
			expert.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{FaultyPath: pathID}})
		}
		f.advanceTime(time.Second)
	}
	require.Equal(t, []string{"first", "first"}, f.relays.complainedRelayIDs)
}

func TestRelayThatIsOftenLateKeepsThePathsOfWorkingCalls(t *testing.T) {
	f := newFixture(t, Policy{})
	_, working := f.joinSession()
	_, stalled := f.joinSession()
	silenceRelay := func(duration time.Duration) (isRetired [2]bool) {
		f.relays.statuses[0].Alive = false
		f.advanceTime(duration)
		isRetired = [2]bool{working.grant.FindPath(firstRelayPathID).Retired, stalled.grant.FindPath(firstRelayPathID).Retired}
		f.relays.statuses[0].Alive = true
		f.advanceTime(time.Second)
		return isRetired
	}
	f.advanceTime(relayConnectTimeout + time.Second)
	require.Equal(t, [2]bool{true, true}, silenceRelay(2*relayLossTimeout))
	commitCount := f.commitCount
	for range 5 {
		require.Equal(t, [2]bool{false, false}, silenceRelay(4*relayLossTimeout))
	}
	require.LessOrEqual(t, f.commitCount-commitCount, 1, "only a sweep")
	stalled.sendReport(wire.Status_RECOVERING)
	require.Equal(t, [2]bool{false, true}, silenceRelay(2*relayLossTimeout))
	require.Equal(t, [2]bool{true, true}, silenceRelay(lateRelayLossTimeout+time.Second))
}

func TestStandbysAreReplacedAfterStalledCallsAndRelayedOnesFirst(t *testing.T) {
	f := newSlowFixture(t)
	_, direct := f.joinSession()
	_, stalled := f.joinSession()
	_, relayed := f.requestJoin()
	f.waitForEpoch(relayed, 1)
	relayed.submitRequest(registrytest.NewCompletion(firstRelayPathID))
	directID := direct.requestStandby()
	f.advanceTime(time.Second)
	relayedID := relayed.submitRequest(registrytest.NewSparePath(wire.PathKind_RELAY, relayed.grant.Version))
	f.advanceTime(time.Second)
	stalled.sendReport(wire.Status_RECOVERING)
	stalledID := stalled.requestStandby()
	for _, next := range []struct {
		expert    *fakePeer
		requestID uint64
	}{{stalled, stalledID}, {relayed, relayedID}, {direct, directID}} {
		require.Equal(t, wire.Result_QUEUED, next.expert.getReply(next.requestID).Result)
		f.advanceTime(10 * time.Second)
		require.Equal(t, wire.Result_APPLIED, next.expert.getReply(next.requestID).Result)
	}
}

func TestJoinOvertakesWorkingCallsThatAnOutageHasLeftWithOneRelay(t *testing.T) {
	f := newSlowFixture(t)
	_, fallenBack := f.joinSession()
	fallenBack.beginStep(wire.Step_RELAY_FALLBACK, firstRelayPathID)
	fallenBack.submitRequest(registrytest.NewCompletion(firstRelayPathID))
	_, retired := f.requestJoin()
	f.waitForEpoch(retired, 1)
	retired.submitRequest(registrytest.NewCompletion(firstRelayPathID))
	for _, isDraining := range []bool{false, true} {
		f.relays.statuses[0].Draining = isDraining
		f.advanceTime(time.Second)
		waiting := map[bool]*fakePeer{false: fallenBack, true: retired}[isDraining]
		id := waiting.submitRequest(registrytest.NewSparePath(wire.PathKind_RELAY, waiting.grant.Version))
		f.advanceTime(time.Second)
		_, joining := f.requestJoin()
		f.waitForEpoch(joining, 1)
		require.Equal(t, wire.Result_QUEUED, waiting.getReply(id).Result)
	}
}
