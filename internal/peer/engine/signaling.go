package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// The purposes of registry requests. Each request is derived from current
// state, so a cancelled or rejected one reappears if it is still needed.
const (
	slotBegin channel.Slot = iota
	slotAdmittedBegin
	slotComplete
	slotAddDirect
	slotAddRelay
	slotDropPath
	slotIntent
	slotTransfers
)

// SocketOpened reports that a dial completed.
func (e *Engine) SocketOpened(now time.Duration, id channel.SocketID) {
	e.channel.SocketOpened(now, id)
}

// SocketClosed reports a failed dial or a broken socket.
func (e *Engine) SocketClosed(now time.Duration, id channel.SocketID) {
	e.channel.SocketClosed(now, id)
}

// TokenFetched answers Output.FetchToken. After a failure the engine asks again by itself.
func (e *Engine) TokenFetched(token string) { e.channel.TokenFetched(token) }

// MessageReceived handles a message from a signaling node and keeps parts of it.
func (e *Engine) MessageReceived(now time.Duration, id channel.SocketID, message *wire.ServerMessage) {
	e.now = now
	if !e.channel.MessageReceived(now, id, message) {
		return
	}
	// The reply is taken first, because the update may cancel its request.
	answered := e.channel.ReplyReceived(now, message.Reply)
	if message.Update != nil {
		e.updateReceived(message.Update)
	}
	if answered.GetChangeTransfers() != nil {
		e.plane.ChangesAnswered(now, message.Reply.Result, message.Reply.Message)
	}
	if message.Signal != nil {
		e.signalReceived(message.Signal)
	}
	if message.Error != nil {
		e.socketRefused(message.Error)
	}
}

func (e *Engine) socketRefused(refusal *wire.SocketError) {
	switch refusal.Code {
	case wire.ErrorCode_INSTANCE_REPLACED:
		e.stop(wire.Reason_REPLACED, refusal.Message)
	case wire.ErrorCode_SESSION_NOT_FOUND:
		e.endSession(wire.Reason_EXPIRED, refusal.Message)
	case wire.ErrorCode_TOKEN_INVALID, wire.ErrorCode_VERSION_UNSUPPORTED:
		// An instance that was accepted once keeps trying, through a key rotation or an upgrade.
		if e.authority.generation == 0 {
			e.stop(wire.Reason_UNAUTHORIZED, refusal.Message)
		}
	}
}

func (e *Engine) updateReceived(update *wire.Update) {
	for _, peer := range update.Peers {
		e.peerUpdated(peer)
	}
	hasGap := update.BaseVersion > e.channel.KnownVersion
	if hasGap && (e.authority.generation == 0 || update.EndReason != wire.Reason_NO_REASON) {
		// The lost update may hold this instance's generation, without which it cannot
		// enter an epoch, or the final state of a transfer. The next report fetches both.
		return
	}
	// An update that predates this instance's registration must not count as known.
	if !hasGap && e.authority.generation != 0 {
		e.channel.KnownVersion = max(e.channel.KnownVersion, update.Version)
	}
	e.paths.configs = append(e.paths.configs, update.PathConfigs...)
	e.grantReceived(update.Grant)
	e.synchronizePaths()
	for _, record := range update.Transfers {
		e.plane.TransferChanged(record)
	}
	if update.EndReason != wire.Reason_NO_REASON {
		e.endSession(update.EndReason, "")
	}
}

// HasSessionEnded reports whether the registry has ended the session, so that no instance can resume it.
func (e *Engine) HasSessionEnded() bool { return e.authority.sessionEnded }

func (e *Engine) endSession(reason wire.Reason, detail string) {
	e.authority.sessionEnded = true
	e.plane.EndSession()
	e.stop(reason, detail)
}

func (e *Engine) peerUpdated(peer *wire.Peer) {
	a := &e.authority
	switch {
	case peer.Role != e.config.Role:
		a.remoteGeneration = max(a.remoteGeneration, peer.Generation)
		e.intents.RemotePeerUpdated(peer)
	case peer.Instance.GetId() == e.config.Instance.Id:
		a.generation = peer.Generation
		e.intents.LocalPeerUpdated(peer)
		e.state.SessionKnown, e.channel.Hello.SessionKnown, e.stateChanged = true, true, true
	case a.generation != 0 && peer.Generation > a.generation:
		e.stop(wire.Reason_REPLACED, "")
	}
	e.applyIntents()
}

// submit sends request under the newest epoch unless slot is occupied.
func (e *Engine) submit(slot channel.Slot, request *wire.Request) {
	if e.channel.IsFree(e.now, slot) {
		request.Epoch = e.authority.newest.GetEpoch()
		e.channel.Submit(slot, request)
	}
}

// cancelFencedRequests drops the requests that a new epoch has made stale.
func (e *Engine) cancelFencedRequests() {
	if e.channel.GetRequest(slotTransfers) != nil {
		e.plane.ChangesAnswered(e.now, wire.Result_STALE, "")
	}
	e.channel.Cancel(slotBegin, slotComplete, slotAddDirect, slotAddRelay, slotDropPath, slotIntent, slotTransfers)
}

// cancelObsoleteAdmission drops a queued step once the session has recovered or escalated.
func (e *Engine) cancelObsoleteAdmission(previous, next *wire.Grant) {
	changed := next.Epoch != previous.GetEpoch()
	recovered := next.Outcome == wire.Outcome_RECOVERED && (changed || previous.GetOutcome() != next.Outcome)
	named := next.GetGeneration(e.config.Role) == e.authority.generation
	if named && (recovered || changed && next.Step > wire.Step_WAIT) {
		e.channel.Cancel(slotAdmittedBegin)
	}
}
