package registry

import (
	"cmp"
	"maps"
	"slices"
)

// makeSpace evicts events from a full outbox, as formats 1 to 4 do. It returns false if the next event is dropped instead.
func (o *outbox) makeSpace(rules *formatRules, sessionID string, kind EventKind) bool {
	if rules.dropsEventsOverShare && o.exceedsShare(sessionID, kind) {
		o.EvictedCount++
		return false
	}
	for len(o.Events) >= MaxOutboxLength || o.size >= maxOutboxSize {
		if !rules.evictsOldestEvent && len(o.oversizedIDs) > 0 {
			o.trimLargestSession()
			continue
		}
		o.addSize(o.Events[0].SessionId, -o.Events[0].SizeVT())
		o.Events = o.Events[1:]
		o.EvictedCount++
	}
	return true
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

// exceedsShare reports whether, in formats 2 and 3, a session's next event is dropped, so that it cannot evict those of others.
func (o *outbox) exceedsShare(sessionID string, kind EventKind) bool {
	if kind == EventKind_SESSION_ENDED || len(o.Events) < MaxOutboxLength/2 && o.size < maxOutboxSize/2 {
		return false
	}
	size := o.sessionSizes[sessionID]
	isStatus := kind == EventKind_SESSION_DEGRADED || kind == EventKind_SESSION_RECOVERED
	return size >= 2*sessionShareSize || size >= sessionShareSize && !isStatus
}
