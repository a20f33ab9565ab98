//go:build js && wasm

package main

import (
	"strings"

	"github.com/galewright/galewright/internal/peer/browser/filestore"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// callPage sends a command to the page's thread, which owns the peer connections.
func (p *peer) callPage(method string, arguments ...any) {
	p.host.Get("page").Call(method, arguments...)
}

func (p *peer) DialSocket(id channel.SocketID, nodeURL string, _ int) {
	p.host.Call("dialSocket", uint64(id), wire.FormatSocketURL(nodeURL))
}

func (p *peer) CloseSocket(id channel.SocketID) { p.host.Call("closeSocket", uint64(id)) }

func (p *peer) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	// Marshaling into a new buffer cannot fail.
	encoded, _ := message.MarshalVT()
	p.host.Call("sendMessage", uint64(id), exportBytes(encoded))
}

func (p *peer) FetchToken() { p.callPage("fetchToken") }

func (p *peer) OpenPath(config *wire.PathConfig) {
	p.callPage("openPath", map[string]any{
		"id": config.Id, "kind": exportEnum(config.Kind), "serverUrls": exportList(config.ServerUrls, strings.Clone),
		"username": config.Username, "password": config.Password,
	})
}

func (p *peer) ClosePath(id wire.PathID) {
	p.host.Call("closePath", uint32(id))
	p.callPage("closePath", uint32(id))
}

func (p *peer) SetRemoteDescription(id wire.PathID, payload []byte) {
	p.callPage("setRemoteDescription", uint32(id), string(payload))
}

func (p *peer) SendDatagrams(id wire.PathID, datagrams []wire.Datagram) {
	for _, datagram := range datagrams {
		p.host.Call("sendDatagram", uint32(id), exportBytes(datagram.Bytes), wire.DatagramKind(datagram.Bytes[0]) == wire.KindSegment)
	}
}

func (p *peer) SelectMediaPath(id wire.PathID) { p.callPage("selectVideoPath", uint32(id)) }

// SetConditions needs no action, because the browser paces and repairs video itself.
func (*peer) SetConditions(wire.PathID, transport.Conditions) {}

func (p *peer) configureEncoder(id wire.PathID, bitrate wire.Bitrate, keyframe bool) {
	p.callPage("configureEncoder", uint32(id), int64(bitrate), keyframe)
}

func (p *peer) SaveState(state []byte) { p.host.Call("saveState", exportBytes(state)) }

func (p *peer) StartOperation(operation transfer.Operation) {
	p.host.Call("trackOperation", startPromise(func() (any, error) {
		result := p.executor.Execute(operation)
		engineMutex.Lock()
		defer engineMutex.Unlock()
		p.engine.OperationCompleted(getTime(), result)
		return nil, nil
	}))
}

func (p *peer) StatusChanged(status engine.Status) {
	exported := map[string]any{"status": exportEnum(status.Status), "reason": exportEnum(status.Reason), "path": nil, "detail": status.Detail}
	if status.Path != wire.PathKind_NO_PATH_KIND {
		exported["path"] = exportEnum(status.Path)
	}
	p.callPage("statusChanged", exported)
}

func (p *peer) SettingsChanged(settings engine.Settings) {
	p.callPage("settingsChanged", map[string]any{"local": exportIntent(settings.Local), "remote": exportIntent(settings.Remote)})
}

func exportIntent(intent *wire.Intent) map[string]any {
	return map[string]any{
		"videoPaused": intent.GetVideoPaused(), "muted": intent.GetMuted(),
		"pausedTransfers": exportList(intent.GetPausedTransfers(), func(id uint64) string { return filestore.FormatID(wire.TransferID(id)) }),
	}
}

func (p *peer) GrantAdopted(grant *wire.Grant) {
	if grant.Epoch != 0 {
		p.callPage("attemptChanged", map[string]any{
			"epoch": grant.Epoch, "step": exportEnum(grant.Step), "outcome": exportEnum(grant.Outcome), "reason": exportEnum(grant.Reason),
		})
	}
}

// ResetDecoder needs no action: each path has its own decoder, and a rejoin opens new paths.
func (*peer) ResetDecoder() {}

func (p *peer) EngineStopped() { p.host.Call("engineStopped") }
