package assembly

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// maxChatSize bounds the chat of a manifest, in bytes. chatOverhead is what a message counts for besides its text.
const (
	maxChatSize  = 16 << 20
	chatOverhead = 128
)

// eventLog holds what the segments say besides the media.
type eventLog struct {
	// periods is from the call's record with version. They may touch, so they are not merged.
	version      uint64
	periods      spanSet
	participants map[string]recording.Participant
	// pauses and mutes are keyed by participant. The pause of all experts has the key "".
	pauses, mutes map[string]spanSet
	pauseGaps     pauseGaps
	labels        map[trackKey]string
	chat          []catalog.ChatMessage
	chatSize      int
	isChatKnown   map[[2]string]bool
	// latestAt is the latest time of anything in the recording.
	latestAt time.Duration
}

func newEventLog() *eventLog {
	return &eventLog{
		participants: map[string]recording.Participant{}, pauses: map[string]spanSet{}, mutes: map[string]spanSet{},
		labels: map[trackKey]string{}, chat: []catalog.ChatMessage{}, isChatKnown: map[[2]string]bool{},
	}
}

// parseEvent returns the zero value unless record is a valid event.
func parseEvent(record recording.Record) (event recording.Event) {
	if record.Kind != recording.KindEvent || json.Unmarshal(record.Payload, &event) != nil {
		return recording.Event{}
	}
	return event
}

func (l *eventLog) addEvent(instant time.Duration, participantID string, event recording.Event) {
	switch {
	case event.Call != nil:
		l.addCall(event.Call)
	case event.Track != nil:
		l.labels[trackKey{event.Track.ID, participantID}] = event.Track.Label
	case event.Chat != nil:
		key := [2]string{participantID, event.Chat.ID}
		if l.isChatKnown[key] {
			return
		}
		if l.chatSize += len(event.Chat.Text) + chatOverhead; l.chatSize <= maxChatSize {
			l.chat = append(l.chat, catalog.ChatMessage{At: convertTime(instant), Sender: participantID, Text: event.Chat.Text})
			l.isChatKnown[key], l.latestAt = event.Chat.ID != "", max(l.latestAt, instant)
		}
	}
}

// addCall keeps the participants whom the registry has since deleted.
func (l *eventLog) addCall(call *recording.CallEvent) {
	for _, participant := range call.Participants {
		known := l.participants[participant.ID]
		participant.JoinedAtMs, participant.LeftAtMs = cmp.Or(known.JoinedAtMs, participant.JoinedAtMs), cmp.Or(known.LeftAtMs, participant.LeftAtMs)
		l.participants[participant.ID] = participant
	}
	if call.Version >= l.version {
		l.version, l.periods = call.Version, nil
		for _, period := range call.Periods {
			l.periods = append(l.periods, convertSpan(period.StartedAtMs, period.StoppedAtMs))
		}
	}
}

func (l *eventLog) addSpan(segment *catalog.Segment, record sourcedRecord, added span) {
	if segment.IsUploaded() {
		bounds := l.getUploadBounds(segment)
		added = span{max(added.start, bounds.start), min(added.end, bounds.end)}
	} else {
		l.latestAt = max(l.latestAt, added.end)
		l.pauseGaps.addPart(record.Flags, added)
	}
	sets := l.pauses
	if record.Kind == recording.KindMute {
		sets = l.mutes
	}
	sets[record.source.ParticipantID] = sets[record.source.ParticipantID].addSpan(added)
}

// joinPauses follows the last live segment or timeline.
func (l *eventLog) joinPauses() { l.pauses[""] = l.pauseGaps.fillGaps(l.pauses[""]) }

// getUploadBounds returns when the sender of segment was in the call, and can have captured it.
func (l *eventLog) getUploadBounds(segment *catalog.Segment) span {
	sender := l.participants[segment.SenderID]
	if sender.Role != fieldRole {
		return span{0, -1}
	}
	present := convertSpan(sender.JoinedAtMs, sender.LeftAtMs)
	return span{present.start, min(present.end, time.Duration(segment.StoredAt.UnixNano())+recording.ClockTolerance)}
}

// allowsUpload applies what an offline device has not known: a stop, its removal, and the pause of the experts.
// The device has applied its own pause and mute, whose times at an SFU are late.
func (l *eventLog) allowsUpload(segment *catalog.Segment, kind recording.Kind, instant time.Duration) bool {
	return l.getUploadBounds(segment).contains(instant) && l.continuesRecording(kind, span{instant, instant})
}

// continuesRecording reports whether the records of kind are recorded throughout checked.
func (l *eventLog) continuesRecording(kind recording.Kind, checked span) bool {
	return l.periods.covers(checked) && (kind != recording.KindFrame || !l.pauses[""].overlaps(checked))
}

// listParticipants returns those who have joined, in that order.
func (l *eventLog) listParticipants() []recording.Participant {
	listed := slices.SortedFunc(maps.Values(l.participants), func(a, b recording.Participant) int {
		return cmp.Or(cmp.Compare(a.JoinedAtMs, b.JoinedAtMs), cmp.Compare(a.ID, b.ID))
	})
	return slices.DeleteFunc(listed, func(participant recording.Participant) bool { return participant.JoinedAtMs == 0 })
}

// measurePresence returns the part of the periods from the first join of a selected participant to the last leave.
// While one of them has not left, it ends with the latest record.
func (l *eventLog) measurePresence(isSelected func(recording.Participant) bool) span {
	presence := span{never, 0}
	for _, participant := range l.listParticipants() {
		if present := convertSpan(participant.JoinedAtMs, participant.LeftAtMs); isSelected(participant) {
			if present.end == never {
				present.end = l.latestAt
			}
			presence = span{min(presence.start, present.start), max(presence.end, present.end)}
		}
	}
	if len(l.periods) == 0 {
		return span{never, 0}
	}
	return span{max(presence.start, l.periods[0].start), min(presence.end, l.periods[len(l.periods)-1].end)}
}

// listPauses returns the pauses that stop track.
func (l *eventLog) listPauses(track trackKey) (pauses spanSet) {
	for id, set := range l.pauses {
		if id == "" || l.participants[id].Role == fieldRole || track.id != wire.CameraTrack && id == track.publisher {
			for _, pause := range set {
				pauses = pauses.addSpan(pause)
			}
		}
	}
	return pauses
}
