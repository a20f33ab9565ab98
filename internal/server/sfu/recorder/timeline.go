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

// InheritPause takes the Unix time start of an ExpertsPause that has begun before this SFU got the call. The next SetSpans has it.
func (r *Recorder) InheritPause(start time.Duration) {
	r.inheritedPauseStart = start
	r.beginSpan(start, ExpertsPause)
}

// MarkClosing precedes the SetSpans in which the spans end only because the SFU stops.
func (r *Recorder) MarkClosing() { r.isClosing = true }

// getPauseFlags describes the current part of ExpertsPause.
func (r *Recorder) getPauseFlags(isUnfinished bool) (flags recording.Flags) {
	if r.spans[ExpertsPause] == r.inheritedPauseStart {
		flags = recording.FlagInherited
	}
	if isUnfinished {
		flags |= recording.FlagUnfinished
	}
	return flags
}

func (r *Recorder) beginSpan(start time.Duration, span Span) {
	if r.spans == nil {
		r.spans = map[Span]time.Duration{}
	}
	r.spans[span] = start
}

// BuildPendingTimeline returns the part of the timeline that is not durable, up to now. call is the newest version.
func (r *Recorder) BuildPendingTimeline(now time.Duration, call *recording.CallEvent) []byte {
	timeline := appendSourcedRecord(nil, recording.Source{}, buildEventRecord(now, recording.Event{Call: call}))
	if start, isPaused := r.spans[ExpertsPause]; isPaused {
		record := recording.BuildSpan(recording.KindPause, start, now)
		record.Flags = r.getPauseFlags(false)
		timeline = recording.AppendRecord(timeline, record)
	}
	for _, segment := range append(slices.Clip(r.closed), r.open) {
		timeline = append(timeline, segment.Timeline...)
	}
	return timeline
}
