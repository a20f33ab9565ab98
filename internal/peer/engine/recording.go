package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/wire"
)

// RecordingState is what decides whether a device keeps its media for the call's recording.
type RecordingState struct {
	// IsRecorded is the newest value of DeviceLeg.SetRecorded, also of an earlier instance.
	IsRecorded bool
	// IsInCall is false once the user has left or the instance has stopped. CanUpload is true from the registration until the stop.
	IsInCall, CanUpload bool
	// IsPaused and IsMuted are the local user's choices.
	IsPaused, IsMuted  bool
	SessionCreatedAtMs int64
	// IsUploadMetered is true while an upload waits for an uplink that is not metered.
	IsUploadMetered bool
}

// GetRecordingState returns the current state.
func (l DeviceLeg) GetRecordingState() RecordingState {
	e, local := l.engine, l.engine.intents.GetLocal()
	return RecordingState{
		IsRecorded: e.state.IsRecorded, IsInCall: e.lifecycle == running && !hasLeft(e),
		CanUpload: e.lifecycle == running && e.authority.GetGeneration() != 0 && !e.inherited.isUnchecked,
		IsPaused:  local.VideoPaused, IsMuted: local.Muted, SessionCreatedAtMs: e.state.SessionCreatedAtMs,
		IsUploadMetered: e.plane.GetTransfers().Sender.IsBackgroundMetered(),
	}
}

// SetRecorded stores whether the call is recorded, so that an instance which starts offline knows it.
func (l DeviceLeg) SetRecorded(isRecorded bool) {
	if state := &l.engine.state; state.IsRecorded != isRecorded {
		state.IsRecorded = isRecorded
		state.markChanged()
	}
}

// SetUploadsPending states whether the device may still offer uploads for the recording, which a leave then waits for.
func (l DeviceLeg) SetUploadsPending(isPending bool) {
	l.engine.departure.hasPendingUploads = isPending
}

// SetRecordingUplinks is dataplane.Plane.SetRecordingUplinks.
func (l DeviceLeg) SetRecordingUplinks(uplinks dataplane.RecordingUplinks) {
	l.engine.plane.SetRecordingUplinks(uplinks)
}

// GetInstanceID returns wire.Instance.Id.
func (l DeviceLeg) GetInstanceID() uint64 { return l.engine.config.Instance.Id }

// EstimateClockOrigin returns the Unix time at which the instance's clock read 0.
func (l DeviceLeg) EstimateClockOrigin() time.Duration {
	return time.Duration(l.engine.config.ClockOriginMs+l.engine.state.ClockCorrectionMs) * time.Millisecond
}

// ListOutgoingFiles returns the unfinished outgoing transfers. The caller must not modify them.
func (l DeviceLeg) ListOutgoingFiles() []*wire.OutgoingFile { return l.engine.state.OutgoingFiles }

// PlanRecordingFrame is track.Send.PlanRecordingFrame.
func (l DeviceLeg) PlanRecordingFrame(id wire.TrackID, capturedAt time.Duration) (FramePlan, bool) {
	if sent := l.engine.tracks.FindSend(id); sent != nil {
		return sent.PlanRecordingFrame(capturedAt)
	}
	return FramePlan{}, false
}

// WasMutedSince reports whether the user is muted or has been since instant.
func (l DeviceLeg) WasMutedSince(instant time.Duration) bool { return wasMutedSince(l.engine, instant) }
