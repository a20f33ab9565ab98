package registry_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// offerFiles offers the IDs from 1 to count, with events.
func (f fixture) offerFiles(count uint64, metadataSize int, formatVersion uint32) {
	for first := uint64(1); first <= count; first += 500 {
		var changes []*wire.TransferChange
		for id := first; id < first+500; id++ {
			changes = append(changes, registrytest.NewOffer(id))
			changes[id-first].Offer.Metadata = make([]byte, metadataSize)
		}
		command := f.buildCommand(field, 1, registrytest.NewChanges(changes...))
		command.RecordEvents, command.FormatVersion = true, formatVersion
		require.Equal(f.t, wire.Result_APPLIED, f.applyCommand(command).Code)
	}
}

func TestFormat4OffersOfOneSessionEvictNoOtherEventAndStayWithinOneMessage(t *testing.T) {
	for _, metadataSize := range []int{0, 1024} {
		f := newFixture(t)
		f.Apply((&registry.Command{SessionId: "other", Create: true}).Encode())
		f.Apply((&registry.Command{SessionId: "other", SetDegraded: new(true), RecordEvents: true}).Encode())
		f.offerFiles(2*registry.MaxOutboxLength, metadataSize, 4)
		require.NoError(t, f.Restore(f.takeSnapshot()))
		f.Apply((&registry.Command{SessionId: "other", SetDegraded: new(false), RecordEvents: true, FormatVersion: 4}).Encode())
		require.Less(t, f.getSession().BuildUpdate(0).SizeVT(), wire.MaxServerMessageSize/2)
		f.applyCommand(&registry.Command{End: wire.Reason_OPERATOR_ENDED, RecordEvents: true, FormatVersion: 4})

		outbox := f.CopyOutbox()
		events := outbox.Events
		require.Equal(t, registry.EventKind_SESSION_DEGRADED, events[0].Kind)
		require.True(t, slices.ContainsFunc(events, func(event *registry.Event) bool {
			return event.SessionId == "other" && event.Kind == registry.EventKind_SESSION_RECOVERED
		}))
		require.LessOrEqual(t, len(events), registry.MaxOutboxLength)
		require.Equal(t, registry.EventKind_SESSION_ENDED, events[len(events)-1].Kind)
		require.Positive(t, outbox.EvictedCount)
	}
}

func TestOfferBeyondTheSendersMetadataLimitFails(t *testing.T) {
	f := newFixture(t)
	f.offerFiles(2000, 1024, registry.FormatVersion)
	transfers := f.getSession().Transfers
	require.Empty(t, transfers[1900].Failure)
	require.Contains(t, transfers[1999].Failure, "bytes of names and metadata")
}

func TestNoFormat4EventIsDroppedBeforeTheOutboxIsFull(t *testing.T) {
	f := newFixture(t)
	// Each offer beyond the sender's limit gives two events.
	f.offerFiles(15_000, 0, 4)
	outbox := f.CopyOutbox()
	require.Zero(t, outbox.EvictedCount)
	require.Greater(t, len(outbox.Events), registry.MaxOutboxLength*3/4)
}
