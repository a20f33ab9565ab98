package call

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// uploadSilenceTimeout is the silence of the primary SFU after which an upload has stalled. It is that of a file's acknowledgement.
const uploadSilenceTimeout = 1800 * time.Millisecond

// reportedState is what the application has been told.
type reportedState struct {
	status   engine.Status
	settings engine.Settings
	tracks   []track.Status
	// isHandingOver is true from a switch until the new leg has judged its own video.
	isHandingOver bool
	// degradedAt is the earliest deadline of the legs that the device has left during the current outage, or else clock.Never.
	degradedAt time.Duration
}

// reportChanges tells the driver the status and the settings of the call, and returns when the status may expire.
func (d *Device) reportChanges() time.Duration {
	settings := d.primary.settings
	if settings.Remote = d.current.settings.Remote; settings != d.reported.settings {
		d.reported.settings = settings
		d.output.SettingsChanged(settings)
	}
	if d.reported.tracks != nil && d.current.tracks == nil {
		// An engine that has only ever had the camera reports no tracks.
		d.current.tracks = d.ListTracks(d.now)
	}
	if !slices.Equal(d.current.tracks, d.reported.tracks) {
		d.reported.tracks = d.current.tracks
		d.tracksChanged(d.reported.tracks)
	}
	status, expiresAt := d.deriveStatus()
	d.reportStatus(status)
	if !d.isStopReported && !slices.ContainsFunc(d.legs, func(l *leg) bool { return l.stoppedAt == 0 }) {
		d.isStopReported = true
		d.output.EngineStopped()
	}
	return expiresAt
}

// reportStatus completes status, and tells the driver if it has changed.
func (d *Device) reportStatus(status engine.Status) {
	if d.describeRecording(&status); status != d.reported.status {
		d.reported.status = status
		d.output.StatusChanged(status)
	}
}

func (d *Device) deriveStatus() (status engine.Status, expiresAt time.Duration) {
	current, files, previous := d.current, d.deriveFileStatus(), d.reported.status
	status, expiresAt = current.status, clock.Never
	// An engine is paused or joining until its video moves. Meanwhile the frames of every leg count.
	isStarting := status.Status == wire.Status_PAUSED || current.IsWorking && status.Reason == wire.Reason_JOINING
	d.reported.isHandingOver = d.reported.isHandingOver && current.IsVideoEnabled && isStarting
	switch {
	case current != d.primary && status.Status == wire.Status_ENDED:
		status = engine.Status{Status: wire.Status_RECOVERING, Reason: wire.Reason_JOINING}
	case !d.reported.isHandingOver:
	case previous.Status != wire.Status_HEALTHY:
		status.Status, status.Reason = previous.Status, previous.Reason
	case d.now < d.getFreshUntil():
		status.Status, status.Reason, expiresAt = previous.Status, previous.Reason, d.getFreshUntil()
	default:
		status.Status, status.Reason = wire.Status_RECOVERING, wire.Reason_VIDEO_STALLED
	}
	switch degradedAt := d.reported.degradedAt; {
	case status.Status != wire.Status_RECOVERING && status.Status != wire.Status_DEGRADED:
		d.reported.degradedAt = clock.Never
	case d.now >= degradedAt:
		status.Status = wire.Status_DEGRADED
	default:
		expiresAt = degradedAt
	}
	isWorking := status.Status == wire.Status_HEALTHY || status.Status == wire.Status_PAUSED
	switch files.Reason {
	case wire.Reason_FILE_STALLED:
		if isWorking {
			status.Status, status.Reason = files.Status, files.Reason
		}
	case wire.Reason_STORAGE_BACKPRESSURE, wire.Reason_METERED_UPLINK:
		if isWorking {
			status.Reason = files.Reason
		}
	case wire.Reason_REGISTRY_UNAVAILABLE:
		if status.Reason == wire.Reason_FRESH_EVIDENCE && d.primary.HasUploads {
			status.Reason = files.Reason
		}
	}
	status.UsesSFU = current.kind != directLeg && (status.UsesSFU || previous.UsesSFU)
	return status, expiresAt
}

// deriveFileStatus returns the primary leg's status. While that leg is idle, it tolerates a long silence, and then
// has a reason such as a closed connection. Neither would tell the sender that an upload has stalled.
func (d *Device) deriveFileStatus() engine.Status {
	primary, status := d.primary, d.primary.status
	if d.current != primary && primary.HasUploads && status.Status != wire.Status_CONNECTING && d.now-primary.ReceivedAt >= uploadSilenceTimeout {
		if status.Reason = wire.Reason_FILE_STALLED; status.Status != wire.Status_DEGRADED {
			status.Status = wire.Status_RECOVERING
		}
	}
	return status
}

// getFreshUntil ignores a leg with another main picture, such as one whose tracks a rejoin has removed.
func (d *Device) getFreshUntil() (freshUntil time.Duration) {
	for _, l := range d.legs {
		if l.MainTrack == d.current.MainTrack {
			freshUntil = max(freshUntil, l.FreshUntil)
		}
	}
	return freshUntil
}
