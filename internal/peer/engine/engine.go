// Package engine makes every decision of one peer: health, recovery, bandwidth,
// transfers and signaling reconnection. It has no I/O, goroutines, clock or
// global randomness, so the Go SDK, the browser SDK and the simulation run the
// same code.
//
// A driver passes events to an Engine and calls Advance after each group of
// events and at the deadline that Advance returns. Times are positive readings
// of one monotonic clock.
package engine

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/authority"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/peer/engine/rendezvous"
	"github.com/galewright/galewright/internal/peer/engine/status"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// maxAdvanceInterval bounds the delay of decisions that have no exact deadline.
const maxAdvanceInterval = 250 * time.Millisecond

// Errors returned to the driver.
var (
	ErrInvalidConfig = errors.New("engine: invalid configuration")
	ErrInvalidState  = errors.New("engine: unreadable persisted state")
	ErrEnded         = errors.New("engine: the session has ended")
)

// Engine is one instance of one peer. It passes events between its components, which hold
// the state. It is not safe for concurrent use.
type Engine struct {
	config Config
	output Output
	// now is the time of the call in progress.
	now time.Duration

	channel   *channel.Channel
	authority *authority.Authority
	intents   *intent.Tracker
	state     persistentState
	outcomes  outcomeState
	inherited inheritedState
	control   control.Exchange
	publisher status.Publisher
	// remoteInstance is the newest that the other peer has registered, or nil.
	remoteInstance *wire.Instance
	driverFeatures wire.Features
	peerClosure    peerClosure
	// leg is nil unless this peer is an SFU.
	leg *Leg
	use legUse
	// usesSFU is true once any instance of the other peer has announced that it is one.
	usesSFU   bool
	departure departure

	plane *dataplane.Plane
	// delivery is the plane's summary as of the newest Advance.
	delivery dataplane.Delivery

	paths    *paths.Set
	signals  *paths.Exchange
	planner  *paths.Planner
	backoff  *paths.Backoff
	failures paths.Failures
	tickets  *rendezvous.Client
	// freeCreationCount counts the working paths that the server has retired, whose replacements the backoff ignores.
	freeCreationCount int
	// meteredSince is when files began to wait for an uplink that is not metered, or 0.
	meteredSince time.Duration

	tracks                  *track.Set
	localAudio, remoteAudio health.AudioMonitor
	speakers                speakerState
	playout                 health.PlayoutMonitor
	monitor                 health.Monitor
	recovery                *recovery.Machine
	// freezes is pictureMeter at the expert. At the field peer, pictureMeter is nil.
	freezes      freezes.Observer
	pictureMeter *freezes.Meter
	// policyInput keeps its memory between calls of the policy.
	policyInput ladder.Input
	queueFilter ladder.QueueFilter

	lifecycle lifecycle
	// endReason and endDetail explain why lifecycle left running.
	endReason wire.Reason
	endDetail string
	// leaveDeadline ends the announcement of a leave in the lifecycle confirming.
	leaveDeadline time.Duration
	// operationCount is the number of outstanding disk operations. EngineStopped follows the last one.
	operationCount int
}

// lifecycle only increases.
type lifecycle uint8

const (
	running lifecycle = iota
	// leaving has stopped media and recovery. Signaling continues, so that the leave can still be committed
	// and the outcomes of the transfers can arrive.
	leaving
	// confirming follows the registry's end of the session. It lasts until the transfers have their outcomes,
	// and while a leave is announced.
	confirming
	// stopped has released everything. Another instance can resume the session.
	stopped
	// sessionEnded is stopped because the registry has ended or deleted the session.
	sessionEnded
)

// New returns an engine that starts to connect at the first Advance.
func New(now time.Duration, config Config, output Output) (*Engine, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	state, err := parseState(config.State)
	if err != nil {
		return nil, err
	}
	config.MayLackChoices = config.MayLackChoices || config.Instance.IsStoreUnknown
	inherited := newInheritedState(state)
	random := rand.New(rand.NewPCG(config.Instance.Id, config.Instance.StartCount))
	engine := &Engine{
		config: config, output: output, now: now,
		state: newPersistentState(state), outcomes: newOutcomeState(config, state),
		channel: channel.New(output, random, config.NodeURLs, &wire.Hello{
			ProtocolVersion: wire.ProtocolVersion, Token: config.Token,
			Instance: config.Instance, SessionKnown: state.SessionKnown,
			UnfinishedTransfers: transfer.ListUnfinished(state), StoredVersion: state.SessionVersion,
			StoredCreatedAtMs: state.SessionCreatedAtMs, MeasuresRegions: true, AcceptsPages: true,
			ReportsStartTime: true,
		}),
		control:   control.NewExchange(config.GetPossibleSleep),
		authority: authority.New(config.Role),
		intents: intent.NewTracker(state, intent.Config{
			Role: config.Role, Instance: config.Instance, VideoDisabled: config.Video.Disabled,
			Unattended: config.UnattendedChoices, MayLackChoices: config.MayLackChoices,
		}),
		paths:     paths.NewSet(output),
		planner:   paths.NewPlanner(!config.Tuning.DisableStandby),
		backoff:   paths.NewBackoff(random),
		recovery:  recovery.NewMachine(now, config.Role, state.Established && !inherited.defersLeave),
		inherited: inherited,
	}
	clusterClock := clusterclock.New(now, config.ClockOriginMs, state, config.GetPossibleSleep)
	if config.Role.ReceivesVideo() {
		engine.pictureMeter = freezes.NewMeter(now, clusterClock, config.Instance.StartCount, state)
		engine.freezes = engine.pictureMeter
	} else {
		engine.freezes = freezes.NewWitness(clusterClock, config.Instance.StartCount, state)
	}
	engine.channel.FillReport, engine.channel.GetEvidenceAge = engine.fillReport, engine.getEvidenceAge
	engine.signals = paths.NewExchange(engine.paths)
	engine.tickets = newTicketClient(engine, random)
	engine.channel.Start = channel.NewStartTime(now, config.ClockOriginMs, config.GetPossibleSleep)
	engine.plane = dataplane.New(dataplane.Config{
		Role: config.Role, StoreID: config.Instance.StoreId, BuildControl: engine.buildControl,
		MinVideoBitrate: config.Video.MinBitrate, MaxVideoBitrate: config.Video.MaxBitrate,
		MaxAudioDelay: config.MaxAudioDelay, GetPossibleSleep: config.GetPossibleSleep,
		AllowThumbnail: config.Video.allowsThumbnail, AllocateDatagram: config.AllocateDatagram,
		LimitsDeepFades: config.Instance.IsBrowser,
		PreferSharpness: config.Video.PreferSharpness, DisableStandbyRepair: config.Tuning.Policy != nil,
	})
	if config.Tuning.Policy == nil {
		engine.config.Tuning.Policy = ladder.New()
	}
	engine.tracks = track.NewSet(trackSession{engine}, engine.plane, config.Role, config.Video.buildTrackConfig())
	engine.channel.FetchNodeURLs = config.FetchNodeURLs
	engine.channel.AddNodeURLs(state.NodeUrls)
	engine.channel.SetFirstNode(config.FirstNodeURL)
	engine.channel.KeepSilentSocket = config.Tuning.DisableSocketReplacement
	engine.state.changed = config.MayLackChoices
	engine.applyIntents()
	if config.Instance.IsStoreUnknown {
		engine.plane.GetTransfers().MarkStoreUnknown()
	}
	engine.plane.GetTransfers().RemoveProvisionalFiles(state)
	if err := engine.resumeOutgoingFiles(); err != nil {
		return nil, err
	}
	return engine, nil
}

// Advance does the work that is due and returns when it must be called again.
func (e *Engine) Advance(now time.Duration) time.Duration {
	if e.leg.requireDecisions(); e.lifecycle >= stopped {
		return clock.Never
	}
	e.now = now
	if e.lifecycle == confirming {
		return e.advanceConfirmation()
	}
	if e.awaitsFinalList() {
		return e.advanceFinalList()
	}
	deadline := now + maxAdvanceInterval
	e.applyOverdueLeave()
	e.adoptDueGrant()
	e.freezes.Advance(describeCall(e))
	e.advanceDataPlane()
	switch {
	case e.isAdmitted():
		deadline = min(deadline, e.advanceRecovery(), advanceTickets(e), e.control.GetDeadline(), e.getDataPlaneDeadline(), e.tracks.GetDeadline(now))
	case e.lifecycle == running && !e.inherited.defersLeave:
		e.requestJoin()
	default:
		deadline = min(deadline, e.advanceLeave())
	}
	e.departure.advance(e)
	e.submitObservations()
	e.submitIntent()
	e.publishChanges()
	if degradedAt := e.recovery.GetDegradedTime(); degradedAt > now {
		deadline = min(deadline, degradedAt)
	}
	deadline = min(deadline, e.authority.GetAdoptionDeadline(), e.advanceChannel())
	e.leg.scheduleDecisions(deadline)
	return deadline
}

// Close stops this instance without ending the session.
func (e *Engine) Close(now time.Duration) {
	e.now = now
	if e.lifecycle == confirming || e.awaitsFinalList() {
		e.outcomes.deadline = min(e.outcomes.deadline, now+closingConfirmationTime)
	} else {
		e.end(stopped, wire.Reason_CLOSED, "")
	}
}

// HasSessionEnded reports whether the registry has ended the session, so that no instance can resume it.
func (e *Engine) HasSessionEnded() bool { return e.lifecycle == sessionEnded }

// end moves to the lifecycle next. The first reason stays.
func (e *Engine) end(next lifecycle, reason wire.Reason, detail string) {
	if e.lifecycle >= min(next, stopped) {
		return
	}
	if e.lifecycle == running {
		e.endReason, e.endDetail = reason, detail
	}
	e.lifecycle = next
	e.synchronizePaths()
	if next == confirming || next == sessionEnded {
		e.endTransfers()
	}
	if next >= stopped {
		e.channel.Close()
		e.advanceDataPlane()
		e.publishChanges()
		e.reportStopIfIdle()
	}
}

func (e *Engine) reportStopIfIdle() {
	if e.operationCount == 0 {
		e.output.EngineStopped()
	}
}
