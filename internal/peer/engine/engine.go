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
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/authority"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/control"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/peer/engine/status"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/engine/video"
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
	// now is the time of the call in progress, and startedAt that of New.
	now, startedAt time.Duration

	channel     *channel.Channel
	authority   *authority.Authority
	intents     *intent.Tracker
	state       persistentState
	outcomes    outcomeState
	inherited   inheritedState
	otherDevice otherDeviceState
	handover    handoverState
	control     control.Exchange
	publisher   status.Publisher
	// remoteInstance is the newest that the other peer has registered, or nil.
	remoteInstance *wire.Instance
	driverFeatures wire.Features
	// peerClosedAt is when a node said that the other peer has closed, or 0.
	peerClosedAt time.Duration

	plane *dataplane.Plane
	// delivery is the plane's summary as of the newest Advance.
	delivery dataplane.Delivery

	paths    *paths.Set
	signals  *paths.Exchange
	planner  *paths.Planner
	backoff  *paths.Backoff
	failures paths.Failures
	// freeCreationCount counts the working paths that the server has retired, whose replacements the backoff ignores.
	freeCreationCount int
	// meteredSince is when files began to wait for an uplink that is not metered, or 0.
	meteredSince time.Duration

	source                  *video.Source
	sink                    video.Sink
	forwarder               dataplane.Forwarder
	remoteVideo             video.Remote
	localAudio, remoteAudio health.AudioMonitor
	speakers                speakerState
	playout                 health.PlayoutMonitor
	monitor                 health.Monitor
	recovery                *recovery.Machine
	// freezes holds, at the field peer, only what it relays for the expert.
	freezes freezes.Meter
	// expertPicture and hasLeftWithoutFreeze are used by the field peer only.
	expertPicture        pictureWitness
	hasLeftWithoutFreeze bool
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
	inherited := newInheritedState(state)
	random := rand.New(rand.NewPCG(config.Instance.Id, config.Instance.StartCount))
	engine := &Engine{
		config: config, output: output, now: now, startedAt: now,
		state: newPersistentState(state), outcomes: newOutcomeState(config, state),
		channel: channel.New(output, random, config.NodeURLs, &wire.Hello{
			ProtocolVersion: wire.ProtocolVersion, Token: config.Token,
			Instance: config.Instance, SessionKnown: state.SessionKnown,
			UnfinishedTransfers: transfer.ListUnfinished(state), StoredVersion: state.SessionVersion,
			StoredCreatedAtMs: state.SessionCreatedAtMs, MeasuresRegions: true, AcceptsPages: true, DatesStart: true,
		}),
		control:     control.NewExchange(config.GetPossibleSleep),
		authority:   authority.New(config.Role),
		intents:     intent.NewTracker(state, config.Video.Disabled),
		paths:       paths.NewSet(output),
		planner:     paths.NewPlanner(!config.Tuning.DisableStandby),
		backoff:     paths.NewBackoff(random),
		source:      video.NewSource(config.Video.FrameRate),
		remoteVideo: video.NewRemote(config.Video.FrameRate),
		recovery:    recovery.NewMachine(now, config.Role, state.Established && !inherited.defersLeave),
		inherited:   inherited,
	}
	engine.freezes = freezes.NewMeter(now, config.ClockOriginMs, config.Instance.StartCount, state)
	engine.freezes.TrackSleep(config.GetPossibleSleep)
	engine.channel.FillReport, engine.channel.GetEvidenceAge = engine.fillReport, engine.getEvidenceAge
	engine.signals = paths.NewExchange(engine.paths)
	engine.channel.Start = channel.NewStartTime(now, config.ClockOriginMs, config.GetPossibleSleep)
	engine.plane = dataplane.New(dataplane.Config{
		Role: config.Role, StoreID: config.Instance.StoreId, BuildControl: engine.buildControl,
		MinVideoBitrate: config.Video.MinBitrate, MaxVideoBitrate: config.Video.MaxBitrate,
		MaxAudioDelay: config.MaxAudioDelay, GetPossibleSleep: config.GetPossibleSleep,
		AllowThumbnail:  config.Video.allowsThumbnail,
		PreferSharpness: config.Video.PreferSharpness, DisableStandbyRepair: config.Tuning.Policy != nil,
	})
	if config.Tuning.Policy == nil {
		engine.config.Tuning.Policy = ladder.New()
	}
	engine.source.SetStillContent(config.Video.StillContent)
	engine.channel.FetchNodeURLs = config.FetchNodeURLs
	engine.channel.AddNodeURLs(state.NodeUrls)
	engine.channel.SetFirstNode(config.FirstNodeURL)
	engine.channel.KeepSilentSocket = config.Tuning.DisableSocketReplacement
	engine.initializeChoiceTimes()
	engine.applyIntents()
	for _, outgoing := range state.OutgoingFiles {
		if err := engine.startOutgoing(outgoing, engine.plane.GetTransfers().ResumeFile); err != nil {
			return nil, fmt.Errorf("%w: transfer %d: %w", ErrInvalidState, outgoing.Id, err)
		}
	}
	return engine, nil
}

// Advance does the work that is due and returns when it must be called again.
func (e *Engine) Advance(now time.Duration) time.Duration {
	if e.lifecycle >= stopped {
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
	e.trackLeave()
	e.advanceDataPlane()
	switch {
	case e.isAdmitted():
		deadline = min(deadline, e.advanceRecovery(), e.control.GetDeadline(), e.getDataPlaneDeadline())
	case e.lifecycle == running && !e.inherited.defersLeave:
		e.requestJoin()
	default:
		deadline = min(deadline, e.advanceLeave())
	}
	e.submitFreezes()
	e.submitIntent()
	e.publishChanges()
	if degradedAt := e.recovery.GetDegradedTime(); degradedAt > now {
		deadline = min(deadline, degradedAt)
	}
	return min(deadline, e.authority.GetAdoptionDeadline(), e.advanceChannel())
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
