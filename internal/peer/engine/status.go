package engine

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/status"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// unavailableReplyLifetime is the silence of all nodes after which their last reply no longer
// explains the status. It outlasts the dials of a peer that a node without a leader has shed.
const unavailableReplyLifetime = 15 * time.Second

// Status is what a user should be shown.
type Status = status.Status

func (e *Engine) publishChanges() {
	e.saveState()
	if settings, hasChanged := e.intents.TakeSettings(); hasChanged {
		e.output.SettingsChanged(settings)
	}
	publishTracks(e)
	code, reason := e.deriveStatus()
	described := e.tracks.GetMain()
	if frozen, frozenCode, frozenReason := e.tracks.FindFrozenMain(e.now); frozen != nil && code == wire.Status_HEALTHY {
		described, code, reason = frozen, frozenCode, frozenReason
	} else if code == wire.Status_HEALTHY && e.publisher.IsInOutage() && e.monitor.GetEvidencePath(wire.ProofAny) == 0 {
		// Only a main picture can make an outage that the recovery lacks. It too ends only with evidence under this epoch.
		code, reason = wire.Status_RECOVERING, wire.Reason_VIDEO_STALLED
	}
	if e.lifecycle == running && e.channel.IsTokenRevoked() {
		reason = wire.Reason_UNAUTHORIZED
	}
	e.plane.GetTransfers().SetDiskTimeoutSuspended(code != wire.Status_HEALTHY && code != wire.Status_PAUSED)
	if e.publisher.IsDue(e.now, code, reason, e.findAudioReason()) || e.publisher.OmitsSFU(e.usesSFU) {
		if current := e.describeStatus(code, reason, described); e.publisher.Publish(e.now, current) {
			e.output.StatusChanged(current)
		}
	}
	if report := e.publisher.TakeReport(e.authority.GetConfirmedEpoch(), e.freezes.HasOpenFreeze()); report != nil {
		e.channel.SetReport(report)
	}
}

// getEvidenceAge implements channel.Channel.GetEvidenceAge. The field peer learns of a frame a round trip
// after its capture, so only the expert's lease counts from the video. The server's health needs both leases.
func (e *Engine) getEvidenceAge(now time.Duration) time.Duration {
	return e.monitor.GetEvidenceAge(now, e.config.Role.ReceivesVideo())
}

func (e *Engine) deriveStatus() (wire.Status, wire.Reason) {
	code, reason := e.recovery.GetStatus(e.now)
	switch {
	case e.lifecycle != running:
		return wire.Status_ENDED, e.endReason
	case code != wire.Status_HEALTHY:
		return code, cmp.Or(e.findServerDelay(), reason)
	case isDeparting(e):
		return wire.Status_PAUSED, cmp.Or(e.getFileHealth().Backpressure, wire.Reason_UPLOADS_PENDING)
	case e.use.isIdle():
		return wire.Status_PAUSED, cmp.Or(e.findAudioOrFileFault(), wire.Reason_LEG_IDLE)
	case e.intents.GetRemote().GetVideoDisabled() && !e.config.Video.Disabled:
		return wire.Status_PAUSED, cmp.Or(e.findAudioOrFileFault(), wire.Reason_VIDEO_DISABLED)
	case e.intents.GetRemote().GetVideoPaused() && e.findVideoFault() == wire.Reason_PEER_ABSENT:
		// An SFU pauses a leg whose video has no sender or no viewer.
		return wire.Status_PAUSED, cmp.Or(e.getFileHealth().Backpressure, wire.Reason_PEER_ABSENT)
	case e.intents.IsVideoPaused() || !e.recovery.IsSustained():
		// Resumed video stays paused until it moves, or until it stalls.
		return wire.Status_PAUSED, cmp.Or(e.findAudioOrFileFault(), wire.Reason_USER_PAUSED)
	case e.findVideoFault() == wire.Reason_LOW_BANDWIDTH:
		reason = wire.Reason_LOW_BANDWIDTH
	}
	return code, cmp.Or(e.findAudioOrFileFault(), reason)
}

// findAudioOrFileFault puts a blocked local disk first, because its user must act within transfer.DiskTimeout.
func (e *Engine) findAudioOrFileFault() wire.Reason {
	if sending, receiving := e.plane.GetFileHealth(); sending.IsDiskBlocked || receiving.IsDiskBlocked {
		return wire.Reason_STORAGE_BACKPRESSURE
	}
	return cmp.Or(e.findAudioFault(), e.getFileHealth().Backpressure)
}

// findServerDelay returns why the session waits for the server or the other user, or NO_REASON.
func (e *Engine) findServerDelay() wire.Reason {
	admission := e.channel.GetResult(slotAdmittedBegin)
	switch {
	case e.authority.IsPeerAbsent() || e.intents.GetRemote().GetLeft():
		return wire.Reason_PEER_ABSENT
	case e.isPeerClosed():
		return e.peerClosure.getReason()
	case e.channel.LacksRelay(slotAdmittedBegin):
		return wire.Reason_RELAY_UNAVAILABLE
	case admission == wire.Result_QUEUED || admission == wire.Result_RETRY_LATER || e.channel.IsJoinRefused():
		return wire.Reason_ADMISSION_QUEUED
	case admission == wire.Result_UNAVAILABLE && e.now-e.channel.GetHeardAt() < unavailableReplyLifetime:
		return wire.Reason_REGISTRY_UNAVAILABLE
	case e.authority.GetGeneration() == 0 && e.channel.GetFailure() != "":
		return wire.Reason_SIGNALING_UNREACHABLE
	default:
		return wire.Reason_NO_REASON
	}
}

// describeStatus takes the fields about video from picture.
func (e *Engine) describeStatus(code wire.Status, reason wire.Reason, picture track.Track) Status {
	described := Status{Status: code, Reason: reason, UsesSFU: e.usesSFU, Uplink: e.delivery.Uplink}
	if path := e.delivery.Route.Path; path != 0 {
		if evidencePath := e.monitor.GetEvidencePath(wire.ProofAny); e.paths.IsOpen(evidencePath) {
			path = evidencePath
		}
		described.Path = e.authority.GetGrant().GetPathKind(path)
	}
	if code != wire.Status_ENDED {
		described.AudioReason, described.AudioDelay = e.findAudioReason(), e.playout.GetExcessiveDelay(e.now)
		isEnabled := e.intents.IsVideoEnabled()
		described.CaptureUnverified, described.Thumbnail = isEnabled && picture.IsCaptureUnverified(), isEnabled && picture.ShowsThumbnail()
		described.InBackground = described.IsPictureMissing() && picture.IsInBackground(e.now)
	}
	switch {
	case code == wire.Status_ENDED:
		described.Detail = e.endDetail
	case reason == wire.Reason_UNAUTHORIZED:
		described.Detail = "the token was issued before the cluster was restored, and the application has supplied no newer one"
	case reason == wire.Reason_VIDEO_LATE:
		described.FrameAge, described.Detail = picture.GetFrameAge(), picture.DescribeCamera(e.now, reason)
	case reason == wire.Reason_CAPTURE_STALLED || reason == wire.Reason_PUBLISHER_STALLED || reason == wire.Reason_LOW_BANDWIDTH:
		described.Detail = picture.DescribeCamera(e.now, reason)
	case reason == wire.Reason_SPEAKER_STALLED:
		described.Detail = e.describeSpeakerFault()
	case reason == wire.Reason_AUDIO_STALLED && e.localAudio.IsMissing(e.now):
		described.Detail = "the local microphone supplies no audio"
	case reason == wire.Reason_AUDIO_STALLED:
		described.Detail = "no audio arrives from the other peer"
	case reason == wire.Reason_UPLOADS_PENDING && e.plane.GetTransfers().Sender.IsBackgroundMetered():
		described.Detail = "the recording's upload waits for an uplink that is not metered"
	case code == wire.Status_HEALTHY || code == wire.Status_PAUSED:
		described.Detail = e.intents.DescribeUnprovenChoices()
	default:
		causes := []string{e.channel.GetFailure(), e.failures.String()}
		described.Detail = strings.Join(slices.DeleteFunc(causes, func(cause string) bool { return cause == "" }), "; ")
	}
	return described
}
