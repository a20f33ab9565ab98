package engine

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/wire"
)

// isAdmitted reports whether this instance may use paths.
func (e *Engine) isAdmitted() bool { return e.lifecycle == running && e.authority.IsAdmitted() }

// acceptEpoch is the fence: every input that carries an epoch passes through it.
func (e *Engine) acceptEpoch(epoch wire.Epoch) bool {
	e.authority.HandlePeerEpoch(epoch)
	e.adoptDueGrant()
	return e.isAdmitted() && epoch == e.authority.GetEpoch()
}

// getAdoptionTime returns when the epoch of grant, which arrives now, must be in force. An expert
// that expects packets lets the field peer adopt it first, or it would drop the frames in flight.
func (e *Engine) getAdoptionTime(grant *wire.Grant) time.Duration {
	exchangeTime := e.getRoundTrip() + control.HeartbeatInterval
	switch {
	case !e.config.Role.ReceivesVideo():
		return e.now
	case grant.GetStep() == wire.Step_WAIT && e.plane.SendsWithoutFeedback():
		// The first fresh keyframe may wait behind blind ones that the link has held.
		return e.now + exchangeTime + health.MaxFrameAge
	case e.isReceiving():
		return e.now + exchangeTime
	default:
		return e.now
	}
}

func (e *Engine) handleNewestGrant(previous *wire.Grant) {
	newest := e.authority.GetNewest()
	if newest.Epoch > previous.GetEpoch() {
		e.cancelFencedRequests()
	}
	e.cancelObsoleteAdmission(previous, newest)
	e.control.RequestHeartbeat()
	e.adoptDueGrant()
}

// confirmGrant makes the registry decide on a copy of a grant that it has not confirmed in time.
func (e *Engine) confirmGrant() {
	e.authority.SetNodeResponsive(e.now, e.channel.IsServed(e.now))
	if base := e.authority.GetOverdueBase(e.now); base != nil && e.channel.IsFree(e.now, slotConfirmGrant) {
		wait := ladder.Decision{Step: wire.Step_WAIT, Evidence: wire.Evidence_STALL_DETECTED}
		request := buildAttemptRequest(base, wait, wire.Reason_HEARTBEAT_STALLED)
		request.Epoch = base.Epoch
		e.channel.Submit(slotConfirmGrant, request)
	}
}

func (e *Engine) adoptDueGrant() {
	if e.now < e.authority.GetAdoptionDeadline() || e.lifecycle >= stopped {
		return
	}
	previous := e.authority.AdoptNewest()
	grant := e.authority.GetGrant()
	// The registry's confirmation of a copy is no news.
	isNew := grant.Version != previous.GetVersion() || grant.Epoch != previous.GetEpoch()
	// A restored registry gives an attempt a second outcome if it has lost the first.
	hadOutcome := previous.GetOutcome() > wire.Outcome_OPEN
	if isNew && (grant.Epoch > previous.GetEpoch() || !hadOutcome || grant.Outcome == previous.Outcome) {
		e.output.GrantAdopted(e.authority.GetNewestAsReceived())
	}
	if remote := e.config.Role.Other(); grant.GetGeneration(remote) != previous.GetGeneration(remote) {
		e.forgetRemoteInstance()
	}
	e.synchronizePaths()
	if grant.Epoch != previous.GetEpoch() && e.usesPaths() {
		e.enterEpoch(grant)
	}
}

// forgetRemoteInstance resets everything that belongs to one instance of the other peer.
func (e *Engine) forgetRemoteInstance() {
	e.control = control.NewExchange(e.config.GetPossibleSleep)
	e.tracks.HandlePeerRestart(e.now)
	e.remoteAudio = health.AudioMonitor{}
	e.backoff.Reset()
	e.plane.HandlePeerRestart(e.now)
}

// enterEpoch resets everything that counts only under one epoch.
func (e *Engine) enterEpoch(grant *wire.Grant) {
	e.monitor.DiscardEvidencePaths()
	e.tracks.DiscardEvidence()
	e.plane.SetEpoch(e.now, wire.Epoch(grant.Epoch))
	if grant.Step != wire.Step_REJOIN {
		return
	}
	e.plane.Rejoin(e.now)
	e.intents.RequireAnnouncement()
	if e.config.Role.ReceivesVideo() {
		e.output.ResetDecoder()
	}
}
