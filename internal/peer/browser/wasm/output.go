//go:build js && wasm

package main

import (
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// callPage sends a command to the page's thread.
func (p *peer) callPage(method string, arguments ...any) {
	p.host.Get("page").Call(method, arguments...)
}

func (p *peer) SaveState(state []byte) {
	p.host.Call("saveState", exportBytes(state))
	p.releaseOffersAfterWrite()
}

func (p *peer) StartOperation(operation transfer.Operation) {
	p.host.Call("trackOperation", startPromise(func() (any, error) {
		if operation.IsLast {
			_, _ = awaitPromise(p.host.Call("waitForTransferReports")) // It never rejects.
		}
		result := transfer.Result{Operation: operation}
		if operation.Kind == transfer.AwaitState {
			_, result.Err = awaitPromise(p.host.Call("waitForState"))
		} else {
			result = p.executor.Execute(operation)
		}
		if operation.IsLast && operation.Kind == transfer.CloseSource {
			p.removeSource(operation.Transfer)
		}
		engineMutex.Lock()
		defer engineMutex.Unlock()
		p.engine.HandleOperationResult(getTime(), result)
		return nil, nil
	}))
}

func (p *peer) StatusChanged(status engine.Status) {
	exported := map[string]any{
		"status": exportEnum(status.Status), "reason": exportEnum(status.Reason), "path": nil,
		"uplink": status.Uplink, "frameAge": exportMilliseconds(status.FrameAge), "detail": status.Detail,
		"audioReason": nil, "audioDelay": exportMilliseconds(status.AudioDelay),
		"captureUnverified": status.CaptureUnverified, "thumbnail": status.Thumbnail,
		"usesSfu": status.UsesSFU, "inBackground": status.InBackground,
		"isRecorded": status.IsRecorded, "recordingBacklogSize": status.RecordingBacklogSize,
		"isRecordingBacklogMetered": status.IsRecordingBacklogMetered,
	}
	if status.Path != wire.PathKind_NO_PATH_KIND {
		exported["path"] = exportEnum(status.Path)
	}
	if status.AudioReason != wire.Reason_NO_REASON {
		exported["audioReason"] = exportEnum(status.AudioReason)
	}
	p.callPage("statusChanged", exported)
}

func (p *peer) SettingsChanged(settings engine.Settings) {
	p.callPage("settingsChanged", map[string]any{
		"local": exportIntent(settings.Local), "remote": exportIntent(settings.Remote),
		"otherDeviceMaySend": settings.OtherDeviceMaySend,
	})
}

func exportIntent(intent *wire.Intent) map[string]any {
	return map[string]any{
		"videoPaused": intent.GetVideoPaused(), "muted": intent.GetMuted(), "finishesUploads": intent.GetFinishesUploads(),
		"pauseOrigin": exportEnum(intent.GetOrigin(wire.Setting_PAUSE_VIDEO)),
		"muteOrigin":  exportEnum(intent.GetOrigin(wire.Setting_MUTE)),
		"pausedTransfers": exportList(intent.GetPausedTransfers(), func(id uint64) string {
			return wire.TransferID(id).String()
		}),
	}
}

func (p *peer) GrantAdopted(grant *wire.Grant) {
	if grant.Epoch != 0 {
		p.callPage("attemptChanged", map[string]any{
			"epoch": grant.Epoch, "step": exportEnum(grant.Step),
			"outcome": exportEnum(grant.Outcome), "reason": exportEnum(grant.Reason),
		})
	}
}

func (p *peer) DeliverMessage(message wire.Message) {
	p.host.Call("deliverMessage", message.Topic, exportBytes(message.Payload), message.LatestValue, message.Sender, p.engine.IsRoster(message))
}

func (p *peer) EngineStopped() { p.host.Call("engineStopped") }
