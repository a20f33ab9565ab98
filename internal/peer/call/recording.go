package call

import (
	"time"

	"github.com/galewright/galewright/internal/peer/backfill"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// recordingState connects a device to the recording of its call.
type recordingState struct {
	// sequence is the highest recording.Status.Sequence.
	sequence uint32
	// buffer is nil at an expert, and until OpenRecordingBuffer.
	buffer *backfill.Buffer
	// captureTimes holds that of each track's newest HandleCapture, until PlanRecordingFrame.
	captureTimes map[wire.TrackID]time.Duration
	pause, mute  choiceSpan
}

// choiceSpan is a pause or a mute in progress. The zero value is none.
type choiceSpan struct {
	start time.Duration
	// includesOutage is true if an SFU may not have learned of all of it.
	includesOutage bool
}

func (s *choiceSpan) update(d *Device, kind recording.Kind, isActive bool) {
	switch {
	case isActive && s.start == 0:
		s.start = d.now
	case !isActive && s.start != 0:
		if s.includesOutage {
			d.recording.buffer.AddSpan(d.now, kind, s.start)
		}
		*s = choiceSpan{}
	}
	if isActive && !s.includesOutage {
		state := d.current.engine.AsDeviceLeg().GetState()
		s.includesOutage = !state.IsWorking || !state.HasPeer
	}
}

// OpenRecordingBuffer lets a technician's device complete the recording. names are the chunks that output already has for
// the session, and maxSize is in bytes. A driver calls it once, as early as it can.
func (d *Device) OpenRecordingBuffer(_ time.Duration, names []string, maxSize int64, output backfill.Output) {
	if !d.role.SendsVideo() {
		return
	}
	primary := d.AsDeviceLeg()
	d.recording.captureTimes = map[wire.TrackID]time.Duration{}
	source := recording.Source{Instance: primary.GetInstanceID(), ClockOrigin: primary.EstimateClockOrigin()}
	d.recording.buffer = backfill.New(backfill.Config{Output: output, MaxSize: maxSize, Source: source}, names)
	for _, outgoing := range primary.ListOutgoingFiles() {
		d.recording.buffer.ResumeUpload(outgoing)
	}
	d.recording.buffer.SetSession(primary.GetRecordingState().SessionCreatedAtMs)
	primary.SetUploadsPending(!d.recording.buffer.IsEmpty())
}

// SetRecordingUplinks selects the uplinks for the buffer's uploads, which only the primary leg carries.
func (d *Device) SetRecordingUplinks(uplinks dataplane.RecordingUplinks) {
	d.AsDeviceLeg().SetRecordingUplinks(uplinks)
	d.primary.hasEvent = true
}

// isBuffering is false on a direct leg, whose media no SFU may get.
func (d *Device) isBuffering() bool {
	if d.recording.buffer == nil {
		return false
	}
	state := d.AsDeviceLeg().GetRecordingState()
	return state.IsRecorded && state.IsInCall && d.current.kind != directLeg
}

// PlanRecordingFrame may follow each HandleCapture, whatever that has returned. It returns true if
// the same picture must be encoded for HandleRecordingFrame, by an encoder that does nothing else.
func (d *Device) PlanRecordingFrame(_ time.Duration, id wire.TrackID) (engine.FramePlan, bool) {
	capturedAt, exists := d.recording.captureTimes[id]
	if !exists {
		return engine.FramePlan{}, false
	}
	delete(d.recording.captureTimes, id)
	plan, isPermitted := d.admitPicture(id, capturedAt)
	plan.Keyframe = isPermitted && d.recording.buffer.PlanKeyframe(id, capturedAt)
	return plan, isPermitted
}

// HandleRecordingFrame takes a frame with the header of its plan. If it returns false, a later plan asks for a keyframe.
func (d *Device) HandleRecordingFrame(now time.Duration, frame wire.Frame) bool {
	_, isPermitted := d.admitPicture(frame.Track, frame.CapturedAt)
	return isPermitted && d.recording.buffer.AddFrame(now, frame)
}

// DiscardRecordingFrame replaces HandleRecordingFrame for a frame that is lost or invalid.
func (d *Device) DiscardRecordingFrame(id wire.TrackID) {
	if d.isBuffering() {
		d.recording.buffer.StopTrack(id)
	}
}

// admitPicture returns false, and interrupts the track in the buffer, unless the picture belongs to the recording.
func (d *Device) admitPicture(id wire.TrackID, capturedAt time.Duration) (plan engine.FramePlan, isPermitted bool) {
	if !d.isBuffering() {
		return plan, false
	}
	if plan, isPermitted = d.current.engine.AsDeviceLeg().PlanRecordingFrame(id, capturedAt); !isPermitted {
		d.recording.buffer.StopTrack(id)
	}
	return plan, isPermitted
}

// OfferRecording answers backfill.Output.StartUpload. digest is nil if a chunk is unreadable.
func (d *Device) OfferRecording(now time.Duration, locator string, digest []byte) {
	buffer := d.recording.buffer
	switch offer := buffer.BuildOffer(locator, digest); {
	case offer == nil:
	case len(digest) == 0:
		buffer.HandleOutcome(now, wire.TransferID(offer.Id), wire.TransferState_TRANSFER_FAILED)
	case d.SendFile(now, offer) != nil:
		// The application has too many unfinished transfers, the store is not open yet, or the instance has stopped.
		buffer.HandleOutcome(now, wire.TransferID(offer.Id), wire.TransferState_NO_TRANSFER_STATE)
	}
}

// takeRecordingProgress reports whether progress is that of an upload, which the application does not get.
func (d *Device) takeRecordingProgress(progress transfer.Progress) bool {
	isUpload := progress.Outgoing && backfill.IsUpload(progress.File)
	if isUpload && progress.State.IsTerminal() && d.recording.buffer != nil {
		d.recording.buffer.HandleOutcome(d.now, progress.ID, progress.State)
	}
	return isUpload
}

// takeRecordingStatus reports whether received is an SFU's recording.Status, which the application does not get.
func (l *leg) takeRecordingStatus(received wire.Message) bool {
	d := l.device
	if l.kind == directLeg || !d.isFromSFU(received, recording.Topic) {
		return false
	}
	status, err := recording.ParseStatus(received.Payload)
	if err != nil {
		return true
	}
	if status.Sequence >= d.recording.sequence {
		d.recording.sequence, d.primary.hasEvent = status.Sequence, true
		d.AsDeviceLeg().SetRecorded(status.IsRecording)
	}
	// A message that an earlier instance has not consumed has the times of another clock.
	if d.recording.buffer != nil && status.Instance == l.engine.AsDeviceLeg().GetInstanceID() {
		d.recording.buffer.HandleStatus(status)
	}
	return true
}

// advanceRecording returns when it must be called again.
func (d *Device) advanceRecording() time.Duration {
	deadline := clock.Never
	if buffer := d.recording.buffer; buffer != nil && d.primary.stoppedAt == 0 {
		state, isBuffering := d.AsDeviceLeg().GetRecordingState(), d.isBuffering()
		buffer.SetSession(state.SessionCreatedAtMs)
		d.recording.pause.update(d, recording.KindPause, isBuffering && state.IsPaused)
		d.recording.mute.update(d, recording.KindMute, isBuffering && state.IsMuted)
		if !isBuffering || state.IsMuted {
			buffer.StopStreams(recording.KindSpeech)
		}
		if !isBuffering || state.IsPaused {
			buffer.StopStreams(recording.KindFrame)
		}
		deadline = buffer.Advance(d.now, !isBuffering, state.CanUpload)
		d.AsDeviceLeg().SetUploadsPending(isBuffering || !buffer.IsEmpty())
	}
	d.reportStatus(d.reported.status)
	return deadline
}

// describeRecording sets the fields of status that concern the recording.
func (d *Device) describeRecording(status *engine.Status) {
	if status.Status == wire.Status_ENDED {
		return
	}
	state := d.AsDeviceLeg().GetRecordingState()
	if status.IsRecorded = state.IsRecorded && state.IsInCall; d.recording.buffer != nil {
		status.RecordingBacklogSize = d.recording.buffer.GetMissingSize()
		status.IsRecordingBacklogMetered = state.IsUploadMetered && status.RecordingBacklogSize > 0
	}
}
