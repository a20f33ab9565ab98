package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

// loseCommits undoes the commits of action, closes all sockets and elects node 2.
func (f *fixture) loseCommits(isKnown bool, action func()) {
	snapshot, err := f.leaders[1].replicas[sessionShard].registry.Snapshot()
	require.NoError(f.t, err)
	action()
	for _, p := range f.peers {
		p.socket.Close()
	}
	f.advanceTime(TickInterval)
	for _, node := range f.leaders {
		require.NoError(f.t, node.NewStateMachine(sessionShard).Restore(snapshot))
	}
	if f.electLeader(sessionShard, 2); isKnown {
		f.markRollback()
	}
}

func (f *fixture) markRollback() {
	require.NoError(f.t, f.leaders[2].config.Log.Propose(sessionShard, f.leaders[2].NewRollbackCommand(sessionShard), func(any, error) {}))
	f.runTasks()
}

func (p *fakePeer) resume() *fakePeer {
	p.hello.SessionKnown = true
	return p.fixture.sendFirstMessage(p.sessionID, &wire.ClientMessage{
		Hello: p.hello, KnownVersion: p.knownVersion, Report: &wire.Report{Epoch: p.grant.Epoch},
	})
}

func TestPeerAheadOfTheRegistryEndsItsSessionAndFailsItsFiles(t *testing.T) {
	for _, isKnown := range []bool{false, true} {
		for _, request := range []*wire.Request{
			registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_WAIT, 0),
			registrytest.NewChanges(registrytest.NewOffer(2)),
		} {
			f := newFixture(t, Policy{})
			field, expert := f.joinSession()
			field.changeTransfers(1, registrytest.NewOffer)
			f.loseCommits(isKnown, func() { field.submitRequest(request) })
			field, expert = field.resume(), expert.resume()
			// The receiver may have published the file after the lost commits, but it closes without a confirmation.
			expert.Close()
			f.advanceTime(confirmationTimeout + time.Second)
			for _, p := range []*fakePeer{field, expert.resume()} {
				require.Equal(t, wire.Reason_REGISTRY_ROLLED_BACK, p.endReason)
				require.Equal(t, wire.TransferState_TRANSFER_FAILED, p.transfers[1].GetState())
			}
			require.Equal(t, wire.Status_ENDED, field.getServerStatus())
		}
	}
}

func TestLostEpochIsDetectedAfterTheVersionHasCaughtUp(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.loseCommits(false, func() { field.beginStep(wire.Step_WAIT, 0) })
	require.Equal(t, field.knownVersion, expert.restart().knownVersion)
	require.Equal(t, wire.Reason_REGISTRY_ROLLED_BACK, field.resume().endReason)
}

func TestInstanceWhoseRegistrationWasLostIsStopped(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.loseCommits(false, func() { field = field.restart() })
	require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, field.resume().socketError.GetCode())
}

func TestSessionThatLostNothingContinuesAfterRollback(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.loseCommits(true, func() {})
	for _, p := range []*fakePeer{field.resume(), expert.resume()} {
		p.grant = field.grant
		p.sendReport(wire.Status_HEALTHY)
	}
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
}

func TestRestartedPeersReuseNoLostEpoch(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	f.loseCommits(true, func() { field.beginStep(wire.Step_WAIT, 0) })
	field.restart()
	restarted := expert.restart()
	f.waitForEpoch(restarted, 2)
	require.Greater(t, restarted.grant.Epoch, field.grant.Epoch)
	for range 40 {
		restarted.beginStep(wire.Step_WAIT, 0)
	}
	require.Len(t, f.inspectSession(field.sessionID).State.Attempts, 32)
}

func TestStoredVersionEndsOnlyASessionThatSkippedIt(t *testing.T) {
	// Without a declared rollback, the version may be that of a deleted session with the same ID.
	for isKnown, expected := range map[bool]wire.Reason{true: wire.Reason_REGISTRY_ROLLED_BACK, false: 0} {
		f := newFixture(t, Policy{})
		field, _ := f.joinSession()
		f.loseCommits(isKnown, func() { field.changeTransfers(1, registrytest.NewOffer) })
		field.hello.StoredVersion = field.knownVersion
		require.Equal(t, expected, field.restart().endReason)
	}
}

func TestRollbackCommandEndsTheSessionOfARestartedPeerThatSawALostCommit(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.loseCommits(false, func() { field.changeTransfers(1, registrytest.NewOffer) })
	f.markRollback()
	field.hello.StoredVersion = field.knownVersion
	require.Equal(t, wire.Reason_REGISTRY_ROLLED_BACK, field.restart().endReason)
}

func TestStoredVersionOfAnEarlierSessionIsNoLostCommit(t *testing.T) {
	for offsetMs, expected := range map[int64]wire.Reason{-1: 0, 0: wire.Reason_REGISTRY_ROLLED_BACK, 1: wire.Reason_REGISTRY_ROLLED_BACK} {
		f := newFixture(t, Policy{})
		field, _ := f.joinSession()
		f.loseCommits(true, func() {})
		field.hello.StoredVersion = field.knownVersion + 5
		field.hello.StoredCreatedAtMs = f.inspectSession(field.sessionID).State.CreatedAtMs + offsetMs
		require.Equal(t, expected, field.restart().endReason, "offset %d ms", offsetMs)
	}
}
