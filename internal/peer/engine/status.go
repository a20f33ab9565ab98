package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// degradedTimeout is the time from the last evidence to the degraded status:
// the promised 15 s less a margin for late timers and delayed reports.
const degradedTimeout = 14 * time.Second

// confirmationTimeout is how long sustained evidence may lack the registry's
// confirmation before the registry is named as the reason.
const confirmationTimeout = time.Second

// Status is what a user should be shown.
type Status struct {
	Status wire.Status
	Reason wire.Reason
	// Path is the kind of path that carries media, or NO_PATH_KIND.
	Path wire.PathKind
	// Detail is the server's explanation of an ended session or a refused token, if it gave one.
	Detail string
}

// publishedState is what the driver has been told.
type publishedState struct {
	status   Status
	settings Settings
	epoch    wire.Epoch
}

func (e *Engine) publishChanges() {
	p := &e.published
	if e.stateChanged && e.endReason != wire.Reason_REPLACED {
		e.stateChanged = false
		e.intents.CopyTo(e.state)
		// Marshaling into a new buffer cannot fail.
		encoded, _ := e.state.MarshalVT()
		e.output.SaveState(encoded)
	}
	if settings := (Settings{Local: e.intents.GetLocal(), Remote: e.intents.GetRemote()}); settings != p.settings {
		p.settings = settings
		e.output.SettingsChanged(settings)
	}
	status := Status{Detail: cmp.Or(e.endDetail, e.channel.GetTokenRefusal())}
	status.Status, status.Reason = e.deriveStatus()
	if sending := e.paths.sending; sending != nil {
		status.Path = sending.Kind
	}
	if status.Status != p.status.Status || status.Reason != p.status.Reason || e.getEpoch() != p.epoch {
		p.epoch = e.getEpoch()
		e.channel.SetReport(&wire.Report{Epoch: uint64(p.epoch), Status: status.Status, Reason: status.Reason})
	}
	if status != p.status {
		p.status = status
		e.output.StatusChanged(status)
	}
}

func (e *Engine) deriveStatus() (wire.Status, wire.Reason) {
	r := &e.recovery
	switch {
	case e.hasEnded():
		return wire.Status_ENDED, e.endReason
	case r.active && e.isDue(r.since+degradedTimeout):
		return wire.Status_DEGRADED, e.explainOutage()
	case r.firstJoin:
		return wire.Status_CONNECTING, e.explainOutage()
	case r.active:
		return wire.Status_RECOVERING, e.explainOutage()
	case e.intents.IsVideoPaused() || !r.sustained:
		// Resumed video stays paused until it moves, or until it stalls.
		return wire.Status_PAUSED, wire.Reason_USER_PAUSED
	default:
		return wire.Status_HEALTHY, cmp.Or(e.getFileHealth().Backpressure, wire.Reason_FRESH_EVIDENCE)
	}
}

func (e *Engine) explainOutage() wire.Reason {
	r := &e.recovery
	admission := e.channel.GetResult(slotAdmittedBegin)
	switch {
	case e.isPeerAbsent():
		return wire.Reason_PEER_ABSENT
	case admission == wire.Result_QUEUED || admission == wire.Result_RETRY_LATER || e.channel.IsJoinRefused():
		return wire.Reason_ADMISSION_QUEUED
	case r.sustained && e.now-r.unsustainedAt >= confirmationTimeout:
		return wire.Reason_REGISTRY_UNAVAILABLE
	case r.firstJoin && (r.cause == wire.Reason_HEARTBEAT_STALLED || r.cause == wire.Reason_VIDEO_STALLED):
		return wire.Reason_JOINING
	default:
		return r.cause
	}
}

// isPeerAbsent is true while the other peer has never opened the session.
func (e *Engine) isPeerAbsent() bool {
	return e.authority.generation != 0 && e.authority.remoteGeneration == 0
}
