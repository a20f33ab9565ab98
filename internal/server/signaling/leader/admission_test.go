package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// newSlowFixture admits one session every 10 s.
func newSlowFixture(t *testing.T) *fixture {
	return newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 0.1}})
}

// requestStandby replaces the relay path that the join created.
func (p *fakePeer) requestStandby() (id uint64) {
	p.submitRequest(registrytest.NewDrop(2))
	return p.submitRequest(registrytest.NewSparePath(wire.PathKind_RELAY, p.grant.Version))
}

func TestQueueOrderAndBudgetSurviveFailovers(t *testing.T) {
	const rate, sessionCount = 10, 60
	f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: rate}})
	var experts []*fakePeer
	for range sessionCount {
		_, expert := f.requestJoin()
		experts = append(experts, expert)
		f.now = f.now.Add(2 * time.Millisecond)
	}
	var admittedAt []time.Time
	for index, expert := range experts {
		switch index {
		case 20:
			f.electLeader(nodewire.AdmissionShard, 2)
		case 40:
			f.electLeader(sessionShard, 2)
		}
		require.EqualValues(t, sessionCount-index, f.getAdmissionStats().QueueDepth)
		require.Equal(t, wire.Result_QUEUED, expert.getReply(1).GetResult())
		f.waitForEpoch(expert, 1)
		if admittedAt = append(admittedAt, f.now); index >= rate {
			require.GreaterOrEqual(t, f.now.Sub(admittedAt[index-rate]), time.Second)
		}
	}
	require.EqualValues(t, sessionCount, f.leaders[1].GetStats().Admissions+f.leaders[2].GetStats().Admissions)
	for _, peer := range f.peers {
		require.True(t, peer.getReply(1).GetResult().IsFinal())
	}
}

func TestNoAdmissionIsSpentWhileOtherPeerIsAbsent(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	field.isSilent = true
	expert.sendReport(wire.Status_RECOVERING)
	f.advanceTime(reachabilityTimeout)
	admissionCount := f.getAdmissionStats().Admissions

	id := expert.beginStep(wire.Step_REJOIN, 0)
	f.advanceTime(5 * wire.QueuedReplyInterval)
	require.Len(t, expert.replies[id], 6)
	require.Equal(t, wire.Result_QUEUED, expert.getReply(id).Result)
	require.Equal(t, admissionCount, f.getAdmissionStats().Admissions)

	expert.beginStep(wire.Step_WAIT, 0)
	field.sendReport(wire.Status_RECOVERING)
	require.Equal(t, wire.Result_APPLIED, expert.getReply(id).Result)
}

func TestHealedSessionLeavesQueue(t *testing.T) {
	for name, healSession := range map[string]func(field, expert *fakePeer){
		"attempt recovers": func(_, expert *fakePeer) {
			expert.beginStep(wire.Step_WAIT, 0)
			expert.submitRequest(registrytest.NewCompletion(1))
		},
		"peers report health": func(_, expert *fakePeer) { expert.sendReport(wire.Status_HEALTHY) },
	} {
		f := newSlowFixture(t)
		field, expert := f.joinSession()
		expert.sendReport(wire.Status_RECOVERING)
		id := expert.beginStep(wire.Step_REJOIN, 0)
		f.advanceTime(time.Second)
		require.EqualValues(t, 1, f.getAdmissionStats().QueueDepth, name)

		healSession(field, expert)
		require.Equal(t, wire.Result_STALE, expert.getReply(id).Result, name)
		require.Zero(t, f.getAdmissionStats().QueueDepth, name)
	}
}

func TestDelayedCopyOfHealedRequestStaysStale(t *testing.T) {
	f := newSlowFixture(t)
	_, expert := f.joinSession()
	expert.sendReport(wire.Status_RECOVERING)
	rejoin := registrytest.NewAttempt(expert.grant.Outcome, wire.Step_REJOIN, 0)
	id := expert.submitRequest(rejoin)
	f.advanceTime(time.Second)
	expert.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Result_STALE, expert.getReply(id).Result)

	requireCopyRefused := func() {
		clear(expert.replies)
		expert.sendMessage(&wire.ClientMessage{Requests: []*wire.Request{rejoin}})
		require.Equal(t, wire.Result_STALE, expert.getReply(id).GetResult())
		require.Zero(t, f.getAdmissionStats().QueueDepth)
	}
	requireCopyRefused()
	f.electLeader(sessionShard, 2)
	requireCopyRefused()

	expert.sendReport(wire.Status_RECOVERING)
	expert.beginStep(wire.Step_REJOIN, 0)
	f.waitForEpoch(expert, 2)
}

func TestRefusalOfHealedRequestIsFinalOnlyIfCommitted(t *testing.T) {
	f := newSlowFixture(t)
	_, expert := f.joinSession()
	expert.sendReport(wire.Status_RECOVERING)
	id := expert.beginStep(wire.Step_REJOIN, 0)
	f.advanceTime(time.Second)
	f.proposeErr = core.ErrOverloaded
	expert.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Result_RETRY_LATER, expert.getReply(id).Result)
	require.Zero(t, f.getAdmissionStats().QueueDepth)
}

func TestNewerRequestKeepsPosition(t *testing.T) {
	f := newSlowFixture(t)
	_, first := f.joinSession()
	_, second := f.joinSession()
	first.sendReport(wire.Status_RECOVERING)
	second.sendReport(wire.Status_RECOVERING)
	replacedID := first.beginStep(wire.Step_RELAY_FALLBACK, 0)
	f.advanceTime(time.Second)
	second.beginStep(wire.Step_REJOIN, 0)
	f.advanceTime(time.Second)

	first.beginStep(wire.Step_REJOIN, 0)
	require.Equal(t, wire.Result_STALE, first.getReply(replacedID).Result)
	f.electLeader(nodewire.AdmissionShard, 2)
	f.waitForEpoch(first, 2)
	require.Equal(t, wire.Step_REJOIN, first.grant.Step)
	require.EqualValues(t, 1, second.grant.Epoch)
}

func TestSpareRelayPathsAreOrderedByUrgency(t *testing.T) {
	f := newSlowFixture(t)
	_, healthy := f.joinSession()
	absentField, inOutage := f.joinSession()
	_, stalled := f.joinSession()
	absentField.isSilent = true
	f.advanceTime(reachabilityTimeout)
	requestIDs := map[*fakePeer]uint64{}
	for _, expert := range []*fakePeer{healthy, inOutage, stalled} {
		requestIDs[expert] = expert.requestStandby()
		f.advanceTime(time.Second)
	}
	// The new epochs do not invalidate the waiting requests.
	inOutage.beginStep(wire.Step_WAIT, 0)
	stalled.beginStep(wire.Step_WAIT, 0)

	for _, expert := range []*fakePeer{stalled, inOutage, healthy} {
		require.Equal(t, wire.Result_QUEUED, expert.getReply(requestIDs[expert]).Result)
		f.advanceTime(10 * time.Second)
		require.Equal(t, wire.Result_APPLIED, expert.getReply(requestIDs[expert]).Result)
	}
}

func TestFullQueueRefusesWithRetryAfter(t *testing.T) {
	f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 1, Capacity: 1}})
	f.requestJoin()
	field, expert := f.requestJoin()
	for _, peer := range []*fakePeer{field, expert} {
		require.Equal(t, wire.Result_RETRY_LATER, peer.getReply(1).GetResult())
		require.Positive(t, peer.getReply(1).DelayMs)
	}
}

func TestDeposedAdmissionLeaderCannotGrant(t *testing.T) {
	f := newFixture(t, Policy{})
	f.leaderIDs[nodewire.AdmissionShard] = 2 // No node has learned of this election.
	f.requestJoin()
	f.advanceTime(time.Second)
	require.Zero(t, f.leaders[1].GetStats().Admissions)
}

func TestConfirmationFromBeforePauseCannotGrant(t *testing.T) {
	f := newFixture(t, Policy{})
	f.advanceTime(time.Second)
	f.heldReads = []func(){}
	f.requestJoin()
	f.now = f.now.Add(time.Second)
	f.heldReads[0]()
	require.Zero(t, f.leaders[1].GetStats().Admissions)
}

func TestLongWaitIsConfirmedWithoutTheAdmissionLeader(t *testing.T) {
	const sessionCount = 40
	f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 1}})
	var expert *fakePeer
	for range sessionCount {
		_, expert = f.requestJoin()
	}
	f.advanceTime(time.Second)
	replyCount, estimateMs := len(expert.replies[1]), expert.getReply(1).DelayMs
	f.admissionRequestCount = 0
	f.advanceTime(4 * wire.QueuedReplyInterval)
	require.Len(t, expert.replies[1], replyCount+4)
	require.InDelta(t, estimateMs-8000, expert.getReply(1).DelayMs, 100)
	require.Less(t, f.admissionRequestCount, sessionCount)
	f.waitForEpoch(expert, 1)
}
