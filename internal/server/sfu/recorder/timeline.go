package recorder

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
)

// ExpertsPause is the pause of all experts.
var ExpertsPause = Span{Kind: recording.KindPause}

func appendSourcedRecord(timeline []byte, source recording.Source, record recording.Record) []byte {
	return recording.AppendRecord(recording.AppendRecord(timeline, source.BuildRecord()), record)
}

// BeginSpan takes the Unix time start of a span that the next SetSpans has for the first time.
func (r *Recorder) BeginSpan(start time.Duration, span Span) {
	if r.spans == nil {
		r.spans = map[Span]time.Duration{}
	}
	r.spans[span] = start
}

// BuildPendingTimeline returns the part of the timeline that is not durable, up to now. call is the newest version.
func (r *Recorder) BuildPendingTimeline(now time.Duration, call *recording.CallEvent) []byte {
	timeline := appendSourcedRecord(nil, recording.Source{}, buildEventRecord(now, recording.Event{Call: call}))
	if start, isPaused := r.spans[ExpertsPause]; isPaused {
		timeline = recording.AppendRecord(timeline, recording.BuildSpan(recording.KindPause, start, now))
	}
	for _, segment := range append(slices.Clip(r.closed), r.open) {
		timeline = append(timeline, segment.Timeline...)
	}
	return timeline
}
