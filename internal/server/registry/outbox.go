package registry

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxOutboxLength and maxOutboxSize, in encoded bytes, are the limits of a shard's unacknowledged events. The shard
	// leader enforces them before it proposes a command, since a committed event must stay until it is delivered.
	MaxOutboxLength = 1 << 15
	maxOutboxSize   = 32 << 20
	// A session is over its share of the outbox at twice sessionShareSize.
	sessionShareSize = 4 << 10
)

// outbox adds the sizes of the events, in total and for each session ID.
type outbox struct {
	*Outbox
	size         int
	sessionSizes map[string]int
	// oversizedIDs holds the sessions that have over twice sessionShareSize.
	oversizedIDs map[string]bool
	// restoredEvictedCount is the EvictedCount of the snapshot or backup that the outbox came from.
	restoredEvictedCount uint64
}

func newOutbox(stored *Outbox) *outbox {
	o := &outbox{Outbox: cmp.Or(stored, new(Outbox)), sessionSizes: map[string]int{}, oversizedIDs: map[string]bool{}}
	o.restoredEvictedCount = o.EvictedCount
	for _, event := range o.Events {
		o.addSize(event.SessionId, event.SizeVT())
	}
	return o
}

func (o *outbox) addSize(sessionID string, size int) {
	o.size += size
	if o.sessionSizes[sessionID] += size; o.sessionSizes[sessionID] == 0 {
		delete(o.sessionSizes, sessionID)
	}
	if o.sessionSizes[sessionID] > 2*sessionShareSize {
		o.oversizedIDs[sessionID] = true
	} else {
		delete(o.oversizedIDs, sessionID)
	}
}

// GetOutboxLoad returns how full an outbox with eventCount events of size encoded bytes is: 1 at either limit.
func GetOutboxLoad(eventCount, size int) float64 {
	return max(float64(eventCount)/MaxOutboxLength, float64(size)/maxOutboxSize)
}

// MeasureOutbox returns the outbox's load, and whether the session id has more than its share of it.
func (r *Registry) MeasureOutbox(id string) (load float64, isOverShare bool) {
	return GetOutboxLoad(len(r.outbox.Events), r.outbox.size), r.outbox.oversizedIDs[id]
}

// CopyOutbox returns a copy that later commands do not change. The caller must not modify its events.
// Its EvictedCount omits the evictions of a restored state, so that each rise is a new loss.
func (r *Registry) CopyOutbox() *Outbox {
	return &Outbox{
		Events:       slices.Clone(r.outbox.Events),
		LastSequence: r.outbox.LastSequence,
		EvictedCount: r.outbox.EvictedCount - r.outbox.restoredEvictedCount,
	}
}

// recordEvent completes event and appends it to the outbox.
func (m *mutation) recordEvent(event *Event) {
	outbox := m.outbox
	if outbox == nil {
		return
	}
	if m.rules.evictsEvents && !outbox.makeSpace(m.rules, m.session.Id, event.Kind) {
		return
	}
	outbox.LastSequence++
	event.Sequence, event.TimeMs = outbox.LastSequence, m.timeMs
	event.SessionId, event.Epoch, event.CallId = m.session.Id, m.grant.Epoch, m.session.CallId
	outbox.Events = append(outbox.Events, event)
	outbox.addSize(event.SessionId, event.SizeVT())
}

func (m *mutation) recordTransferEvent(kind EventKind, transfer *wire.Transfer) {
	if m.session.isSegment(transfer) {
		return
	}
	recorded := &wire.Transfer{
		Id: transfer.Id, Sender: transfer.Sender, File: transfer.File, State: transfer.State, Failure: transfer.Failure,
	}
	if !m.rules.hasNoTransferConfirmation {
		recorded.UnconfirmedSince = transfer.UnconfirmedSince
	}
	m.recordEvent(&Event{Kind: kind, SavedBytes: wire.Ranges(transfer.Saved).CountBytes(transfer.File), Transfer: recorded})
}

func (o *outbox) deleteEvents(sortedSequences []uint64) Result {
	o.Events = slices.DeleteFunc(o.Events, func(event *Event) bool {
		_, isListed := slices.BinarySearch(sortedSequences, event.Sequence)
		if isListed {
			o.addSize(event.SessionId, -event.SizeVT())
		}
		return isListed
	})
	return applied
}
