// Package recorder turns what an SFU receives into the segments of a recording, and tracks which capture
// intervals are durable. It has no I/O, goroutines or clock. Each parameter now is a Unix time.
package recorder

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
)

const (
	// SegmentDuration is what the crash of an SFU loses while the storage keeps up.
	SegmentDuration = 2 * time.Second
	// maxOpenSize closes a segment early, so that one more frame cannot exceed recording.MaxSegmentSize.
	maxOpenSize = 4 << 20
	// From maxVideoBacklog bytes that are not durable, no video is added, and from maxTotalBacklog nothing. The first is 80 s of 1.5 Mbit/s.
	maxVideoBacklog = 16 << 20
	maxTotalBacklog = 24 << 20
)

// Segment is complete, and waits for the storage.
type Segment struct {
	// Number counts the segments of one Recorder from 0.
	Number  int
	Content []byte
	// Timeline is a segment with what an SFU needs of Content to redact uploads: the versions of the call, the
	// experts' pauses, and one record without a payload for each clock. It may be empty, except in the first segment.
	Timeline []byte
	// intervals holds what is durable with it.
	intervals []ownedInterval
	// firstFrameAt is the earliest capture time of each device's video in it.
	firstFrameAt map[*device]time.Duration
}

// Recorder serves one assignment of one call. The zero value is usable.
type Recorder struct {
	// open has been filled since openedAt. source is its newest one.
	open     Segment
	openedAt time.Duration
	source   recording.Source
	// closed is in the order of the numbers. backlog is the size of its content and of open's.
	closed  []Segment
	backlog int

	// devices holds the newest instance of each participant.
	devices map[string]*device
	// spans holds the start of each pause and mute that continues.
	spans map[Span]time.Duration
	// inheritedPauseStart is set by InheritPause, and isClosing by MarkClosing.
	inheritedPauseStart time.Duration
	isClosing           bool
}

// Span names a pause or mute. A pause without a ParticipantID is that of all experts.
type Span struct {
	Kind          recording.Kind
	ParticipantID string
}

// addRecord returns false if the backlog has reached maxBacklog.
func (r *Recorder) addRecord(now time.Duration, source recording.Source, record recording.Record, maxBacklog int) bool {
	if r.backlog >= maxBacklog {
		return false
	}
	if len(r.open.Content) >= maxOpenSize {
		r.closeSegment()
	}
	previousSize := len(r.open.Content)
	if previousSize == 0 {
		r.openedAt, r.open.firstFrameAt = now, map[*device]time.Duration{}
	}
	if previousSize == 0 || source != r.source {
		r.open.Content, r.source = recording.AppendRecord(r.open.Content, source.BuildRecord()), source
	}
	r.open.Content = recording.AppendRecord(r.open.Content, record)
	r.backlog += len(r.open.Content) - previousSize
	if r.open.Number == 0 && previousSize == 0 {
		r.open.Timeline = []byte(recording.Magic)
	}
	return true
}

func (r *Recorder) closeSegment() {
	r.closed, r.open = append(r.closed, r.open), Segment{Number: r.open.Number + 1}
}

// AddEvent returns false if the backlog is full. participantID may be "".
func (r *Recorder) AddEvent(now time.Duration, participantID string, event recording.Event) bool {
	source, record := recording.Source{ParticipantID: participantID}, buildEventRecord(now, event)
	isAdded := r.addRecord(now, source, record, maxTotalBacklog)
	if isAdded && event.Call != nil {
		r.open.Timeline = appendSourcedRecord(r.open.Timeline, source, record)
	}
	return isAdded
}

func buildEventRecord(now time.Duration, event recording.Event) recording.Record {
	encoded, _ := json.Marshal(event) // Strings and integers have no failure case.
	return recording.Record{Kind: recording.KindEvent, Time: now, Payload: encoded}
}

// SetSpans takes the pauses and mutes that hold at now. It runs several times in each SegmentDuration.
func (r *Recorder) SetSpans(now time.Duration, current []Span) {
	for span, start := range r.spans {
		continues := slices.Contains(current, span)
		isDue := !continues || now-start >= SegmentDuration
		if !isDue {
			continue
		}
		source, record := recording.Source{ParticipantID: span.ParticipantID}, recording.BuildSpan(span.Kind, start, now)
		if span == ExpertsPause {
			record.Flags = r.getPauseFlags(continues || r.isClosing)
		}
		if !r.addRecord(now, source, record, maxTotalBacklog) {
			continue
		} else if span == ExpertsPause {
			r.open.Timeline = appendSourcedRecord(r.open.Timeline, source, record)
		}
		delete(r.spans, span)
	}
	for _, span := range current {
		if _, isKnown := r.spans[span]; !isKnown {
			r.beginSpan(now, span)
		}
		for id, d := range r.devices {
			if span == ExpertsPause || span == (Span{recording.KindPause, id}) {
				d.pausedAt = now
			}
		}
	}
}

// PeekSegment returns the oldest segment that is not durable, or nil. With isFinal, it does not wait for SegmentDuration.
func (r *Recorder) PeekSegment(now time.Duration, isFinal bool) *Segment {
	// A slow storage gets fewer and larger segments.
	if len(r.closed) == 0 && len(r.open.Content) > 0 && (isFinal || (now-r.openedAt).Abs() >= SegmentDuration) {
		r.closeSegment()
	}
	if len(r.closed) == 0 {
		return nil
	}
	return new(r.closed[0])
}

// MarkStored follows the storage's acknowledgement of the result of PeekSegment.
func (r *Recorder) MarkStored() {
	for _, interval := range r.closed[0].intervals {
		interval.owner.addStored(interval.StoredInterval)
	}
	r.backlog -= len(r.closed[0].Content)
	r.closed = slices.Delete(r.closed, 0, 1)
}

// GetBacklog returns the number of bytes that are not durable.
func (r *Recorder) GetBacklog() int { return r.backlog }
