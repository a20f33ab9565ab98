package recorder

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// keyframeRequestInterval spaces the requests for one track, so that they cost a narrow link little.
	keyframeRequestInterval = 3 * time.Second
	// recoveryTime follows a gap that is no pause. The live video skips pictures then, so the device uploads that time too.
	recoveryTime = 3 * time.Second
	// settlingTime is the age from which a frame that has not arrived is not expected any more.
	settlingTime = 5 * time.Second
	// maxCaptureAge exceeds wire.MaxAudioDelay. A capture time that is further from the present is false.
	maxCaptureAge = time.Minute
	// maxUnreportedCount keeps a status within one message. A device uploads an interval that it is not told of.
	maxUnreportedCount = 128
)

// Sender describes the instance from which a frame or packet has come.
type Sender struct {
	recording.Source
	// IsClockMeasured is false if ClockOrigin ignores the transit time.
	IsClockMeasured bool
}

// device is one instance of a participant.
type device struct {
	// timelineSource is the newest source that a timeline has.
	source, timelineSource recording.Source
	streams                map[streamKey]*stream
	// pausedAt is the newest Unix time at which a pause has stopped its video.
	pausedAt time.Duration
	// unreported holds the durable intervals that no status has had.
	unreported []recording.StoredInterval
}

type streamKey struct {
	isSpeech bool
	track    wire.TrackID
}

type stream struct {
	// hasReferences is true if every frame since the newest keyframe has been added.
	hasReferences bool
	// isContinuous is true if everything from the capture time start to end has been added, and can be decoded.
	isContinuous bool
	start, end   time.Duration
	// requestedAt is the Unix time of the newest keyframe request.
	requestedAt time.Duration
	// recoveredAt is the capture time before which no interval begins.
	recoveredAt time.Duration
}

type ownedInterval struct {
	recording.StoredInterval
	owner *device
}

func haveSameStart(a, b recording.StoredInterval) bool {
	return a.IsSpeech == b.IsSpeech && a.Track == b.Track && a.StartUs == b.StartUs
}

func (d *device) addStored(added recording.StoredInterval) {
	d.unreported = append(slices.DeleteFunc(d.unreported, func(old recording.StoredInterval) bool { return haveSameStart(old, added) }), added)
	d.unreported = d.unreported[max(len(d.unreported)-maxUnreportedCount, 0):]
}

// findStream keeps a device's first ClockOrigin until its clock steps, so that jitter does not reach the timestamps.
func (r *Recorder) findStream(sender Sender, key streamKey) (*device, *stream) {
	d := r.devices[sender.ParticipantID]
	if d == nil || d.source.Instance != sender.Instance {
		if d = (&device{source: sender.Source, streams: map[streamKey]*stream{}}); r.devices == nil {
			r.devices = map[string]*device{}
		}
		r.devices[sender.ParticipantID] = d
	} else if sender.IsClockMeasured && (sender.ClockOrigin-d.source.ClockOrigin).Abs() > recording.ClockTolerance {
		d.source = sender.Source
	}
	if d.streams[key] == nil {
		d.streams[key] = &stream{}
	}
	return d, d.streams[key]
}

// addMedia returns false if record has a false time, or the backlog has reached maxBacklog.
func (r *Recorder) addMedia(now time.Duration, d *device, record recording.Record, maxBacklog int) bool {
	isAdded := (d.source.ClockOrigin+record.Time-now).Abs() <= maxCaptureAge && r.addRecord(now, d.source, record, maxBacklog)
	if isAdded && d.timelineSource != d.source {
		record.Payload = nil
		r.open.Timeline, d.timelineSource = appendSourcedRecord(r.open.Timeline, d.source, record), d.source
	}
	return isAdded
}

// extendInterval follows the addition of a record with the capture time s.end.
func (r *Recorder) extendInterval(d *device, key streamKey, s *stream) {
	extended := recording.StoredInterval{IsSpeech: key.isSpeech, Track: key.track, StartUs: s.start.Microseconds(), EndUs: s.end.Microseconds()}
	isExtended := func(old ownedInterval) bool { return old.owner == d && haveSameStart(old.StoredInterval, extended) }
	r.open.intervals = append(slices.DeleteFunc(r.open.intervals, isExtended), ownedInterval{extended, d})
}

// AddFrame takes each decodable frame of either encoding, and reports whether the sender must be asked for a keyframe
// of the main one. frameInterval is what the sender states for the track.
func (r *Recorder) AddFrame(now time.Duration, sender Sender, frame wire.Frame, frameInterval time.Duration) (needsKeyframe bool) {
	key := streamKey{track: frame.Track}
	d, s := r.findStream(sender, key)
	if frame.Encoding != wire.EncodingMain {
		return false
	}
	record := recording.Record{Kind: recording.KindFrame, Codec: frame.Codec, Track: frame.Track, Time: frame.CapturedAt, Payload: frame.Payload}
	if frame.Keyframe {
		record.Flags |= recording.FlagKeyframe
	}
	hasGap := s.hasReferences && frame.CapturedAt-s.end > max(recording.MaxFrameGap, 3*frameInterval)
	if hasGap || !s.hasReferences {
		record.Flags, s.isContinuous = record.Flags|recording.FlagFollowsGap, false
	}
	if hasGap && d.source.ClockOrigin+frame.CapturedAt-d.pausedAt > recoveryTime {
		s.recoveredAt = frame.CapturedAt + recoveryTime
	}
	hasRecovered := frame.CapturedAt >= s.recoveredAt
	s.hasReferences = (s.hasReferences || frame.Keyframe) && r.addMedia(now, d, record, maxVideoBacklog)
	if s.end = frame.CapturedAt; frame.Keyframe && !s.isContinuous {
		s.start = s.end
	}
	if s.isContinuous = s.hasReferences && (s.isContinuous || frame.Keyframe && hasRecovered); s.isContinuous {
		if _, hasFrame := r.open.firstFrameAt[d]; !hasFrame {
			r.open.firstFrameAt[d] = s.end
		}
		r.extendInterval(d, key, s)
	} else if needsKeyframe = hasRecovered && r.backlog < maxVideoBacklog && (now-s.requestedAt).Abs() >= keyframeRequestInterval; needsKeyframe {
		s.requestedAt = now
	}
	return needsKeyframe
}

// AddSpeech takes each packet of the sender.
func (r *Recorder) AddSpeech(now time.Duration, sender Sender, packet wire.AudioPacket) {
	key := streamKey{isSpeech: true}
	d, s := r.findStream(sender, key)
	if !s.isContinuous || packet.CapturedAt-s.end > recording.MaxFrameGap {
		s.start = packet.CapturedAt
	}
	s.end = packet.CapturedAt
	if s.isContinuous = r.addMedia(now, d, recording.Record{Kind: recording.KindSpeech, Time: s.end, Payload: packet.Payload}, maxTotalBacklog); s.isContinuous {
		r.extendInterval(d, key, s)
	}
}

// InterruptStreams follows a stop of the recording. Each track then waits for a keyframe.
func (r *Recorder) InterruptStreams() {
	for _, d := range r.devices {
		clear(d.streams)
	}
}

// FillStatus sets what concerns the instance status.Instance of the participant. isCarrier is false if another leg carries its media.
func (r *Recorder) FillStatus(now time.Duration, participantID string, isCarrier bool, status *recording.Status) {
	d := r.devices[participantID]
	if d == nil || d.source.Instance != status.Instance {
		return
	}
	status.ClockOriginUs, status.Stored = d.source.ClockOrigin.Microseconds(), d.unreported
	if !isCarrier {
		return
	}
	settledAt := now - d.source.ClockOrigin - settlingTime
	for _, segment := range append(slices.Clip(r.closed), r.open) {
		if firstFrameAt, hasFrame := segment.firstFrameAt[d]; hasFrame {
			settledAt = min(settledAt, firstFrameAt-recording.MaxFrameGap)
		}
	}
	status.SettledUs = max(settledAt, 0).Microseconds()
}

// MarkReported follows the sending of a status from FillStatus.
func (r *Recorder) MarkReported(participantID string) {
	if d := r.devices[participantID]; d != nil {
		d.unreported = nil
	}
}
