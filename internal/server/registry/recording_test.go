package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func (f fixture) setRecording(isRecording bool) (refusal string) {
	return f.changeCall(&registry.CallChange{SetRecording: &isRecording}).Message
}

func TestRecordingMovesADirectPairToTheSFUAndHasALimitOfStarts(t *testing.T) {
	f := fixture{registry.New(), t}
	f.startAutoCall(0)
	for range 64 {
		for _, isRecording := range []bool{true, true, false, false} {
			require.Empty(t, f.setRecording(isRecording))
			require.Equal(t, !isRecording, f.GetSession("leg-ana").Legs.PrefersDirect)
		}
	}
	require.EqualValues(t, 128, f.GetCall(callID).GetRecordingSequence())
	require.Contains(t, f.setRecording(true), "64 times")
}

func TestTechnicianOfARecordedCallMayOfferSegmentsAfterItsEnd(t *testing.T) {
	f := newCallFixture(t)
	require.Empty(t, f.setRecording(true))
	f.joinWithLegs(uploadLegID, field, 1, 0)
	f.joinLeg("ana", expert, 2)
	f.applyOnLeg(expert, registrytest.NewJoin())
	f.changeCall(&registry.CallChange{End: true})
	offer := registrytest.NewOffer(7)
	offer.Offer.MimeType = recording.MIMEType
	f.applyOnLeg(field, registrytest.NewChanges(offer))
	f.completeUpload(7)
	require.True(t, f.GetCall(callID).CanRecordingGrow() && !f.GetCall(callID).IsRecording())
	require.Equal(t, []string{"PARTICIPANT_LEFT", "CALL_ENDED"}, f.listCallEventKinds())

	f.applyOnLeg(field, registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, Left: true}))
	require.Equal(t, []string{"PARTICIPANT_LEFT", "CALL_ENDED", "RECORDING_FINISHED"}, f.listCallEventKinds())
	for _, event := range f.CopyOutbox().Events {
		require.Nil(t, event.Transfer, "a segment has no events")
	}
}

// A device ignores a lower sequence, so it would be recorded without its indicator.
func TestRecordingSequenceDoesNotGoBackWithARestoreThatLosesAStop(t *testing.T) {
	f := newCallFixture(t)
	require.Empty(t, f.setRecording(true))
	backup := f.takeSnapshot()
	require.Empty(t, f.setRecording(false))
	lostSequence := f.GetCall(callID).GetRecordingSequence()
	require.NoError(t, f.Restore(backup))
	f.Apply((&registry.Command{MarkRollback: true, TimeMs: 1_800_000_001_000}).Encode())
	require.True(t, f.GetCall(callID).IsRecording())
	sent := recording.Status{Sequence: f.GetCall(callID).GetRecordingSequence()}
	received, err := recording.ParseStatus(sent.Encode())
	require.NoError(t, err)
	require.Greater(t, received.Sequence, lostSequence)
}

func TestOfferOfASegmentThatNoRecordingWouldUseFails(t *testing.T) {
	f := newCallFixture(t)
	for id, role := range map[string]wire.Role{"ana": field, "ben": expert} {
		f.joinWithLegs("leg-"+id, role, 1, 0)
		f.joinLeg(id, role.Other(), 2)
	}
	var transferID uint64
	offerSegment := func(sessionID string, role wire.Role, size uint64) (failure string) {
		transferID++
		offer := registrytest.NewOffer(transferID)
		offer.Offer.MimeType, offer.Offer.Size = recording.MIMEType, size
		for _, request := range []*wire.Request{registrytest.NewJoin(), registrytest.NewChanges(offer)} {
			request.Epoch = f.GetSession(sessionID).GetGrant().GetEpoch()
			f.applyAtTime(&registry.Command{SessionId: sessionID, Request: &registry.PeerRequest{Role: role, InstanceId: 1, Request: request, Admitted: true}})
		}
		return f.FindTransfer(f.GetSession(sessionID), transferID).Failure
	}
	require.Contains(t, offerSegment("leg-ana", field, 1), "reserved")
	backup := f.takeSnapshot()
	require.Empty(t, f.setRecording(true))
	require.Empty(t, f.setRecording(false))
	require.Empty(t, offerSegment("leg-ana", field, recording.MaxSegmentSize))
	require.Contains(t, offerSegment("leg-ana", field, recording.MaxSegmentSize+1), "limit of 16 MiB")
	require.Contains(t, offerSegment("leg-ben", expert, 1), "reserved")

	require.NoError(t, f.Restore(backup))
	f.Apply((&registry.Command{MarkRollback: true, TimeMs: 1_800_000_001_000}).Encode())
	require.Empty(t, offerSegment("leg-ana", field, 1), "the restore has lost the start")
}
