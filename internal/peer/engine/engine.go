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

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/ladder"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// stateFormatVersion is the version of the persisted wire.PeerState.
const stateFormatVersion = 1

// maxAdvanceInterval bounds the delay of decisions that have no exact deadline.
const maxAdvanceInterval = 250 * time.Millisecond

// Errors returned to the driver.
var (
	ErrInvalidConfig = errors.New("engine: invalid configuration")
	ErrInvalidState  = errors.New("engine: unreadable persisted state")
	ErrEnded         = errors.New("engine: the session has ended")
)

// Engine is one instance of one peer. It is not safe for concurrent use.
type Engine struct {
	config Config
	output Output
	// now is the time of the call in progress; deadline is when Advance is next needed.
	now, deadline time.Duration
	// payloadSentAt is when the newest frame, segment or acknowledgement was sent.
	payloadSentAt time.Duration

	channel *channel.Channel
	plane   *dataplane.Plane
	intents *intent.Tracker
	state   *wire.PeerState
	// stateChanged is true while state has changes that the driver has not been given.
	stateChanged bool

	authority authority
	paths     pathSet
	signals   signalState
	video     videoState
	recovery  recoveryState
	spares    spareState
	published publishedState

	// endReason is NO_REASON until the session has ended for this instance.
	endReason wire.Reason
	endDetail string
	stopped   bool
	// operationCount is the number of outstanding disk operations. EngineStopped follows the last one.
	operationCount int
}

// New returns an engine that starts to connect at the first Advance.
func New(now time.Duration, config Config, output Output) (*Engine, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	state, err := parseState(config.State)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(config.Instance.Id, config.Instance.StartCount))
	if config.Tuning.Policy == nil {
		config.Tuning.Policy = ladder.New(random, config.Tuning.DisableEarlyStepEnds)
	}
	engine := &Engine{
		config: config, output: output, now: now, state: state,
		intents: intent.NewTracker(state, config.Video.Disabled),
		channel: channel.New(output, random, config.NodeURLs, &wire.Hello{
			ProtocolVersion: wire.ProtocolVersion, Token: config.Token,
			Instance: config.Instance, SessionKnown: state.SessionKnown,
		}),
		plane: dataplane.New(dataplane.Config{
			Role: config.Role, StoreID: config.Instance.StoreId,
			MinVideoBitrate: config.Video.MinBitrate, MaxVideoBitrate: config.Video.MaxBitrate,
		}),
		recovery: recoveryState{active: true, firstJoin: !state.Established, since: now, cause: wire.Reason_JOINING},
	}
	engine.setFrameRate(config.Video.FrameRate)
	engine.channel.KeepSilentSocket = config.Tuning.DisableSocketReplacement
	engine.applyIntents()
	for _, outgoing := range state.OutgoingFiles {
		if err := engine.plane.SendFile(wire.TransferID(outgoing.Id), outgoing.File); err != nil {
			return nil, fmt.Errorf("%w: transfer %d: %w", ErrInvalidState, outgoing.Id, err)
		}
	}
	return engine, nil
}

func parseState(encoded []byte) (*wire.PeerState, error) {
	if len(encoded) == 0 {
		return &wire.PeerState{FormatVersion: stateFormatVersion}, nil
	}
	state := &wire.PeerState{}
	if err := state.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidState, err)
	}
	if state.FormatVersion != stateFormatVersion {
		return nil, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidState, state.FormatVersion, stateFormatVersion)
	}
	return state, nil
}

// Advance does the work that is due and returns when it must be called again.
func (e *Engine) Advance(now time.Duration) time.Duration {
	if e.stopped {
		return clock.Never
	}
	e.now, e.deadline = now, now+maxAdvanceInterval
	e.adoptOverdueGrant()
	if e.isAdmitted() {
		e.selectSendingPath()
	}
	e.advanceDataPlane()
	if !e.hasEnded() {
		e.advanceRecovery()
	}
	if e.isAdmitted() {
		e.maintainPaths()
		e.sendControls()
	}
	e.submitIntent()
	e.publishChanges()
	e.channel.LinkSuspect = e.paths.sending != nil && e.isSendingPathSuspect()
	e.channel.MediaFlowing = e.paths.sending != nil && !e.channel.LinkSuspect && e.recovery.sustained
	e.channel.TransferActive = e.getFileHealth().Expected
	e.wakeAt(e.channel.Advance(now, e.buildSignal()))
	return e.deadline
}

// Close stops this instance without ending the session.
func (e *Engine) Close(now time.Duration) {
	e.now = now
	e.stop(wire.Reason_CLOSED, "")
}

// isDue reports whether instant has come, and otherwise schedules an Advance for it.
func (e *Engine) isDue(instant time.Duration) bool {
	if e.now >= instant {
		return true
	}
	e.wakeAt(instant)
	return false
}

func (e *Engine) wakeAt(instant time.Duration) { e.deadline = min(e.deadline, instant) }

func (e *Engine) hasEnded() bool { return e.endReason != wire.Reason_NO_REASON }

// end stops media and recovery. Signaling continues, so that a leave can still be committed.
func (e *Engine) end(reason wire.Reason, detail string) {
	if !e.hasEnded() {
		e.endReason, e.endDetail = reason, detail
		e.synchronizePaths()
	}
}

// stop ends the session and releases everything.
func (e *Engine) stop(reason wire.Reason, detail string) {
	if e.stopped {
		return
	}
	e.end(reason, detail)
	e.stopped = true
	e.channel.Close()
	e.advanceDataPlane()
	e.publishChanges()
	e.reportStopIfIdle()
}

func (e *Engine) reportStopIfIdle() {
	if e.operationCount == 0 {
		e.output.EngineStopped()
	}
}
