package engine

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/status"
	"github.com/galewright/galewright/internal/wire"
)

// unavailableReplyLifetime is the silence of all nodes after which their last reply no longer
// explains the status. It outlasts the dials of a peer that a node without a leader has shed.
const unavailableReplyLifetime = 15 * time.Second

// Status is what a user should be shown.
type Status = status.Status

func (e *Engine) publishChanges() {
	e.saveState()
	if e.intents.TakeChange() {
		e.output.SettingsChanged(Settings{Local: e.intents.GetLocal(), Remote: e.intents.GetRemote()})
	}
	code, reason := e.deriveStatus()
	e.plane.GetTransfers().SetDiskTimeoutSuspended(code != wire.Status_HEALTHY && code != wire.Status_PAUSED)
	if e.publisher.IsDue(e.now, code, reason, e.findAudioReason()) {
		if current := e.describeStatus(code, reason); e.publisher.Publish(e.now, current) {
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
	return e.monitor.GetEvidenceAge(now, e.config.Role == wire.Role_EXPERT)
}

func (e *Engine) deriveStatus() (wire.Status, wire.Reason) {
	code, reason := e.recovery.GetStatus(e.now)
	switch {
	case e.lifecycle != running:
		return wire.Status_ENDED, e.endReason
	case code != wire.Status_HEALTHY:
		return code, cmp.Or(e.findServerDelay(), reason)
	case e.intents.GetRemote().GetVideoDisabled() && !e.config.Video.Disabled:
		return wire.Status_PAUSED, cmp.Or(e.findAudioOrFileFault(), wire.Reason_VIDEO_DISABLED)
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
	case e.authority.IsPeerAbsent() || e.isPeerClosed() || e.intents.GetRemote().GetLeft():
		return wire.Reason_PEER_ABSENT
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

func (e *Engine) describeStatus(code wire.Status, reason wire.Reason) Status {
	described := Status{Status: code, Reason: reason, Uplink: e.delivery.Uplink}
	if path := e.delivery.Route.Path; path != 0 {
		if evidencePath := e.monitor.GetEvidencePath(wire.ProofAny); e.paths.IsOpen(evidencePath) {
			path = evidencePath
		}
		described.Path = e.authority.GetGrant().FindPath(path).GetKind()
	}
	if code != wire.Status_ENDED {
		described.AudioReason, described.AudioDelay = e.findAudioReason(), e.playout.GetExcessiveDelay(e.now)
	}
	switch {
	case code == wire.Status_ENDED:
		described.Detail = e.endDetail
	case reason == wire.Reason_VIDEO_LATE:
		described.FrameAge = e.getFrameAge()
	case reason == wire.Reason_SPEAKER_STALLED:
		described.Detail = e.describeSpeakerFault()
	case reason == wire.Reason_AUDIO_STALLED && e.localAudio.IsMissing(e.now):
		described.Detail = "the local microphone supplies no audio"
	case reason == wire.Reason_AUDIO_STALLED:
		described.Detail = "no audio arrives from the other peer"
	case code != wire.Status_HEALTHY && code != wire.Status_PAUSED:
		causes := []string{e.channel.GetFailure(), e.failures.String()}
		described.Detail = strings.Join(slices.DeleteFunc(causes, func(cause string) bool { return cause == "" }), "; ")
	}
	return described
}
