package registry

import (
	"cmp"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// MaxOutboxLength and maxOutboxSize, in encoded bytes, limit the unacknowledged events of a shard.
	MaxOutboxLength = 1 << 15
	maxOutboxSize   = 32 << 20
	// A full outbox evicts the events of a session that has over twice sessionShareSize before any others. Formats 2 and 3
	// refuse its transfer and freeze events above that size, and its status events above twice that, in a half full outbox.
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

// trimLargestSession evicts the oldest sixteenth of the largest oversized session's events, its status events last.
func (o *outbox) trimLargestSession() {
	id := slices.MaxFunc(slices.Collect(maps.Keys(o.oversizedIDs)), func(a, b string) int {
		return cmp.Or(cmp.Compare(o.sessionSizes[a], o.sessionSizes[b]), cmp.Compare(a, b))
	})
	targetSize := o.sessionSizes[id] * 15 / 16
	for _, evictsStatus := range []bool{false, true} {
		o.Events = slices.DeleteFunc(o.Events, func(event *Event) bool {
			isStatus := event.Transfer == nil && event.Freeze == nil
			isEvicted := event.SessionId == id && isStatus == evictsStatus && o.sessionSizes[id] > targetSize
			if isEvicted {
				o.addSize(id, -event.SizeVT())
				o.EvictedCount++
			}
			return isEvicted
		})
	}
}

// exceedsShare reports whether a session's next event is dropped, so that it cannot evict those of others.
func (o *outbox) exceedsShare(sessionID string, kind EventKind) bool {
	if kind == EventKind_SESSION_ENDED || len(o.Events) < MaxOutboxLength/2 && o.size < maxOutboxSize/2 {
		return false
	}
	size := o.sessionSizes[sessionID]
	isStatus := kind == EventKind_SESSION_DEGRADED || kind == EventKind_SESSION_RECOVERED
	return size >= 2*sessionShareSize || size >= sessionShareSize && !isStatus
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

// recordEvent completes event and appends it to the outbox. A full outbox evicts its oldest event.
func (m *mutation) recordEvent(event *Event) {
	outbox := m.outbox
	if outbox == nil {
		return
	}
	if m.format > format1 && m.format < format4 && outbox.exceedsShare(m.session.Id, event.Kind) {
		outbox.EvictedCount++
		return
	}
	for len(outbox.Events) == MaxOutboxLength || outbox.size >= maxOutboxSize {
		if m.format >= format4 && len(outbox.oversizedIDs) > 0 {
			outbox.trimLargestSession()
			continue
		}
		outbox.addSize(outbox.Events[0].SessionId, -outbox.Events[0].SizeVT())
		outbox.Events = outbox.Events[1:]
		outbox.EvictedCount++
	}
	outbox.LastSequence++
	event.Sequence, event.TimeMs = outbox.LastSequence, m.timeMs
	event.SessionId, event.Epoch = m.session.Id, m.grant.Epoch
	outbox.Events = append(outbox.Events, event)
	outbox.addSize(event.SessionId, event.SizeVT())
}

func (m *mutation) recordTransferEvent(kind EventKind, transfer *wire.Transfer) {
	recorded := &wire.Transfer{
		Id: transfer.Id, Sender: transfer.Sender, File: transfer.File, State: transfer.State, Failure: transfer.Failure,
	}
	if m.format >= format3 {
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
