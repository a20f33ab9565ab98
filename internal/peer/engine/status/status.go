// Package status decides when a changed status reaches the application and the server.
package status

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// A new status is published at once. Its other fields can change with every frame, so they are limited.
const (
	reasonInterval = 400 * time.Millisecond
	detailInterval = time.Second
)

// Status is what a user should be shown.
type Status struct {
	Status wire.Status
	Reason wire.Reason
	// Path is the kind of path that carries the session, or NO_PATH_KIND.
	Path wire.PathKind
	// Uplink is the local interface of the best route, if it is known.
	Uplink string
	// FrameAge is the greatest possible age of the picture while Reason is VIDEO_LATE; 0 if no bound is known.
	FrameAge time.Duration
	// AudioReason is AUDIO_DROPPED, AUDIO_LATE, AUDIO_STALLED or NO_REASON, whatever the status.
	AudioReason wire.Reason
	// AudioDelay is the delay of the other peer's speech while it is late; otherwise 0.
	AudioDelay time.Duration
	// CaptureUnverified is true if the field peer's camera may hang or replay old pictures unnoticed.
	CaptureUnverified bool
	// Thumbnail is true while the expert's newest picture is a thumbnail.
	Thumbnail bool
	// InBackground is true if the picture is missing, and the field peer's application has said that it is in the background.
	InBackground bool
	// UsesSFU is true while an SFU carries the call, which is not encrypted end to end.
	UsesSFU bool
	// IsRecorded is true while the call is recorded. RecordingBacklogSize is the number of bytes that
	// this device has yet to upload for the recording. Package call sets both.
	IsRecorded           bool
	RecordingBacklogSize int64
	// IsRecordingBacklogMetered is true while those bytes wait for an uplink that is not metered.
	IsRecordingBacklogMetered bool
	// Detail names the cause, if one is known: what failed on each route, or the server's explanation.
	Detail string
}

// IsPictureMissing reports whether s is what a stopped camera or a suspended field peer causes.
func (s Status) IsPictureMissing() bool {
	switch s.Reason {
	case wire.Reason_CAPTURE_STALLED, wire.Reason_CAPTURE_FROZEN, wire.Reason_VIDEO_STALLED,
		wire.Reason_HEARTBEAT_STALLED, wire.Reason_PUBLISHER_STALLED, wire.Reason_CONNECTION_CLOSED:
		return s.Status == wire.Status_RECOVERING || s.Status == wire.Status_DEGRADED
	default:
		return false
	}
}

// Publisher remembers what has been published. The zero value is ready to use.
type Publisher struct {
	published Status
	// publishedAt is the time of the newest change, and reasonAt of the newest status or reason.
	publishedAt, reasonAt time.Duration
	reported              *wire.Report
	wasFrozen             bool
}

// IsDue reports whether a Status with this status and these reasons should be built and passed to Publish.
func (p *Publisher) IsDue(now time.Duration, status wire.Status, reason, audioReason wire.Reason) bool {
	isReasonDue := p.hasOtherReasons(reason, audioReason) && now-p.reasonAt >= reasonInterval
	return status != p.published.Status || isReasonDue || now-p.publishedAt >= detailInterval
}

// OmitsSFU reports whether the user has yet to be told that the call usesSFU, which must not wait.
func (p *Publisher) OmitsSFU(usesSFU bool) bool { return usesSFU && !p.published.UsesSFU }

// Expire makes the next Status due at once.
func (p *Publisher) Expire() { p.publishedAt = 0 }

// IsInOutage reports whether the published status is RECOVERING or DEGRADED.
func (p *Publisher) IsInOutage() bool {
	return p.published.Status == wire.Status_RECOVERING || p.published.Status == wire.Status_DEGRADED
}

// RepeatReport makes the next TakeReport return a report.
func (p *Publisher) RepeatReport() { p.reported = nil }

func (p *Publisher) hasOtherReasons(reason, audioReason wire.Reason) bool {
	return reason != p.published.Reason || audioReason != p.published.AudioReason
}

// Publish reports whether current differs from the last status.
func (p *Publisher) Publish(now time.Duration, current Status) bool {
	if current == p.published {
		return false
	}
	if current.Status != p.published.Status || p.hasOtherReasons(current.Reason, current.AudioReason) {
		p.reasonAt = now
	}
	p.published, p.publishedAt = current, now
	return true
}

// TakeReport returns the report for the server, or nil if neither it nor isFrozen has changed.
func (p *Publisher) TakeReport(epoch wire.Epoch, isFrozen bool) *wire.Report {
	isSameStatus := p.reported.GetStatus() == p.published.Status && p.reported.GetReason() == p.published.Reason &&
		p.reported.GetIsCaptureUnverified() == p.published.CaptureUnverified
	if isSameStatus && p.reported.GetEpoch() == uint64(epoch) && isFrozen == p.wasFrozen {
		return nil
	}
	p.wasFrozen = isFrozen
	p.reported = &wire.Report{
		Epoch: uint64(epoch), Status: p.published.Status, Reason: p.published.Reason,
		IsCaptureUnverified: p.published.CaptureUnverified,
	}
	return p.reported
}
