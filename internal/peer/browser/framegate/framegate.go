// Package framegate adapts the engine to a browser's video pipeline, which shows
// a script each frame only after encoding and only after reassembly.
package framegate

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// keyframeTimeout is how long the encoder has to answer a keyframe request
	// before it is repeated. Chromium takes up to 190 ms.
	keyframeTimeout = 300 * time.Millisecond
	// keyframeHoldPeriod is how long after a keyframe a skipped frame is sent anyway. The
	// frame is already encoded, so dropping it would force the next keyframe.
	keyframeHoldPeriod = 2 * time.Second
	// bitrateTolerance is the relative change below which the encoder is not reconfigured.
	bitrateTolerance = 0.1
	// packetPayloadSize is the approximate size of a browser's RTP payloads, in bytes.
	packetPayloadSize = 1150
	// maxGapCount bounds the frames that one gap counts as lost, because a longer gap is an outage.
	maxGapCount = 8
)

// Planner is the sending half of [engine.Engine].
type Planner interface {
	FrameCaptured(now time.Duration) (engine.FramePlan, bool)
	FrameEncoded(now time.Duration, plan engine.FramePlan, size int) bool
}

// Sender applies the engine's frame plans to frames that are already encoded.
type Sender struct {
	Planner Planner
	// ConfigureEncoder caps the bitrate of a path's encoder, and may request a keyframe.
	ConfigureEncoder func(path wire.PathID, bitrate wire.Bitrate, keyframe bool)

	// chainPath has carried every frame since its last keyframe; 0 if no path has.
	chainPath wire.PathID
	// configured is the plan last passed to ConfigureEncoder.
	configured    engine.FramePlan
	nextRequestAt time.Duration
	// admitted is the plan of the newest admitted frame.
	admitted   engine.FramePlan
	keyframeAt time.Duration
}

// AdmitFrame returns the header for a frame from the encoder of path, or false
// if the frame must be dropped. After a drop, only a keyframe is admitted.
func (s *Sender) AdmitFrame(now time.Duration, path wire.PathID, keyframe bool, size int) (wire.FrameHeader, bool) {
	decodable := keyframe || s.chainPath == path
	if keyframe {
		s.nextRequestAt = 0
	}
	if s.chainPath == path {
		s.chainPath = 0
	}
	plan, planned := s.Planner.FrameCaptured(now)
	if !planned && decodable && !keyframe && now-s.keyframeAt < keyframeHoldPeriod {
		plan, planned = s.admitted, true
		plan.Number, plan.CapturedAt, plan.Keyframe = plan.Number+1, now, false
	}
	if !planned || plan.Path != path {
		return wire.FrameHeader{}, false
	}
	s.updateEncoder(now, plan, !decodable || plan.Keyframe && !keyframe)
	plan.Keyframe = keyframe
	if !decodable || !s.Planner.FrameEncoded(now, plan, size) {
		return wire.FrameHeader{}, false
	}
	s.chainPath, s.admitted = path, plan
	if keyframe {
		s.keyframeAt = now
	}
	return plan.FrameHeader, true
}

func (s *Sender) updateEncoder(now time.Duration, plan engine.FramePlan, keyframeNeeded bool) {
	pathChanged := plan.Path != s.configured.Path
	request := keyframeNeeded && (pathChanged || now >= s.nextRequestAt)
	if request {
		s.nextRequestAt = now + keyframeTimeout
	}
	change := plan.Bitrate - s.configured.Bitrate
	if request || pathChanged || float64(max(change, -change)) > bitrateTolerance*float64(s.configured.Bitrate) {
		s.configured = plan
		s.ConfigureEncoder(plan.Path, plan.Bitrate, request)
	}
}

// ArrivalEstimator derives arrival reports from the order in which frames
// complete. A frame that a later one overtakes counts as one lost packet.
type ArrivalEstimator struct {
	path   wire.PathID
	newest wire.FrameHeader
}

// EstimateArrival returns false for an overtaken frame, whose arrival time includes its repair.
func (a *ArrivalEstimator) EstimateArrival(path wire.PathID, header wire.FrameHeader, size int) (transport.VideoArrival, bool) {
	var lostCount int
	if path == a.path && header.Epoch == a.newest.Epoch {
		if header.Number <= a.newest.Number {
			return transport.VideoArrival{}, false
		}
		lostCount = int(min(header.Number-a.newest.Number-1, maxGapCount))
	}
	a.path, a.newest = path, header
	return transport.VideoArrival{
		FrameHeader: header, Size: size, PacketCount: 1 + size/packetPayloadSize + lostCount, LostPacketCount: lostCount,
	}, true
}
