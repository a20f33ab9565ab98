package registry_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const (
	active     = wire.TransferState_TRANSFER_ACTIVE
	finalizing = wire.TransferState_TRANSFER_FINALIZING
	completed  = wire.TransferState_TRANSFER_COMPLETED
	failed     = wire.TransferState_TRANSFER_FAILED
	cancelled  = wire.TransferState_TRANSFER_CANCELLED
)

type action func(fixture)

func newChangeAction(role wire.Role, change *wire.TransferChange) action {
	return func(f fixture) { f.requireApplied(role, registrytest.NewChanges(change)) }
}

func TestTransferStates(t *testing.T) {
	offer := newChangeAction(field, registrytest.NewOffer(1))
	savePart := newChangeAction(expert, registrytest.NewSave(1, 1, registrytest.ChunkCount))
	saveAll := newChangeAction(expert, registrytest.NewSave(1, 0, registrytest.ChunkCount))
	saveAsSender := newChangeAction(field, registrytest.NewSave(1, 0, registrytest.ChunkCount))
	finalize := newChangeAction(expert, &wire.TransferChange{Id: 1, State: finalizing})
	complete := newChangeAction(expert, &wire.TransferChange{Id: 1, State: completed})
	failAsSender := newChangeAction(field, &wire.TransferChange{Id: 1, State: failed})
	failAsReceiver := newChangeAction(expert, &wire.TransferChange{Id: 1, State: failed})
	cancel := func(f fixture) {
		f.requireApplied(expert, registrytest.NewIntent(&wire.Intent{Generation: 1, CancelledTransfers: []uint64{1}}))
	}
	moveSender := func(f fixture) { f.registerInstance(field, registrytest.NewInstance(3)) }
	moveReceiver := func(f fixture) { f.registerInstance(expert, registrytest.NewInstance(3)) }
	restartReceiver := func(f fixture) {
		f.registerInstance(expert, &wire.Instance{Id: 3, StoreId: "store-2", StartCount: 2})
	}
	endSession := func(f fixture) { f.applyCommand(&registry.Command{End: wire.Reason_OPERATOR_ENDED}) }

	for name, test := range map[string]struct {
		actions  []action
		expected wire.TransferState
	}{
		"ordinary completion":               {[]action{offer, saveAll, finalize, complete, endSession}, completed},
		"finalizing needs every chunk":      {[]action{offer, savePart, finalize}, active},
		"completion needs finalizing":       {[]action{offer, saveAll, complete}, active},
		"sender cannot save":                {[]action{offer, saveAsSender, finalize}, active},
		"cancel before the offer":           {[]action{cancel, offer}, cancelled},
		"cancel before finalizing":          {[]action{offer, saveAll, cancel, finalize}, cancelled},
		"cancel after finalizing":           {[]action{offer, saveAll, finalize, cancel, complete}, completed},
		"sender fails":                      {[]action{offer, failAsSender, offer}, failed},
		"sender fails after finalizing":     {[]action{offer, saveAll, finalize, failAsSender}, finalizing},
		"receiver fails after finalizing":   {[]action{offer, saveAll, finalize, failAsReceiver}, failed},
		"sender moves":                      {[]action{offer, moveSender}, failed},
		"sender moves after finalizing":     {[]action{offer, saveAll, finalize, moveSender, complete}, completed},
		"receiver moves before it is bound": {[]action{offer, moveReceiver}, active},
		"receiver moves after saving":       {[]action{offer, savePart, moveReceiver}, failed},
		"receiver restarts":                 {[]action{offer, saveAll, restartReceiver, finalize}, finalizing},
		"session ends after finalizing":     {[]action{offer, saveAll, finalize, endSession}, finalizing},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, action := range test.actions {
				action(f)
			}
			transfer := f.getSession().Transfers[0]
			require.Equal(t, test.expected, transfer.State)
			require.Equal(t, test.expected == failed, transfer.Failure != "")
		})
	}
}

func TestRangePastEndOfFileRejectsWholeRequest(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(1)))
	request := registrytest.NewChanges(
		registrytest.NewSave(1, 0, 1), registrytest.NewSave(1, 2, registrytest.ChunkCount+1),
	)
	require.Equal(t, wire.Result_INVALID, f.submitRequest(expert, request))
	require.Empty(t, f.getSession().Transfers[0].Saved)
}

func TestOffersPastLimitFailAndOnlyOldestFinishedArePruned(t *testing.T) {
	f := newFixture(t)
	const offerCount = wire.MaxUnfinishedTransferCount + registry.MaxFinishedTransferCount + 10
	var offers []*wire.TransferChange
	for index := range uint64(offerCount) {
		offers = append(offers, registrytest.NewOffer(index+1))
	}
	f.requireApplied(field, registrytest.NewChanges(offers...))

	transfers := f.getSession().Transfers
	require.Len(t, transfers, offerCount-10)
	lastActive, firstFailed := transfers[wire.MaxUnfinishedTransferCount-1], transfers[wire.MaxUnfinishedTransferCount]
	require.Equal(t, active, lastActive.State)
	require.Contains(t, firstFailed.Failure, "limit of 2048")
	require.Equal(t, lastActive.Id+11, firstFailed.Id)
}

func TestLargeUnknownFieldsAreNotStored(t *testing.T) {
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 100<<10))
	f := newFixture(t)
	largest := registrytest.NewOffer(1)
	largest.Offer.Name, largest.Offer.Size = strings.Repeat("n", wire.MaxFileNameSize), wire.MaxFileSize
	f.requireApplied(field, registrytest.NewChanges(largest))

	offer, save := registrytest.NewOffer(2), registrytest.NewSave(1, 0, 1)
	require.NoError(t, offer.Offer.UnmarshalVT(unknownField))
	require.NoError(t, save.Saved[0].UnmarshalVT(unknownField))
	results := []wire.Result{
		f.submitRequest(field, registrytest.NewChanges(offer)),
		f.submitRequest(expert, registrytest.NewChanges(save)),
	}
	require.Less(t, len(f.takeSnapshot()), len(unknownField))
	require.Equal(t, []wire.Result{wire.Result_INVALID, wire.Result_INVALID}, results)
}
