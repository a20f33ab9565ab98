package sfu

import (
	"context"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/assembly"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
)

// unobservedPauseTime covers a pause of which a dead SFU had stored nothing, until its replacement.
const unobservedPauseTime = 15 * time.Second

// redactSegment is the catalog.UploadConfig.RedactSegment of every leg.
func (r *callRecording) redactSegment(ctx context.Context, upload *catalog.Segment, content []byte) ([]byte, error) {
	c := r.call
	c.mutex.Lock()
	if r.redactor == nil {
		r.redactor = assembly.NewRedactor(c.server.storage.catalog, c.files.key)
	}
	var pendingTimeline []byte
	if r.recorder != nil {
		pendingTimeline = r.recorder.BuildPendingTimeline(r.getUnixTime(), r.describeCallLocked())
	}
	redactor := r.redactor
	c.mutex.Unlock()
	return redactor.RedactSegment(ctx, upload, content, pendingTimeline)
}

// backdatePauseLocked lets a pause that this SFU finds at its takeover begin unobservedPauseTime before that.
func (r *callRecording) backdatePauseLocked(unixNow time.Duration, spans []recorder.Span) {
	isWatching := func(l *leg) bool {
		return l.participant.Role.ReceivesVideo() && l.state.IsConnected && !l.state.IsVideoPaused
	}
	switch {
	case r.takeoverAt == 0:
	case unixNow-r.takeoverAt > handoverTimeout || slices.ContainsFunc(r.call.legs, isWatching):
		r.takeoverAt = 0
	case slices.Contains(spans, recorder.ExpertsPause):
		r.recorder.InheritPause(r.takeoverAt - unobservedPauseTime)
		r.takeoverAt = 0
	}
}
