package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/wire"
)

func TestAttemptTimesOutWithoutPeersAcrossFailoverAndFullLog(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	expert.beginStep(wire.Step_WAIT, 0)
	field.socket.Close()
	expert.socket.Close()
	f.electLeader(sessionShard, 2)
	f.advanceTime(wire.MaxAttemptTimeout - time.Second)
	require.Equal(t, wire.Outcome_OPEN, f.inspectSession(field.sessionID).State.Grant.Outcome)

	f.proposeErr = core.ErrOverloaded
	f.advanceTime(2 * time.Second)
	f.proposeErr = nil
	f.advanceTime(proposalRetryInterval)
	require.Equal(t, wire.Outcome_TIMED_OUT, f.inspectSession(field.sessionID).State.Grant.Outcome)
}

func TestFullLogRefusesWithRetryAfter(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.proposeErr = core.ErrOverloaded
	reply := field.getReply(field.beginStep(wire.Step_WAIT, 0))
	require.Equal(t, wire.Result_RETRY_LATER, reply.GetResult())
	require.Positive(t, reply.DelayMs)
}

func TestWallClockStepEndsNothing(t *testing.T) {
	f := newFixture(t, Policy{Retention: time.Minute})
	field, expert := f.joinSession()
	expert.beginStep(wire.Step_WAIT, 0)
	field.isSilent, expert.isSilent, f.wallOffset = true, true, 10*DefaultIdleTimeout
	f.advanceTime(wire.MaxAttemptTimeout - time.Second)
	require.Equal(t, wire.Outcome_OPEN, f.inspectSession(field.sessionID).State.Grant.Outcome)
}

func TestOnlyAbandonedSessionExpiresAndIsDeleted(t *testing.T) {
	f := newFixture(t, Policy{IdleTimeout: 4 * time.Minute, Retention: 2 * time.Minute})
	attended, _ := f.joinSession()
	field, expert := f.joinSession()
	field.submitRequest(registrytest.NewChanges(registrytest.NewOffer(1)))
	field.isSilent, expert.isSilent = true, true
	for index := range 4 {
		f.advanceTime(time.Minute)
		f.electLeader(sessionShard, core.NodeID(2-index%2))
	}
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())

	f.events = nil
	f.advanceTime(90 * time.Second)
	require.Len(t, f.events, 2)
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, f.events[0].Transfer.GetState())
	require.Equal(t, wire.Reason_EXPIRED, f.events[1].Reason)
	require.NotContains(t, f.relays.reservations, field.sessionID)

	f.advanceTime(3 * time.Minute)
	require.Nil(t, f.inspectSession(field.sessionID))
	require.Equal(t, wire.ErrorCode_TOKEN_EXPIRED, f.openSocket(field.sessionID, field.hello).socketError.GetCode())
	field.hello.SessionKnown = true
	require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, f.openSocket(field.sessionID, field.hello).socketError.GetCode())
	require.Equal(t, wire.Status_HEALTHY, attended.getServerStatus())
	require.Equal(t, []uint64{wire.Status_HEALTHY: 1, wire.Status_ABSENT: 0}, f.leaders[1].GetStats().StatusCounts)
}

func TestResumeWritesNothingAndOldSocketCannotRenewLease(t *testing.T) {
	f := newFixture(t, Policy{})
	old, expert := f.joinSession()
	commitCount := f.commitCount
	resumed := f.openSocket(old.sessionID, old.hello)
	require.Equal(t, expert.grant, resumed.grant)
	require.Equal(t, commitCount, f.commitCount)

	resumed.sendReport(wire.Status_RECOVERING)
	old.sendReport(wire.Status_PAUSED)
	old.socket.Close()
	f.advanceTime(time.Second)
	require.Equal(t, wire.Status_RECOVERING, old.getServerStatus())

	expert.sendMessage(
		&wire.ClientMessage{Signal: &wire.Signal{Descriptions: []*wire.Description{{Path: 1}, {Path: 9}}}},
	)
	require.Equal(t, []*wire.Signal{{Descriptions: []*wire.Description{{Path: 1}}}}, resumed.signals)
}

func TestLostUpdateIsRepairedByNextReport(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.losesPushes = true
	expert.beginStep(wire.Step_WAIT, 0)
	f.losesPushes = false
	require.EqualValues(t, 1, field.grant.Epoch)
	f.advanceTime(wire.ReportInterval)
	require.EqualValues(t, 2, field.grant.Epoch)
}

// FuzzClientMessage sends arbitrary bytes through the gateway, the leader and the registry.
func FuzzClientMessage(fuzzer *testing.F) {
	for _, request := range []*wire.Request{
		registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_RELAY_FALLBACK, 2),
		registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_REJOIN, 0),
		registrytest.NewSparePath(wire.PathKind_DIRECT, 5),
		registrytest.NewDrop(1),
		registrytest.NewIntent(&wire.Intent{Generation: 1, Left: true}),
		registrytest.NewChanges(registrytest.NewOffer(2), registrytest.NewSave(1, 0, 2)),
	} {
		request.Id, request.Epoch = 100, 1
		signal := &wire.Signal{Descriptions: []*wire.Description{{Path: 2, IceUfrag: "ufrag"}}}
		payload, err := (&wire.ClientMessage{Requests: []*wire.Request{request}, Report: &wire.Report{Epoch: 1},
			Signal: signal}).MarshalVT()
		require.NoError(fuzzer, err)
		fuzzer.Add(payload)
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		f := newFixture(t, Policy{})
		field, expert := f.joinSession()
		field.submitRequest(registrytest.NewChanges(registrytest.NewOffer(1)))
		clear(expert.replies)
		anonymous := &fakePeer{fixture: f}
		f.gateway.OpenSocket(anonymous).HandleMessage(payload)
		require.NotNil(t, anonymous.socketError)

		expert.socket.HandleMessage(payload)
		f.advanceTime(time.Second)
		if expert.socketError != nil {
			return
		}
		var message wire.ClientMessage
		require.NoError(t, message.UnmarshalVT(payload))
		for _, request := range message.Requests {
			require.NotNil(t, expert.getReply(request.Id), "request %d has no reply", request.Id)
		}
	})
}
