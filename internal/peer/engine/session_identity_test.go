package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/wire"
)

// joinRecreatedSession registers the instance in a new session with the same ID, after other devices of its role.
func (i *storedInstance) joinRecreatedSession() {
	i.receiveRegistration(&wire.Update{CreatedAtMs: 2}, 5, nil)
	i.runUntilIdle()
}

func TestRecreatedSessionInheritsNoCommittedLeave(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRegistration(
		&wire.Update{CreatedAtMs: 1, EndReason: wire.Reason_USER_LEFT}, 1, &wire.Intent{Generation: 1, Left: true})

	second := first.startSuccessor()
	second.joinRecreatedSession()
	require.NotEqual(t, wire.Status_ENDED, second.status.Status)
	second.offerFile()
	require.Len(t, second.listProposedChanges(), 1)
}

func TestRecreatedSessionInheritsNoPendingActionOrOffer(t *testing.T) {
	// Earlier releases give no creation time, but a first generation also shows that the session is new.
	for createdAtMs, generation := range map[int64]uint64{2: 5, 0: 1} {
		first := startStoredInstance(t, t.TempDir())
		first.receiveRecords()
		require.NoError(t, first.ApplyAction(first.now, &wire.Action{Setting: wire.Setting_PAUSE_VIDEO, Value: true}))
		first.offerFile()

		second := first.startSuccessor()
		require.NoError(t, second.ApplyAction(second.now, &wire.Action{Setting: wire.Setting_MUTE, Value: true}))
		second.receiveRegistration(&wire.Update{CreatedAtMs: createdAtMs, MinTokenIssuedAt: createdAtMs}, generation, nil)
		second.runUntilIdle()
		// Only the other devices of the new session pause it.
		expected := intent.Choice{IsStopped: true, Origin: wire.ChoiceOrigin_UNPROVEN}
		if generation == 1 {
			expected = intent.Choice{}
		}
		require.Equal(t, expected, intent.GetChoice(second.settings.Local, wire.Setting_PAUSE_VIDEO))
		require.True(t, second.settings.Local.Muted)
		require.Empty(t, second.listProposedChanges())
		require.Contains(t, second.listReportedStates(), wire.TransferState_TRANSFER_FAILED)
	}
}

func TestMuteAndPauseOutlastASessionOfWhichTheRegistryHasNoTrace(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRegistration(&wire.Update{CreatedAtMs: 1}, 1, &wire.Intent{Generation: 1, Muted: true, VideoPaused: true})
	first.runUntilIdle()

	second := first.startSuccessor()
	second.receiveRegistration(&wire.Update{CreatedAtMs: 2}, 1, nil)
	second.runUntilIdle()
	for _, local := range []*wire.Intent{second.settings.Local, second.startSuccessor().settings.Local} {
		require.True(t, local.Muted && local.VideoPaused, "the choices are %v", local)
	}
}

func TestPendingLeaveDoesNotEndARecreatedSession(t *testing.T) {
	for outage, expected := range map[time.Duration]wire.Status{0: wire.Status_CONNECTING, time.Minute: wire.Status_ENDED} {
		first := startStoredInstance(t, t.TempDir())
		first.receiveRecords()
		require.NoError(t, first.ApplyAction(first.now, &wire.Action{Setting: wire.Setting_LEAVE, Value: true}))
		first.runUntilIdle()

		second := first.startSuccessor()
		for range outage / time.Second {
			// The node answers, but its registry does not.
			second.HandleMessage(second.now, 1, &wire.ServerMessage{})
			second.advanceBy(time.Second)
		}
		second.joinRecreatedSession()
		require.Equal(t, expected, second.status.Status)
		for _, message := range second.messages {
			for _, request := range message.Requests {
				require.False(t, request.GetSetIntent().GetLeft())
			}
		}
		require.False(t, second.startSuccessor().settings.Local.Left)
	}
}

func TestRecreatedSessionInheritsNoOutcome(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRecords(first.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_COMPLETED))

	second := first.startSuccessor()
	second.offerFile()
	second.joinRecreatedSession()
	require.Len(t, second.listProposedChanges(), 1)
	second.receiveSessionNotFound()
	require.NotContains(t, second.listReportedStates(), wire.TransferState_TRANSFER_COMPLETED)
}

func TestOfferThatIsRepeatedBeforeRegistrationJoinsARecreatedSession(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRecords()
	first.offerFile()

	second := first.startSuccessor()
	second.offerFile()
	second.joinRecreatedSession()
	require.Len(t, second.listProposedChanges(), 1)
	require.NotContains(t, second.listReportedStates(), wire.TransferState_TRANSFER_FAILED)
}

func TestOfferThatFailedWithAnEarlierSessionCanBeRepeated(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRecords()
	first.offerFile()

	second := first.startSuccessor()
	second.joinRecreatedSession()
	second.offerFile()
	require.Len(t, second.listProposedChanges(), 1)
}

func TestRecreatedSessionInheritsNoUnverifiedIncomingFile(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRecords(first.buildRecord(wire.Role_FIELD, wire.TransferState_TRANSFER_ACTIVE))

	second := first.startSuccessor()
	second.joinRecreatedSession()
	second.receiveSessionNotFound()
	require.Empty(t, second.reports)
}

func TestStoredCompletionIsNotTrustedInAnUnidentifiedSession(t *testing.T) {
	first := startStoredInstance(t, t.TempDir())
	first.receiveRecords(first.buildRecord(wire.Role_EXPERT, wire.TransferState_TRANSFER_COMPLETED))
	first.runUntilIdle()

	second := first.startSuccessor()
	second.receiveRegistration(&wire.Update{}, 2, nil)
	second.offerFile()
	require.Len(t, second.listProposedChanges(), 1)
}
