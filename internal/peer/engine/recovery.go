package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// Files that wait on a metered uplink cause a new direct path after meteredPathDelay, and then in each meteredPathInterval.
const meteredPathDelay, meteredPathInterval = 15 * time.Second, 4 * time.Minute

func (e *Engine) requestJoin() {
	if e.authority.IsPeerAbsent() {
		e.recovery.RestartDeadline(e.now)
	}
	e.beginAttempt(ladder.Decision{Step: wire.Step_REJOIN, Evidence: wire.Evidence_NEW_INSTANCE}, wire.Reason_JOINING)
}

// advanceRecovery judges the session, submits the requests that follow, and returns when evidence next expires.
func (e *Engine) advanceRecovery() time.Duration {
	e.confirmGrant()
	observed := e.observeHealth()
	e.recovery.Observe(observed)
	if e.pictureMeter != nil {
		e.pictureMeter.Observe(observed, describeRoute(e, observed.EvidencePath), getReachability(e))
	}
	if observed.EvidencePath != 0 || observed.Stall == wire.Reason_VIDEO_LATE {
		e.state.markEstablished()
	}
	// Evidence may arrive on a route that carries nothing in the other direction.
	if observed.EvidencePath != 0 && e.delivery.AnsweredAt != 0 {
		e.failures.Clear()
	}
	// The policy's deadlines also run while a grant waits for its adoption, which takes seconds on a long route.
	open := e.paths.ListPaths(e.plane.GetAnsweredAt)
	decision := e.chooseStep(observed, open)
	if observed.Grant != e.authority.GetGrant() {
		return observed.Deadline
	}
	if e.authority.IsSettled() {
		if decision.Step > wire.Step_WAIT && (decision.UsePath != 0 || e.canCreatePath(decision.Step.GetPathKind())) {
			e.beginAttempt(decision, e.recovery.GetCause())
		}
		e.maintainPaths(observed, open, decision)
	}
	if e.recovery.NeedsAttempt() && (decision.Step == wire.Step_WAIT || e.recovery.CanOpenWait(e.describeContact())) {
		wait := ladder.Decision{Step: wire.Step_WAIT, Evidence: wire.Evidence_STALL_DETECTED}
		e.beginAttempt(wait, e.recovery.GetCause())
	} else if path := e.recovery.GetRecoveredPath(); path != 0 {
		e.completeAttempt(path)
	}
	return observed.Deadline
}

// completeAttempt follows evidence on path. A completion keeps only one direct
// path, so a spare one beside a preferred one is first put in use.
func (e *Engine) completeAttempt(path wire.PathID) {
	grant := e.authority.GetGrant()
	proven, preferred := grant.FindPath(path), grant.FindPath(wire.PathID(grant.PreferredPath))
	switch {
	case proven.GetKind() != wire.PathKind_DIRECT || proven.InUse || preferred.GetKind() != wire.PathKind_DIRECT:
		e.submit(slotComplete, &wire.Request{Operation: &wire.Request_CompleteAttempt{
			CompleteAttempt: &wire.CompleteAttempt{Path: uint32(path)},
		}})
	case e.config.Role.ControlsRecovery():
		decision := ladder.Decision{Step: wire.Step_PATH_RESTART, UsePath: path, Evidence: wire.Evidence_SPARE_PATH_VERIFIED}
		e.beginAttempt(decision, grant.Reason)
	}
}

func (e *Engine) describeContact() recovery.Contact {
	return recovery.Contact{
		HeardAt:    max(e.delivery.ReceivedAt, e.channel.GetHeardAt()) - e.delivery.ReturnQueueDelay,
		ReceivedAt: e.delivery.ReceivedAt, Signaling: e.signals.GetActivity(),
		AnsweredAt: e.delivery.AnsweredAt, ReachedAt: e.delivery.ReachedAt,
		IsFading: e.delivery.IsFading, IsInDeepFade: e.delivery.IsInDeepFade,
		SendsWithoutFeedback: e.plane.SendsWithoutFeedback(), HasPictures: e.tracks.HasPictures(e.now),
	}
}

func (e *Engine) observeHealth() recovery.Observation {
	file := e.getFileHealth()
	e.monitor.SetRoundTrip(e.getRoundTrip())
	expectsVideo := e.intents.IsVideoEnabled() && !e.use.isIdle()
	e.monitor.SetIdle(e.use.isIdle())
	e.monitor.SetExpected(e.now, expectsVideo, file.Expected)
	e.monitor.RecordFileProgress(max(file.ExpectedSince, file.ProgressAt), file.ProgressPath)
	observed := recovery.Observation{
		Now: e.now, RoundTrip: e.getRoundTrip(), Grant: e.authority.GetNewest(),
		Verdict: e.monitor.GetVerdict(e.now), VideoFault: e.findVideoFault(), IsVideoOff: !expectsVideo, IsIdle: e.use.isIdle(),
	}
	if observed.Stall == wire.Reason_VIDEO_STALLED {
		observed.Stall = cmp.Or(observed.VideoFault, observed.Stall)
	}
	if observed.Stall == wire.Reason_NO_REASON && observed.Grant == e.authority.GetGrant() {
		observed.EvidencePath = e.monitor.GetEvidencePath(observed.Grant.GetRequiredProof())
	}
	if e.intents.GetLocal().Muted {
		e.localAudio.ResetTimeout(e.now)
	}
	if observed.IsIdle {
		e.localAudio.Postpone(e.now)
		e.remoteAudio.Postpone(e.now)
	}
	// While nothing arrives, the stall already says that no audio does.
	if e.intents.GetRemote().GetMuted() || observed.Stall != wire.Reason_NO_REASON && !e.isReceiving() {
		e.remoteAudio.ResetTimeout(e.now)
	}
	return observed
}

// getFileHealth returns the health of the direction that has been silent longest.
func (e *Engine) getFileHealth() transfer.Health {
	worse, other := e.plane.GetFileHealth()
	silentLonger := max(other.ExpectedSince, other.ProgressAt) < max(worse.ExpectedSince, worse.ProgressAt)
	if !worse.Expected || other.Expected && silentLonger {
		worse, other = other, worse
	}
	worse.Backpressure = cmp.Or(worse.Backpressure, other.Backpressure)
	return worse
}

// canCreatePath is the one limit on requests that create a path. Only one of them waits for admission at a time.
// A standby that no relay has taken is not in the queue.
func (e *Engine) canCreatePath(kind wire.PathKind) bool {
	awaitsAdmission := e.channel.GetRequest(slotAdmittedBegin) != nil ||
		e.channel.GetRequest(slotAddRelay) != nil && !e.channel.LacksRelay(slotAddRelay)
	return e.backoff.AllowsCreation(e.now) && (kind != wire.PathKind_RELAY || !awaitsAdmission)
}

func (e *Engine) chooseStep(observed recovery.Observation, open []paths.Path) ladder.Decision {
	e.policyInput = ladder.Input{
		Now: e.now, Role: e.config.Role, Grant: e.authority.GetGrant(), Stall: observed.Stall, Paths: open,
		RoundTrip: observed.RoundTrip, QueueDelay: e.getQueueDelay(), ReceivedAt: e.delivery.ReceivedAt,
		NodeHeardAt: e.channel.GetHeardAt(), Signaling: e.signals.GetActivity(), HasPictures: e.tracks.HasPictures(e.now),
		NodeAllowance: e.channel.GetNodeAllowance(),
	}
	return e.config.Tuning.Policy.ChooseStep(&e.policyInput)
}

func (e *Engine) maintainPaths(observed recovery.Observation, open []paths.Path, decision ladder.Decision) {
	grant := observed.Grant
	var plan paths.Plan
	if e.config.Role.ControlsRecovery() {
		evidencePath := observed.EvidencePath
		if observed.Stall != wire.Reason_NO_REASON && !ladder.IsRecoverable(observed.Stall) {
			// The paths of a late picture or a dead camera work, and need the usual upkeep.
			evidencePath = e.delivery.Route.Path
		}
		e.planner.IsLinkNarrow, e.planner.IsLinkFading, e.planner.Uplink = e.delivery.IsNarrow, e.delivery.IsFading, e.delivery.Uplink
		e.planner.IsInterrupted = e.recovery.GetState() == recovery.Stalled || e.recovery.GetState() == recovery.Resuming
		plan = e.planner.PlanPaths(e.now, observed.RoundTrip, grant, open, evidencePath)
		// A further step would cancel the one that waits for a relay with capacity, whereas a spare path changes no epoch.
		isStepRefused := decision.Step > wire.Step_WAIT && e.channel.LacksRelay(slotAdmittedBegin)
		if (e.trackMeteredWait(open) || isStepRefused || plan.RenewDirect) && e.canCreatePath(wire.PathKind_DIRECT) {
			replaceDirectSpare(&plan, open, evidencePath)
		}
	}
	// Each request changes the grant that the next one would name, so they go one at a time.
	switch dropped := cmp.Or(e.paths.FindClosed(grant), plan.Drop); {
	case dropped != 0:
		e.submit(slotDropPath, &wire.Request{Operation: &wire.Request_DropPath{
			DropPath: &wire.DropPath{Path: uint32(dropped)},
		}})
	case plan.AddDirect && e.canCreatePath(wire.PathKind_DIRECT):
		e.addPath(slotAddDirect, wire.PathKind_DIRECT)
	case plan.AddRelay && e.canCreatePath(wire.PathKind_RELAY):
		e.addPath(slotAddRelay, wire.PathKind_RELAY)
	case plan.Promote != 0 && grant.Outcome != wire.Outcome_OPEN && !e.recovery.NeedsAttempt() && !e.delivery.IsInterrupted:
		e.beginAttempt(ladder.Decision{
			Step: ladder.GetStep(grant.FindPath(plan.Promote).Kind), UsePath: plan.Promote,
			Evidence: wire.Evidence_SPARE_PATH_VERIFIED,
		}, wire.Reason_PATH_SWITCH)
	}
}

// trackMeteredWait reports whether waiting files are due for a new direct path. A transport that cannot gather
// candidates again finds an unmetered uplink with a new address only that way.
func (e *Engine) trackMeteredWait(open []paths.Path) (isDue bool) {
	if e.getFileHealth().Backpressure != wire.Reason_METERED_UPLINK {
		e.meteredSince = 0
		return false
	}
	e.meteredSince = cmp.Or(e.meteredSince, e.now)
	return e.now-e.meteredSince >= meteredPathDelay && !slices.ContainsFunc(open, func(path paths.Path) bool {
		return path.Kind == wire.PathKind_DIRECT && path.OpenedAt > max(e.meteredSince, e.now-meteredPathInterval)
	})
}

// replaceDirectSpare makes plan try a new direct path, unless the spare one is evidencePath.
func replaceDirectSpare(plan *paths.Plan, open []paths.Path, evidencePath wire.PathID) {
	index := slices.IndexFunc(open, func(path paths.Path) bool { return path.Kind == wire.PathKind_DIRECT && !path.InUse })
	if index < 0 {
		plan.AddDirect = true
	} else if spare := wire.PathID(open[index].Id); spare != evidencePath {
		plan.Drop = spare
	}
}

func (e *Engine) addPath(slot channel.Slot, kind wire.PathKind) {
	e.submit(slot, &wire.Request{Operation: &wire.Request_AddPath{
		AddPath: &wire.AddPath{Kind: kind, GrantVersion: e.authority.GetGrant().Version},
	}})
}

func buildAttemptRequest(grant *wire.Grant, decision ladder.Decision, reason wire.Reason) *wire.Request {
	return &wire.Request{Operation: &wire.Request_BeginAttempt{BeginAttempt: &wire.BeginAttempt{
		ExpectedOutcome: grant.GetOutcome(),
		Step:            decision.Step, Reason: reason, Evidence: decision.Evidence, UsePath: uint32(decision.UsePath),
		// Peers end a step on evidence. The registry's deadline covers absent peers.
		TimeoutMs: uint32(wire.MaxAttemptTimeout.Milliseconds()),
	}}}
}

func (e *Engine) beginAttempt(decision ladder.Decision, reason wire.Reason) {
	request, slot := buildAttemptRequest(e.authority.GetNewest(), decision, reason), slotBegin
	if request.NeedsAdmission() {
		slot = slotAdmittedBegin
		if e.channel.LacksRelay(slotAddRelay) {
			e.channel.Cancel(slotAddRelay) // Each of its retries would spend another admission.
		}
	}
	e.submit(slot, request)
}
