package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

// switchMargin is added to two round trips: the time that the new path of a
// path switch gets to deliver before the old one is confirmed instead.
const switchMargin = time.Second

// recoveryState spans one outage: from a stall, or the start of the instance,
// until evidence is sustained under an epoch that the registry has marked recovered.
type recoveryState struct {
	monitor health.Monitor
	// heartbeatPath is the sending path that last acknowledged a heartbeat under this epoch; 0 if there is none.
	heartbeatPath wire.PathID
	// stall is NO_REASON while evidence arrives.
	stall         wire.Reason
	sustained     bool
	unsustainedAt time.Duration
	// videoFailingSince is when sent video was last sustained, or had a cause other than overload not to be.
	videoFailingSince time.Duration

	active bool
	// firstJoin is true until a session that has never worked becomes healthy, or stalls after its first evidence.
	firstJoin bool
	// since is the time of the last evidence before the outage.
	since time.Duration
	// cause is the newest stall of the outage.
	cause wire.Reason
	// requiredEpoch is the oldest epoch whose recovery ends the outage.
	requiredEpoch uint64

	situation ladder.Situation
}

func (e *Engine) advanceRecovery() {
	if !e.isAdmitted() {
		e.requestJoin()
		return
	}
	r, grant := &e.recovery, e.authority.grant
	e.assessHealth()
	e.detectOverload()
	if grant != e.authority.newest {
		return
	}
	evidencePath := e.getEvidencePath()
	confirmed := grant.Outcome == wire.Outcome_RECOVERED && grant.Epoch >= r.requiredEpoch
	if r.active && confirmed && r.sustained && evidencePath != 0 {
		r.active = false
	}
	r.firstJoin = r.firstJoin && r.active && (r.stall == wire.Reason_NO_REASON || !e.state.Established)
	if evidencePath != 0 && !e.state.Established {
		e.state.Established, e.stateChanged = true, true
	}
	decision := e.config.Tuning.Policy.ChooseStep(e.describeSituation())
	if decision.Step > wire.Step_WAIT && e.isSettled() {
		e.beginAttempt(decision, r.cause)
	}
	if grant.Outcome != wire.Outcome_OPEN && r.active && !confirmed {
		e.beginAttempt(ladder.Decision{Step: wire.Step_WAIT, Evidence: wire.Evidence_STALL_DETECTED}, r.cause)
	} else if grant.Outcome == wire.Outcome_OPEN {
		e.completeAttempt(evidencePath)
	}
}

func (e *Engine) requestJoin() {
	if e.isPeerAbsent() {
		// Waiting for the other user to arrive is not an outage.
		e.recovery.since = e.now
	}
	if e.authority.generation != 0 {
		e.beginAttempt(ladder.Decision{Step: wire.Step_REJOIN, Evidence: wire.Evidence_NEW_INSTANCE}, wire.Reason_JOINING)
	}
}

// assessHealth starts or extends the outage if evidence is missing.
func (e *Engine) assessHealth() {
	r, a := &e.recovery, &e.authority
	file := e.getFileHealth()
	r.monitor.SetExpected(e.now, e.intents.IsVideoEnabled(), file.Expected)
	r.monitor.FileProgressed(max(file.ExpectedSince, file.ProgressAt))
	verdict := r.monitor.GetVerdict(e.now)
	e.wakeAt(verdict.Deadline)

	wasStalled := r.stall != wire.Reason_NO_REASON
	if r.stall = verdict.Stall; r.stall == wire.Reason_VIDEO_STALLED {
		r.stall = e.explainVideoStall()
	}
	stalled := r.stall != wire.Reason_NO_REASON
	slideshow := !r.active && verdict.Slideshow
	// The other peer can mark the attempt recovered before this one sees the evidence.
	outlastsRecovery := stalled && e.now-a.outcomeAdoptedAt > health.VideoTimeout+e.getRoundTrip()
	// The expert sees a frozen picture first. Its attempt is the field peer's too.
	reported := !r.active && e.config.Role == wire.Role_FIELD && a.newest.Outcome == wire.Outcome_OPEN && a.newest.Reason == wire.Reason_VIDEO_STALLED
	if slideshow || reported || stalled && !wasStalled || outlastsRecovery {
		r.requiredEpoch = a.newest.Epoch
		if a.newest.Outcome != wire.Outcome_OPEN {
			r.requiredEpoch++
		}
	}
	if (slideshow || reported || stalled) && !r.active {
		r.active, r.since, r.unsustainedAt, r.cause = true, verdict.EvidenceAt, e.now, wire.Reason_VIDEO_STALLED
		for _, p := range e.paths.all {
			p.ResetFullSize()
		}
	}
	r.cause = cmp.Or(r.stall, r.cause)
	if r.sustained = verdict.Sustained; !r.sustained {
		r.unsustainedAt = e.now
	}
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

// getEvidencePath returns the in-use path that has proved the session alive
// under the current epoch, or 0.
func (e *Engine) getEvidencePath() wire.PathID {
	id, file := e.recovery.heartbeatPath, e.getFileHealth()
	if e.authority.grant.Reason == wire.Reason_FILE_STALLED && file.Expected && file.ProgressPath == 0 {
		// Frames do not end a file stall, also if only the other peer has noticed it yet.
		return 0
	}
	if e.intents.IsVideoEnabled() {
		id = e.video.freshPath
	} else if file.Expected {
		id = file.ProgressPath
	}
	if e.recovery.stall != wire.Reason_NO_REASON || !e.authority.grant.FindPath(id).GetInUse() {
		return 0
	}
	return id
}

func (e *Engine) describeSituation() *ladder.Situation {
	r := &e.recovery
	r.situation = ladder.Situation{
		Now: e.now, Role: e.config.Role, Grant: e.authority.grant,
		Recovering: r.active && !r.sustained, Stall: r.stall,
		RoundTrip: e.getRoundTrip(), LateFrameAt: e.video.lateFrameAt,
		NodeHeardAt: e.channel.GetHeardAt(), Signaling: e.signals.remote,
		Paths: r.situation.Paths[:0],
	}
	for _, p := range e.paths.all {
		if !p.failed {
			r.situation.Paths = append(r.situation.Paths, ladder.Path{
				Path: p.Path, Tracker: &p.Tracker, Connected: p.connected, ConnectedAt: p.connectedAt,
			})
		}
	}
	return &r.situation
}

func (e *Engine) beginAttempt(decision ladder.Decision, reason wire.Reason) {
	request := &wire.Request{Operation: &wire.Request_BeginAttempt{BeginAttempt: &wire.BeginAttempt{
		ExpectedOutcome: e.authority.newest.GetOutcome(),
		Step:            decision.Step, Reason: reason, Evidence: decision.Evidence, UsePath: uint32(decision.UsePath),
		// Peers end a step on evidence. The registry's deadline covers absent peers.
		TimeoutMs: uint32(wire.MaxAttemptTimeout.Milliseconds()),
	}}}
	slot := slotBegin
	if request.NeedsAdmission() {
		slot = slotAdmittedBegin
	}
	e.submit(slot, request)
}

func (e *Engine) completeAttempt(evidencePath wire.PathID) {
	a := &e.authority
	awaitsNewPath := a.grant.Reason == wire.Reason_PATH_SWITCH && uint32(evidencePath) != a.grant.PreferredPath &&
		e.now-a.epochAdoptedAt < 2*e.getRoundTrip()+switchMargin
	if evidencePath != 0 && !awaitsNewPath {
		e.submit(slotComplete, &wire.Request{Operation: &wire.Request_CompleteAttempt{
			CompleteAttempt: &wire.CompleteAttempt{Path: uint32(evidencePath)},
		}})
	}
}
