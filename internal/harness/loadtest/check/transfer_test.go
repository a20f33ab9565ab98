package check_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

const (
	active    = wire.TransferState_TRANSFER_ACTIVE
	completed = wire.TransferState_TRANSFER_COMPLETED
	failed    = wire.TransferState_TRANSFER_FAILED
)

func newTransferUpdate(version uint64, state wire.TransferState, savedCount uint32) *wire.Update {
	return &wire.Update{Transfers: []*wire.Transfer{{
		Id: uint64(historytest.Transfer), Version: version, State: state, Saved: []*wire.ChunkRange{{End: savedCount}},
	}}}
}

func commitChunks(b *builder, at float64, state wire.TransferState, savedCount uint32) {
	b.AddReceived(at, field, &wire.ServerMessage{Update: newTransferUpdate(uint64(at), state, savedCount)})
}

func addDurableChunks(b *builder, at float64, instance int, kind history.StoreOperationKind, chunkCount uint32) {
	b.AddStoreOperation(at, instance, history.StoreOperation{Kind: kind, Durable: [][2]uint32{{0, chunkCount}}})
}

// saveHalf offers 4 chunks and saves 2 by 13 s.
func saveHalf(b *builder) {
	b.AddOffer(10, 4)
	addDurableChunks(b, 11, expert, history.FileSynced, 2)
	commitChunks(b, 12, active, 2)
	b.AddProgress(13, field, history.Progress{SavedBytes: 2 * wire.ChunkSize})
}

// completeTransfer publishes the file at 15 s and reports it completed at 17 s.
func completeTransfer(b *builder, receivedDigest string) {
	saveHalf(b)
	addDurableChunks(b, 14, expert, history.FileSynced, 4)
	b.AddStoreOperation(15, expert, history.StoreOperation{Kind: history.FilePublished})
	commitChunks(b, 16, completed, 0)
	for _, instance := range []int{field, expert} {
		b.AddProgress(17, instance, history.Progress{State: completed, SavedBytes: 4 * wire.ChunkSize})
	}
	b.Digests = []history.Digest{
		{Transfer: historytest.Transfer, Hex: "01"}, {Transfer: historytest.Transfer, Hex: "02"},
		{Transfer: historytest.Transfer, Hex: receivedDigest, Received: true},
	}
}

// failPublishedTransfer ends the session, whose receiver was last heard at 14 s, without the receiver's confirmation.
func failPublishedTransfer(b *builder, at float64) {
	saveHalf(b)
	b.AddExchange(14, expert, &wire.Request{Epoch: 1, Operation: &wire.Request_ChangeTransfers{
		ChangeTransfers: &wire.ChangeTransfers{},
	}}, wire.Result_APPLIED, nil)
	b.AddStoreOperation(15, expert, history.StoreOperation{Kind: history.FilePublished})
	update := newTransferUpdate(uint64(at), failed, 2)
	update.Transfers[0].Failure = "the session ended" + wire.UnconfirmedFailureSuffix
	b.AddReceived(at, field, &wire.ServerMessage{Update: update})
	b.AddProgress(at, field, history.Progress{State: failed, Failure: update.Transfers[0].Failure})
}

func TestSavedRanges(t *testing.T) {
	runCases(t, 1, []historyCase{
		{"durable, committed, then reported", "", saveHalf},
		{"committed before the sync", "chunks [{2 3}] saved before", func(b *builder) {
			saveHalf(b)
			commitChunks(b, 14, active, 3)
			addDurableChunks(b, 15, expert, history.FileSynced, 3)
		}},
		{"reported before the commit", "the registry has confirmed 131072", func(b *builder) {
			saveHalf(b)
			addDurableChunks(b, 14, expert, history.FileSynced, 3)
			b.AddProgress(15, expert, history.Progress{SavedBytes: 3 * wire.ChunkSize})
			commitChunks(b, 16, active, 3)
		}},
		{"report decreases", "fell from", func(b *builder) {
			saveHalf(b)
			b.AddProgress(14, field, history.Progress{SavedBytes: wire.ChunkSize})
		}},
		{"lost in a receiver crash", "not on the disk of expert#2", func(b *builder) {
			saveHalf(b)
			addDurableChunks(b, 21, b.StartInstance(20, wire.Role_EXPERT), history.FileOpened, 1)
		}},
		{"lost through a file edit", "", func(b *builder) {
			saveHalf(b)
			b.AddEvent(15, expert, history.FilesEdited, 0)
			addDurableChunks(b, 21, b.StartInstance(20, wire.Role_EXPERT), history.FileOpened, 1)
		}},
		{"registry rolls back", "are not in version 5", func(b *builder) {
			saveHalf(b)
			b.Registry = &history.RegistryState{State: newTransferUpdate(5, active, 1)}
		}},
		{"failure releases the ranges", "", func(b *builder) {
			saveHalf(b)
			commitChunks(b, 14, failed, 0)
			b.AddProgress(15, field, history.Progress{State: failed})
		}},
	})
}

func TestTransferEnds(t *testing.T) {
	runCases(t, 2, []historyCase{
		{"equals the second source version", "", func(b *builder) { completeTransfer(b, "02") }},
		{"equals no source version", "no version of the source", func(b *builder) { completeTransfer(b, "03") }},
		{"corrupt, and completed only in the registry", "no version of the source", func(b *builder) {
			completeTransfer(b, "03")
			b.Transfers = b.Transfers[:len(b.Transfers)-2]
		}},
		{"data of an unknown transfer", "unknown transfer", func(b *builder) { sendFromField(b, history.Segments, 1, 2) }},
		{"never compared", "no digest", func(b *builder) {
			completeTransfer(b, "01")
			b.Digests = nil
		}},
		{"completed before publication", "has not published", func(b *builder) {
			saveHalf(b)
			b.AddProgress(14, field, history.Progress{State: completed, SavedBytes: 2 * wire.ChunkSize})
		}},
		{"completed and failed", "and failed or cancelled", func(b *builder) {
			completeTransfer(b, "01")
			b.AddProgress(18, field, history.Progress{State: failed})
		}},
		{"unconfirmed at a sender in contact", "and failed or cancelled", func(b *builder) {
			completeTransfer(b, "01")
			b.AddProgress(18, field, history.Progress{State: failed, Failure: wire.UnconfirmedFailureSuffix})
		}},
		{"unconfirmed at a sender that is cut off", "", func(b *builder) {
			completeTransfer(b, "01")
			b.AddProgress(27, field, history.Progress{State: failed, Failure: wire.UnconfirmedFailureSuffix})
		}},
		{"unconfirmed while the receiver is in contact", "and failed or cancelled", func(b *builder) {
			failPublishedTransfer(b, 16)
		}},
		{"unconfirmed after the receiver's silence", "", func(b *builder) { failPublishedTransfer(b, 29) }},
		{"published, and unconfirmed at the receiver", "and failed or cancelled", func(b *builder) {
			saveHalf(b)
			b.AddStoreOperation(15, expert, history.StoreOperation{Kind: history.FilePublished})
			b.AddProgress(18, expert, history.Progress{State: failed, Failure: wire.UnconfirmedFailureSuffix})
		}},
		{"active after failure", "TRANSFER_ACTIVE after TRANSFER_FAILED", func(b *builder) {
			saveHalf(b)
			b.AddProgress(12.5, field, history.Progress{State: failed})
		}},
		{"missing from the registry", "is not in the final state", func(b *builder) {
			saveHalf(b)
			b.Registry = &history.RegistryState{State: &wire.Update{}}
		}},
		{"missing at the restarted sender", "field#2 does not report", func(b *builder) {
			b.AddOffer(10, 4)
			b.AddReceived(21, b.StartInstance(20, wire.Role_FIELD), &wire.ServerMessage{Update: &wire.Update{}})
		}},
		{"unfinished in an ended session", "in an ended session", func(b *builder) {
			saveHalf(b)
			b.AddStatus(20, field, wire.Status_ENDED, 1)
		}},
		{"unfinished while a leave is unconfirmed", "", func(b *builder) {
			saveHalf(b)
			b.AddEvent(20, expert, history.Stopped, 0)
			b.AddAction(20, field, scenario.Leave, 0)
			b.AddStatus(20, field, wire.Status_ENDED, 1)
		}},
		{"unfinished although a leave could be confirmed", "in an ended session", func(b *builder) {
			saveHalf(b)
			b.AddAction(20, field, scenario.Leave, 0)
			b.AddStatus(20, field, wire.Status_ENDED, 1)
			b.AddStatus(21, expert, wire.Status_CONNECTING, 1)
		}},
		{"unfinished after a confirmed leave", "in an ended session", func(b *builder) {
			saveHalf(b)
			b.AddEvent(20, expert, history.Stopped, 0)
			b.AddAction(20, field, scenario.Leave, 0)
			b.AddStatus(20, field, wire.Status_ENDED, 1)
			b.AddReceived(21, field, &wire.ServerMessage{Update: &wire.Update{EndReason: wire.Reason_USER_LEFT}})
		}},
		{"old instance writes after a takeover", "two writers", func(b *builder) {
			saveHalf(b)
			addDurableChunks(b, 21, b.StartInstance(20, wire.Role_EXPERT), history.FileOpened, 2)
			b.AddStoreOperation(22, expert, history.StoreOperation{Kind: history.ChunkWritten})
		}},
		{"old instance's write began before the takeover", "", func(b *builder) {
			saveHalf(b)
			addDurableChunks(b, 21, b.StartInstance(20, wire.Role_EXPERT), history.FileOpened, 2)
			b.AddStoreOperation(22, expert, history.StoreOperation{Kind: history.ChunkWritten, Elapsed: 3 * time.Second})
		}},
	})
}
