package call

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// captureTimeTolerance exceeds the difference between the capture times that an SFU gives two encodings of one picture.
	captureTimeTolerance = 10 * time.Millisecond
	// maxShownTrackCount bounds leg.shownCaptureTimes, which outlasts the tracks.
	maxShownTrackCount = 256
)

// videoState orders the pictures of all legs. The publisher numbers its moves, and starts each with a
// keyframe. A viewer follows a keyframe with a later number, and then refuses the earlier ones.
type videoState struct {
	// features are the driver's.
	features wire.Features
	// sequence is the wire.FrameHeader.LegSequence that is being sent, or that of the newest admitted frame, which arrived at admittedAt.
	sequence   uint8
	admittedAt time.Duration
	// intactStreams lists the streams whose decoder has the references of the current leg's next frame.
	intactStreams []wire.StreamID
	// newestEpoch and newestVersion are those of the newest grant that the driver has been told.
	newestEpoch   wire.Epoch
	newestVersion uint64
	// isForwarded is true once the technician's camera has used ForwardFrame.
	isForwarded bool
}

// epochMap converts a leg's epochs to the driver's, which rise at each switch as they do at each attempt.
// The driver's fence then also separates the frames of two legs. The zero value changes nothing.
type epochMap struct {
	// offset is added, modulo 2^64. An epoch of the driver below first predates the newest switch to the leg.
	offset, first wire.Epoch
	// versionOffset does the same for the versions of grants.
	versionOffset uint64
}

func (v *videoState) handleSwitch(d *Device, next *leg) {
	v.intactStreams, next.epochs.first = nil, v.newestEpoch+1
	next.epochs.offset = next.epochs.first - wire.Epoch(max(next.grant.GetEpoch(), 1))
	next.epochs.versionOffset = v.newestVersion + 1 - next.grant.GetVersion()
	if next.grant.GetEpoch() != 0 {
		// To the application, a switch is a rejoin that has already succeeded.
		grant := next.grant.CloneVT()
		grant.Step, grant.Reason = wire.Step_REJOIN, wire.Reason_PATH_SWITCH
		next.GrantAdopted(grant)
	}
	if d.role.SendsVideo() {
		v.sequence = max(v.sequence+1, 1)
	}
}

func (l *leg) GrantAdopted(grant *wire.Grant) {
	d, sfuRole := l.device, l.device.role.Other()
	if previous := l.grant.GetGeneration(sfuRole); l.kind != directLeg && previous != 0 && grant.GetGeneration(sfuRole) != previous {
		l.hasNewSFU, l.shownCaptureTimes = true, nil
	}
	if l.grant = grant; l != d.current || grant.Epoch == 0 && l.epochs.first != 0 {
		return
	}
	if l.epochs.first != 0 {
		grant = grant.CloneVT()
		grant.Epoch, grant.Version = grant.Epoch+uint64(l.epochs.offset), grant.Version+l.epochs.versionOffset
	}
	d.video.newestEpoch, d.video.newestVersion = wire.Epoch(grant.Epoch), grant.Version
	d.output.GrantAdopted(grant)
}

func (l *leg) ResetDecoder() {
	if l == l.device.current {
		l.device.output.ResetDecoder()
	}
}

func (l *leg) DecodeFrame(path wire.PathID, frame wire.Frame) {
	d := l.device
	if d.listed != nil && !d.admitFrame(l, frame.FrameHeader) {
		return
	}
	if d.listed != nil && l.kind != directLeg {
		l.hideOlderPicture(&frame.FrameHeader)
	}
	frame.Epoch += l.epochs.offset
	d.output.DecodeFrame(l.getDriverID(path), frame)
}

// hideOlderPicture hides a reference that the SFU sends when it continues a viewer from an earlier keyframe.
func (l *leg) hideOlderPicture(header *wire.FrameHeader) {
	shownAt, hasPicture := l.shownCaptureTimes[header.Track]
	if header.Hidden = header.Hidden || header.Repeated && hasPicture && header.CapturedAt < shownAt-captureTimeTolerance; header.Hidden {
		return
	}
	if l.shownCaptureTimes == nil || !hasPicture && len(l.shownCaptureTimes) == maxShownTrackCount {
		l.shownCaptureTimes = map[wire.TrackID]time.Duration{}
	}
	l.shownCaptureTimes[header.Track] = header.CapturedAt
}

// admitFrame reports whether a frame of the leg from goes to the decoder. If not, that leg must ask for a keyframe.
func (d *Device) admitFrame(from *leg, header wire.FrameHeader) bool {
	v, isStream := &d.video, func(stream wire.StreamID) bool { return stream == header.StreamID }
	isDecodable := header.Keyframe || from == d.current && slices.ContainsFunc(v.intactStreams, isStream)
	isAdmitted := isDecodable && d.orderFrame(from, header)
	from.refusedStreams = slices.DeleteFunc(from.refusedStreams, isStream)
	if from == d.current {
		v.intactStreams = slices.DeleteFunc(v.intactStreams, isStream)
	}
	if isAdmitted {
		v.intactStreams = append(v.intactStreams, header.StreamID)
	} else {
		from.refusedStreams, from.hasEvent = append(from.refusedStreams, header.StreamID), true
	}
	return isAdmitted
}

// orderFrame reports whether a frame of the leg from follows the admitted ones, and then makes that leg the current one.
// The other tracks follow the technician's camera.
func (d *Device) orderFrame(from *leg, header wire.FrameHeader) bool {
	if header.Track != wire.CameraTrack {
		return from == d.current
	}
	lead := int8(header.LegSequence - d.video.sequence)
	// The age orders the frames of a publisher's new instance, which numbers its moves from the start.
	isNewer := lead > 0 || lead == 0 && from == d.current || from.engine.AsDeviceLeg().WasCapturedAfter(header, d.video.admittedAt)
	if !isNewer || from.isClosed {
		return false
	}
	d.switchLeg(from)
	d.video.sequence, d.video.admittedAt = header.LegSequence, d.now
	return true
}

// HandleDecodedFrame is that of the path's engine.
func (d *Device) HandleDecodedFrame(now time.Duration, driverID wire.PathID, header wire.FrameHeader) {
	if l, path := d.findPath(driverID); header.Epoch >= l.epochs.first && (l == d.current || l.kind != primaryLeg) {
		header.Epoch -= l.epochs.offset
		l.engine.HandleDecodedFrame(now, path, header)
	}
}

// HandleCapture is that of the current engine. The others see the picture too, so that they know the camera when they take over.
func (d *Device) HandleCapture(now time.Duration, capture engine.Capture) (engine.FramePlan, bool) {
	if d.recording.buffer != nil {
		d.recording.captureTimes[capture.Track] = min(cmp.Or(capture.At, now), now)
	}
	for _, l := range d.legs {
		if l != d.current {
			l.engine.HandleCapture(now, capture)
		}
	}
	return d.exportPlan(d.current.engine.HandleCapture(now, capture))
}

// PlanThumbnail is that of the current engine.
func (d *Device) PlanThumbnail(now time.Duration, id wire.TrackID) (engine.FramePlan, bool) {
	return d.exportPlan(d.current.engine.PlanThumbnail(now, id))
}

func (d *Device) exportPlan(plan engine.FramePlan, isPlanned bool) (engine.FramePlan, bool) {
	plan.Epoch += d.current.epochs.offset
	return plan, isPlanned
}

// HandleEncodedFrame is that of the current engine. It refuses a frame that another leg has planned.
func (d *Device) HandleEncodedFrame(now time.Duration, frame wire.Frame) bool {
	if frame.Epoch < d.current.epochs.first {
		return false
	}
	frame.Epoch -= d.current.epochs.offset
	return d.current.engine.HandleEncodedFrame(now, frame)
}

// ForwardFrame is that of the current engine. The others keep the frames since the newest keyframe, in case they take over,
// except those of the direct leg, which no SFU may get.
func (d *Device) ForwardFrame(now time.Duration, frame wire.Frame) (isUsed bool) {
	isCamera := frame.Track == wire.CameraTrack
	if d.video.isForwarded = d.video.isForwarded || isCamera; isCamera && frame.Keyframe && d.selector.deferred != nil {
		d.now = now
		d.switchLeg(d.selector.deferred)
		d.applyUses()
	}
	for _, l := range d.legs {
		isUsed = l.engine.ForwardFrame(now, frame) && l == d.current || isUsed
		if l != d.current && d.current.kind == directLeg {
			l.engine.DiscardForwardedFrames(frame.Track)
		}
	}
	d.HandleRecordingFrame(now, frame)
	return isUsed
}

// DiscardForwardedFrames is that of every engine.
func (d *Device) DiscardForwardedFrames(id wire.TrackID) {
	d.DiscardRecordingFrame(id)
	for _, l := range d.legs {
		l.engine.DiscardForwardedFrames(id)
	}
}

// NeedsForwardedKeyframe is that of the current engine. It is also true while a switch waits for a keyframe.
func (d *Device) NeedsForwardedKeyframe(now time.Duration, id wire.TrackID) bool {
	return d.selector.deferred != nil && id == wire.CameraTrack || d.current.engine.NeedsForwardedKeyframe(now, id)
}

// ListTracks is that of the current engine.
func (d *Device) ListTracks(now time.Duration) []track.Status {
	return d.current.attributeTracks(d.current.engine.ListTracks(now))
}

// GetRemainingFreshness is that of the current engine.
func (d *Device) GetRemainingFreshness(header wire.FrameHeader) time.Duration {
	return d.current.engine.GetRemainingFreshness(header)
}

// HandleDecodeFailure is that of the current engine.
func (d *Device) HandleDecodeFailure(now time.Duration, stream wire.StreamID) {
	d.current.engine.HandleDecodeFailure(now, stream)
}

// GetRemoteFeatures is that of the current engine.
func (d *Device) GetRemoteFeatures() wire.Features { return d.current.engine.GetRemoteFeatures() }

// GetMinRoundTrip is that of the current engine.
func (d *Device) GetMinRoundTrip() time.Duration { return d.current.engine.GetMinRoundTrip() }

// GetStatistics is that of the current engine, with the files of the primary one.
func (d *Device) GetStatistics(now time.Duration) engine.Statistics {
	statistics := d.current.engine.GetStatistics(now)
	if d.current != d.primary {
		files := d.Engine.GetStatistics(now)
		statistics.SendGoodput, statistics.ReceiveGoodput = files.SendGoodput, files.ReceiveGoodput
		statistics.AcknowledgedBytes, statistics.ReceivedBytes = files.AcknowledgedBytes, files.ReceivedBytes
	}
	return statistics
}

// SendAudio is that of the current engine.
func (d *Device) SendAudio(now time.Duration, packet wire.AudioPacket, earliestAt time.Duration) {
	d.current.engine.SendAudio(now, packet, earliestAt)
	if d.isBuffering() && !d.AsDeviceLeg().WasMutedSince(earliestAt) {
		d.recording.buffer.AddSpeech(now, packet)
	}
}

// ReportPlayout is that of the current engine.
func (d *Device) ReportPlayout(now, backlog, dropped time.Duration) {
	d.current.engine.ReportPlayout(now, backlog, dropped)
}

// HandleAudioCallbackDelay is that of the current engine.
func (d *Device) HandleAudioCallbackDelay(now, delay time.Duration) {
	d.current.engine.HandleAudioCallbackDelay(now, delay)
}

// HandleAudioOverflow is that of the current engine.
func (d *Device) HandleAudioOverflow() { d.current.engine.HandleAudioOverflow() }
