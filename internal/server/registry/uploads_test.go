package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const uploadLegID = "leg-ana"

// newUploadFixture has a technician who has offered transfer 7, and an SFU that has offered transfer 8.
func newUploadFixture(t *testing.T) fixture {
	f := newCallFixture(t)
	f.sweepFor(0)
	f.joinLeg("ana", field, 1)
	f.joinLeg("ana", expert, 2)
	f.applyOnLeg(expert, registrytest.NewJoin())
	f.applyOnLeg(field, registrytest.NewChanges(registrytest.NewOffer(7)))
	f.applyOnLeg(expert, registrytest.NewChanges(registrytest.NewOffer(8)))
	return f
}

func (f fixture) applyOnLeg(role wire.Role, request *wire.Request) {
	leg := f.GetSession(uploadLegID)
	request.Epoch = leg.Grant.Epoch
	result := f.applyAtTime(&registry.Command{SessionId: uploadLegID, Request: &registry.PeerRequest{
		Role: role, InstanceId: leg.GetPeer(role).Instance.Id, Request: request, Admitted: true,
	}})
	require.Equal(f.t, wire.Result_APPLIED, result.Code, result.Message)
}

func (f fixture) completeUpload(id uint64) {
	for _, state := range []wire.TransferState{wire.TransferState_TRANSFER_FINALIZING, wire.TransferState_TRANSFER_COMPLETED} {
		change := registrytest.NewSave(id, 0, registrytest.ChunkCount)
		change.State = state
		f.applyOnLeg(expert, registrytest.NewChanges(change))
	}
}

func (f fixture) listCallEventKinds() (kinds []string) {
	for _, event := range f.CopyOutbox().Events {
		if event.Kind > registry.EventKind_PARTICIPANT_JOINED {
			kinds = append(kinds, event.Kind.String())
		}
	}
	return kinds
}

func TestLegOutlastsTheEndOfItsCallUntilItsLastUpload(t *testing.T) {
	f := newUploadFixture(t)
	for range 2 {
		f.changeCall(&registry.CallChange{End: true})
	}
	require.True(t, f.GetCall(callID).HasEnded() && f.GetCall(callID).NeedsSFU())
	require.Equal(t, wire.Reason_OPERATOR_ENDED, f.GetSession(uploadLegID).BuildUpdate(0).DepartureReason)
	require.Equal(t, wire.Result_APPLIED, f.changeCall(&registry.CallChange{AssignSfu: &registry.SFUAssignment{Sequence: 2}}).Code)
	f.completeUpload(7)
	require.Equal(t, wire.Reason_OPERATOR_ENDED, f.GetSession(uploadLegID).EndReason)
	require.False(t, f.GetCall(callID).NeedsSFU())
	require.Equal(t, []string{"PARTICIPANT_LEFT", "CALL_ENDED", "FILE_STORED"}, f.listCallEventKinds())
}

func TestDepartingDeviceMayStillOfferItsQueuedFiles(t *testing.T) {
	f := newUploadFixture(t)
	f.applyOnLeg(field, registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, FinishesUploads: true}))
	require.Empty(t, f.changeCall(&registry.CallChange{AddParticipant: newParticipant("successor", field)}).Message)
	f.completeUpload(7)
	f.applyOnLeg(field, registrytest.NewChanges(registrytest.NewOffer(9)))
	f.completeUpload(9)
	f.applyOnLeg(field, registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 2, FinishesUploads: true, Left: true}))
	require.Equal(t, wire.Reason_USER_LEFT, f.GetSession(uploadLegID).EndReason)
	require.Equal(t, []string{"PARTICIPANT_LEFT", "FILE_STORED", "FILE_STORED"}, f.listCallEventKinds())
}

func TestOperatorStopsTheUploadsOfADepartedLeg(t *testing.T) {
	for _, command := range []*registry.Command{
		{ChangeCall: &registry.CallChange{CallId: callID, RemoveParticipant: "ana"}}, {SessionId: uploadLegID, End: wire.Reason_OPERATOR_ENDED},
	} {
		f := newUploadFixture(t)
		f.changeCall(&registry.CallChange{End: true})
		f.applyAtTime(command)
		require.Equal(t, wire.TransferState_TRANSFER_FAILED, f.GetSession(uploadLegID).Transfers[0].State)
		require.False(t, f.GetCall(callID).NeedsSFU())
	}
}

func TestOnlySavedChunksKeepADepartedLegAlive(t *testing.T) {
	f := newUploadFixture(t)
	f.changeCall(&registry.CallChange{End: true})
	for index := range uint32(4) {
		f.applyOnLeg(expert, registrytest.NewChanges(registrytest.NewSave(7, index, index+1)))
		f.sweepFor(600)
	}
	require.False(t, f.GetSession(uploadLegID).HasEnded())
	for range 2 {
		f.applyOnLeg(field, registrytest.NewChanges(registrytest.NewOffer(9)))
		f.applyAtTime(&registry.Command{Sweep: &registry.Sweep{ElapsedMs: 600, IdleTimeoutMs: 1000, RetentionMs: 9000, ActiveSessionIds: []string{uploadLegID}}})
	}
	require.Equal(t, wire.Reason_EXPIRED, f.GetSession(uploadLegID).EndReason)
}

func TestOfferBeyondTheParticipantsQuotaFails(t *testing.T) {
	f := newUploadFixture(t)
	f.completeUpload(7)
	offerLargestFile := func(sender wire.Role, id uint64) *wire.Transfer {
		offer := registrytest.NewOffer(id)
		offer.Offer.Size = 2 << 30
		f.applyOnLeg(sender, registrytest.NewChanges(offer))
		return f.FindTransfer(f.GetSession(uploadLegID), id)
	}
	for id := range uint64(511) {
		require.Empty(t, offerLargestFile(field, 100+id).Failure)
	}
	require.Contains(t, offerLargestFile(field, 1000).Failure, "at the limit of 1024 GiB", "the completed file counts too")
	require.Empty(t, offerLargestFile(expert, 1001).Failure, "the SFU's deliveries do not count")
	f.applyOnLeg(field, registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1, CancelledTransfers: []uint64{100}}))
	require.Empty(t, offerLargestFile(field, 1002).Failure, "a cancelled file does not count")
}
