package video

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/wire"
)

// reportTimeout is how long a heartbeat's content holds: the promised 2 s less a margin for late timers.
const reportTimeout = 1950 * time.Millisecond

// faultsByPriority lists causes before their effects. A late picture is measured, and precedes
// the sender's estimate of a low rate, which a rise of the delay causes on a link of any capacity.
var faultsByPriority = []wire.Reason{
	wire.Reason_PEER_ABSENT, wire.Reason_PUBLISHER_STALLED,
	wire.Reason_CAPTURE_STALLED, wire.Reason_CAPTURE_FROZEN, wire.Reason_DECODER_STALLED,
	wire.Reason_PLAYER_STALLED, wire.Reason_VIEWERS_STALLED,
	wire.Reason_VIDEO_LATE, wire.Reason_LOW_BANDWIDTH,
}

// Remote is what the other peer's heartbeats say about its end of the video.
type Remote struct {
	reportedAt              time.Duration
	fault                   wire.Reason
	frameInterval, frameAge time.Duration
	uplink                  string
	isCaptureUnverified     bool
	isInBackground          bool
	showsThumbnail          bool
	cameraDetail            detailChannel
}

// NewRemote returns a Remote that assumes frameRate until a heartbeat arrives.
func NewRemote(frameRate int) Remote {
	return Remote{frameInterval: newIntervalMeter(frameRate).interval}
}

// HandleHeartbeat records heartbeat, and returns false unless it reports a fresh frame.
func (r *Remote) HandleHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) (health.FrameEvidence, bool) {
	r.cameraDetail.handleHeartbeat(now, heartbeat, r.fault)
	r.isCaptureUnverified, r.showsThumbnail = heartbeat.IsCaptureUnverified, heartbeat.ShowsThumbnail
	r.isInBackground = heartbeat.IsInBackground
	r.reportedAt, r.fault, r.uplink = now, heartbeat.VideoFault, heartbeat.Uplink
	r.frameAge = time.Duration(heartbeat.FrameAgeMs) * time.Millisecond
	if heartbeat.FrameIntervalMs != 0 {
		r.frameInterval = time.Duration(heartbeat.FrameIntervalMs) * time.Millisecond
	}
	// The capture time is on this peer's own clock, so no delay of the heartbeat can make the frame seem newer.
	return health.FrameEvidence{
		Path: wire.PathID(heartbeat.FreshPath), Sustained: heartbeat.VideoSustained,
		At: min(time.Duration(heartbeat.FreshCapturedAtMs)*time.Millisecond, now), Timeout: reportTimeout,
	}, heartbeat.FreshPath != 0
}

// GetFrameAge returns the age of the expert's late frames, or 0.
func (r *Remote) GetFrameAge() time.Duration { return r.frameAge }

// GetFrameInterval returns the time between the frames that the field peer produces.
func (r *Remote) GetFrameInterval() time.Duration { return r.frameInterval }

// GetUplink returns the interface from which the field peer sends, or "" if it is unknown.
func (r *Remote) GetUplink() string { return r.uplink }

// IsCaptureUnverified returns the field peer's Source.IsUnverified.
func (r *Remote) IsCaptureUnverified() bool { return r.isCaptureUnverified }

// IsInBackground returns the field peer's newest Source.IsInBackground, however old that is.
func (r *Remote) IsInBackground() bool { return r.isInBackground }

// ShowsThumbnail returns the expert's Sink.ShowsThumbnail.
func (r *Remote) ShowsThumbnail() bool { return r.showsThumbnail }

// GetCameraDetail returns the field peer's explanation of missing or late pictures, or "".
func (r *Remote) GetCameraDetail(now time.Duration) string { return r.cameraDetail.getText(now) }

// ExplainVideo returns the most basic of localFault and the other peer's fault, or NO_REASON.
func (r *Remote) ExplainVideo(now time.Duration, localFault wire.Reason) wire.Reason {
	for _, fault := range faultsByPriority {
		if fault == localFault || fault == r.fault && now-r.reportedAt < reportTimeout {
			return fault
		}
	}
	return wire.Reason_NO_REASON
}
