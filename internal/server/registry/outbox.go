package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// MaxOutboxLength is the number of unacknowledged events that a shard keeps. An
// event has under 1 KiB, so a full outbox is a small part of the largest snapshot.
const MaxOutboxLength = 1 << 15

// CopyOutbox returns a copy that later commands do not change. The caller must not modify its events.
func (r *Registry) CopyOutbox() *Outbox {
	return &Outbox{Events: slices.Clone(r.outbox.Events), LastSequence: r.outbox.LastSequence, EvictedCount: r.outbox.EvictedCount}
}

// recordEvent completes event and appends it to the outbox. A full outbox evicts its oldest event.
func (m *mutation) recordEvent(event *Event) {
	outbox := m.outbox
	if outbox == nil {
		return
	}
	if len(outbox.Events) == MaxOutboxLength {
		outbox.Events = outbox.Events[1:]
		outbox.EvictedCount++
	}
	outbox.LastSequence++
	event.Sequence, event.TimeMs, event.SessionId, event.Epoch = outbox.LastSequence, m.timeMs, m.session.Id, m.grant.Epoch
	outbox.Events = append(outbox.Events, event)
}

func (m *mutation) recordTransferOutcome(transfer *wire.Transfer) {
	m.recordEvent(&Event{
		Kind: EventKind_TRANSFER_FINISHED, SavedBytes: wire.Ranges(transfer.Saved).CountBytes(transfer.File),
		Transfer: &wire.Transfer{Id: transfer.Id, Sender: transfer.Sender, File: transfer.File, State: transfer.State, Failure: transfer.Failure},
	})
}

func (o *Outbox) deleteEvents(sortedSequences []uint64) Result {
	o.Events = slices.DeleteFunc(o.Events, func(event *Event) bool {
		_, isListed := slices.BinarySearch(sortedSequences, event.Sequence)
		return isListed
	})
	return applied
}
