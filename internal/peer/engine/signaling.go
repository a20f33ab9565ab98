package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/probe"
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
	slotFreezes
	slotConfirmGrant
	slotConfirmation
)

// BuildEarlyHello returns the hello that the upgrade request of the dial id may carry, or nil. Only the first dial
// has one: a node sends to the highest socket sequence, and a later dial that is abandoned must not have that.
func (e *Engine) BuildEarlyHello(id channel.SocketID) *wire.Hello {
	if id != 1 || !e.channel.GetRequest(slotAdmittedBegin).EqualVT(wire.NewJoinRequest()) {
		return nil
	}
	hello := e.channel.Hello.CloneVT()
	hello.SocketSequence = uint64(id)
	return hello
}

// IsDialDeferrable is [channel.Channel.IsDialDeferrable].
func (e *Engine) IsDialDeferrable() bool { return e.channel.IsDialDeferrable() }

// HandleSocketConnect is [channel.Channel.HandleSocketConnect].
func (e *Engine) HandleSocketConnect(now time.Duration, id channel.SocketID) {
	e.channel.HandleSocketConnect(now, id)
}

// HandleSocketOpen reports that a dial completed. uplink is empty if it is unknown.
func (e *Engine) HandleSocketOpen(now time.Duration, id channel.SocketID, uplink string) {
	e.channel.HandleSocketOpen(now, id, uplink)
}

// HandleSocketClose reports a failed dial or a broken socket. cause is empty if it is unknown.
func (e *Engine) HandleSocketClose(now time.Duration, id channel.SocketID, cause string) {
	e.channel.HandleSocketClose(now, id, cause)
}

// SetToken answers Output.FetchToken. After a failure the engine asks again by itself.
func (e *Engine) SetToken(token string) { e.channel.SetToken(token) }

// AddNodeURLs answers Config.FetchNodeURLs.
func (e *Engine) AddNodeURLs(nodeURLs []string) { e.channel.AddNodeURLs(nodeURLs) }

// HandleMessage handles a message from a signaling node and keeps parts of it.
func (e *Engine) HandleMessage(now time.Duration, id channel.SocketID, message *wire.ServerMessage) {
	e.now = now
	// Without a registry, a socket that has been replaced may be the only one.
	e.handleDeviceStops(message.DeviceChoices)
	if !e.channel.HandleMessage(now, id, message) {
		return
	}
	e.state.setNodeURLs(message.Welcome.ListTaggedURLs())
	// The reply is taken first, because the update may cancel its request.
	answered := e.channel.HandleReply(now, message.Reply)
	if message.Update != nil {
		e.handleUpdate(message.Update)
	}
	e.handleEndAnnouncement(message.Page.GetEndReason())
	e.freezes.HandleMessage(now, message, answered.GetRecordFreezes())
	e.outcomes.confirmer.HandleReply(answered.GetConfirmTransfers())
	if message.Reply.GetResult() == wire.Result_STALE {
		e.planner.HandleRefusal(answered.GetAddPath())
		e.authority.HandleStaleReply(answered.GetEpoch())
	}
	if answered.GetChangeTransfers() != nil {
		e.plane.SetSaveInterval(time.Duration(message.Reply.DelayMs) * time.Millisecond)
		e.plane.HandleChangesReply(now, message.Reply.Result, message.Reply.Message)
	}
	if message.Signal != nil && e.signals.HandleSignal(now, message.Signal) {
		e.control.HandleSignal(now, message.Signal)
	} else if message.Signal != nil {
		e.control.HandlePresence(now, message.Signal, assumedRoundTrip)
	}
	e.tickets.HandleTicket(now, message.Ticket)
	e.peerClosure.handleMessage(e.now, message)
	if message.Error != nil {
		e.handleRefusal(message.Error)
	}
}

func (e *Engine) handleRefusal(refusal *wire.SocketError) {
	switch refusal.Code {
	case wire.ErrorCode_INSTANCE_REPLACED:
		e.end(stopped, wire.Reason_REPLACED, refusal.Message)
	case wire.ErrorCode_SESSION_NOT_FOUND:
		e.plane.GetTransfers().HandleDeletion(refusal)
		e.handleSessionDeletion(refusal.Message)
	case wire.ErrorCode_TOKEN_EXPIRED:
		// An instance that was accepted once keeps its paths, and its status has the reason.
		if e.authority.GetGeneration() == 0 && e.channel.IsTokenRevoked() {
			e.end(stopped, wire.Reason_UNAUTHORIZED, refusal.Message)
		}
	case wire.ErrorCode_TOKEN_INVALID, wire.ErrorCode_VERSION_UNSUPPORTED:
		// An instance that was accepted once keeps trying, through a key rotation or an upgrade.
		if e.authority.GetGeneration() == 0 && e.channel.IsRefusalFinal() && !e.channel.AwaitsToken(e.now) {
			e.end(stopped, wire.Reason_UNAUTHORIZED, refusal.Message)
		}
	}
}

func (e *Engine) handleUpdate(update *wire.Update) {
	if !e.checkSessionIdentity(update) {
		return
	}
	e.intents.SetMinTokenIssuedAt(update.MinTokenIssuedAt)
	for _, peer := range update.Peers {
		e.handlePeer(peer)
	}
	if e.plane.GetTransfers().HandleSenderDecisions(update) && e.lifecycle == confirming {
		e.endTransfers()
	}
	hasGap := update.BaseVersion > e.channel.KnownVersion
	if hasGap && (e.authority.GetGeneration() == 0 || update.EndReason != wire.Reason_NO_REASON) {
		// The lost update may hold this instance's generation, without which it cannot
		// enter an epoch, or the final state of a transfer. The next report fetches both.
		return
	}
	// An update that predates this instance's registration must not count as known.
	if !hasGap && !e.channel.IsListIncomplete() &&
		(e.authority.GetGeneration() != 0 || update.EndReason != wire.Reason_NO_REASON) {
		e.channel.KnownVersion = max(e.channel.KnownVersion, update.Version)
	}
	if update.Legs != nil && e.config.LegsChanged != nil {
		e.config.LegsChanged(update.Legs)
	}
	for _, config := range update.PathConfigs {
		config.IsRemoteBrowser = e.remoteInstance.GetIsBrowser()
	}
	e.paths.AddConfigs(update.PathConfigs)
	grant := update.Grant
	if update.EndReason != wire.Reason_NO_REASON && e.isAnnouncingLeave() {
		// The final grant would close the paths.
		grant, e.leaveDeadline = nil, cmp.Or(e.leaveDeadline, e.now+leaveAnnouncementTimeout)
	}
	if previous := e.authority.GetNewest(); e.authority.HandleRegistryGrant(grant, e.getAdoptionTime(grant)) {
		e.handleNewestGrant(previous)
	}
	if len(update.PathConfigs) > 0 {
		e.synchronizePaths()
	}
	if e.channel.IsListIncomplete() {
		return
	}
	e.handleTransferChanges(update.Transfers)
	e.departure.handleUpdate(e, update)
	e.state.recordUpdate(update, e.channel.KnownVersion)
	if update.EndReason != wire.Reason_NO_REASON {
		e.handleSessionEnd(update.EndReason)
	}
}

func (e *Engine) handlePeer(peer *wire.Peer) {
	switch generation := e.authority.GetGeneration(); {
	case peer.Role != e.config.Role:
		e.authority.HandleRegistration(peer)
		e.intents.HandleRemotePeer(peer)
		// From the first epoch on, forgetRemoteInstance discards the speech for an earlier listener.
		if e.remoteInstance != nil && e.remoteInstance.Id != peer.Instance.GetId() && !e.authority.IsAdmitted() {
			e.plane.DiscardAudio()
		}
		e.remoteInstance = peer.Instance
	case peer.Instance.GetId() == e.config.Instance.Id:
		e.authority.HandleRegistration(peer)
		e.intents.HandleLocalPeer(peer)
		e.state.SessionKnown, e.channel.Hello.SessionKnown = true, true
	case generation != 0 && peer.Generation > generation:
		e.end(stopped, wire.Reason_REPLACED, "")
	}
	e.applyIntents()
}

// advanceChannel sends what is due through signaling and returns the channel's deadline.
func (e *Engine) advanceChannel() time.Duration {
	media := e.getMediaState()
	e.channel.SetMedia(e.now, media.ConsiderFade(e.delivery.IsFading, e.now-e.delivery.ReceivedAt), e.delivery.Uplink)
	if e.delivery.IsFading && !probe.IsRecent(e.now, e.delivery.ReachedAt+e.delivery.RoundTrip) {
		e.channel.HandleHeldLink(e.now)
	}
	isLinkScarce := e.delivery.IsScarce && probe.IsRecent(e.now, e.delivery.ReceivedAt)
	e.channel.SetLinkScarce(isLinkScarce)
	e.signals.SetLinkScarce(isLinkScarce)
	e.channel.SetMediaRelay(e.now, e.paths.GetRelayID(e.delivery.Route.Path))
	var signal *wire.Signal
	if e.usesPaths() && e.lifecycle < confirming && e.channel.IsResponsive(e.now) {
		isStalled := e.authority.IsSettled() && (media == channel.MediaAbsent || media == channel.MediaSilent)
		e.signals.SetPacing(e.channel.GetNodeAllowance(), isStalled && !e.isReceiving())
		signal = e.signals.TakeSignal(e.now, e.getRoundTrip(), isStalled)
		e.control.FillSignal(e.now, signal)
		if faulty := e.plane.AuditRelays(e.now); faulty != 0 {
			signal = cmp.Or(signal, new(wire.Signal))
			signal.FaultyPath = uint32(faulty)
		}
		if signal == nil {
			signal = e.tickets.TakeTicketRequest(e.now)
		}
	}
	deadline := e.channel.Advance(e.now, signal)
	if e.sendPeerMessage() {
		deadline = e.now + time.Millisecond
	}
	for _, frame := range e.channel.TakeFrames() {
		e.plane.SendTunnelFrame(frame)
		deadline = e.now + time.Millisecond
	}
	return deadline
}

func (e *Engine) getMediaState() channel.MediaState {
	switch {
	case e.delivery.Route.Path == 0:
		return channel.MediaAbsent
	case ladder.IsCongested(e.now-e.delivery.ReceivedAt, e.getQueueDelay()):
		// The queue delays the socket too, and the handshakes of a new one would add to it.
		return channel.MediaFlowing
	case !e.isReceiving():
		return channel.MediaSilent
	case !e.recovery.IsSustained() && ladder.IsRecoverable(e.recovery.GetCause()):
		return channel.MediaAbsent
	case e.getFileHealth().Expected:
		return channel.MediaTransferring
	default:
		return channel.MediaFlowing
	}
}

// submit sends request under the newest epoch unless slot is occupied.
func (e *Engine) submit(slot channel.Slot, request *wire.Request) {
	if e.channel.IsFree(e.now, slot) {
		request.Epoch = e.authority.GetNewest().GetEpoch()
		e.channel.Submit(slot, request)
	}
}

// cancelFencedRequests drops the requests that a new epoch has made stale.
func (e *Engine) cancelFencedRequests() {
	if e.channel.GetRequest(slotTransfers) != nil {
		e.plane.HandleChangesReply(e.now, wire.Result_STALE, "")
	}
	e.channel.Cancel(
		slotBegin, slotComplete, slotAddDirect, slotAddRelay, slotDropPath, slotIntent, slotTransfers, slotFreezes)
}

// cancelObsoleteAdmission drops a queued step once the session has recovered or escalated.
func (e *Engine) cancelObsoleteAdmission(previous, next *wire.Grant) {
	changed := next.Epoch != previous.GetEpoch()
	recovered := next.Outcome == wire.Outcome_RECOVERED && (changed || previous.GetOutcome() != next.Outcome)
	generation := e.authority.GetGeneration()
	named := generation != 0 && next.GetGeneration(e.config.Role) == generation
	if named && (recovered || changed && next.Step > wire.Step_WAIT) {
		e.channel.Cancel(slotAdmittedBegin)
	}
}
