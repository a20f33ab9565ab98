package ladder

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/paths"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// resetTimeout is the time without a stall that a step could end, after which earlier steps say nothing.
	resetTimeout = 3 * time.Second
	// congestedDelay is the queueing delay above which a stall is attributed to a full queue.
	congestedDelay = 400 * time.Millisecond
	// stepMargin is added to a step's round trips. A transport finds blocked UDP and dials a relay within it.
	stepMargin = 2 * time.Second
)

// stepRoundTripCounts covers each step's handshakes and a keyframe, with one loss.
var stepRoundTripCounts = [...]time.Duration{
	wire.Step_WAIT: 4, wire.Step_PATH_RESTART: 6, wire.Step_RELAY_FALLBACK: 10, wire.Step_REJOIN: 10,
}

// Ladder is the default Policy: wait, path restart, relay fallback, rejoin. The data plane already tries
// every route of every path, so a step is needed only when a reachable peer stays stalled on all of them.
type Ladder struct {
	epoch uint64
	// position is the newest step of this stall.
	position wire.Step
	// timedSince starts the position's deadline. It moves forward while no step could help.
	timedSince time.Duration
	// stepEligibleAt is when a step could last have helped.
	stepEligibleAt time.Duration
	// activeKind is that of the newest active path. It outlasts a rejoin, after which no path is active.
	activeKind wire.PathKind
}

// New returns a ladder at the wait step.
func New() *Ladder { return &Ladder{position: wire.Step_WAIT} }

// ChooseStep implements Policy. Only the expert climbs, because it sees the evidence first.
func (l *Ladder) ChooseStep(input *Input) Decision {
	l.trackPosition(input)
	if !input.Role.ControlsRecovery() || !canStepHelp(input) {
		l.timedSince = input.Now
		return Decision{}
	}
	l.stepEligibleAt = input.Now
	isOverdue := input.Now-l.timedSince >= getStepTimeout(l.position, input.RoundTrip)
	// A new path needs both peers on signaling.
	if !isOverdue || hasConnectingPath(input) || !probe.IsRecent(input.Now, input.Signaling.LastAt) {
		return Decision{}
	}
	// The engine postpones the wait while it could fence off frames, but any other step would too.
	if input.Grant.Outcome == wire.Outcome_RECOVERED {
		return Decision{Step: wire.Step_WAIT}
	}
	if input.Stall == wire.Reason_DECODER_STALLED {
		return Decision{Step: wire.Step_REJOIN, Evidence: wire.Evidence_FRAMES_NOT_DECODED}
	}
	decision := Decision{Step: l.getNextStep(input.Grant), Evidence: wire.Evidence_STEP_DEADLINE_PASSED}
	if !probe.IsRecent(input.Now, input.ReceivedAt) {
		decision.Evidence = wire.Evidence_PEER_ANSWERS_ON_SIGNALING
	}
	return decision
}

func (l *Ladder) trackPosition(input *Input) {
	grant := input.Grant
	// A step keeps its position while its attempt is open, so that gaps in signaling cannot repeat it forever.
	isStepOpen := grant.GetOutcome() == wire.Outcome_OPEN && grant.GetStep() == l.position && IsRecoverable(input.Stall)
	if input.Now-l.stepEligibleAt > resetTimeout {
		if l.timedSince = input.Now; !isStepOpen {
			l.position = wire.Step_WAIT
		}
	}
	l.activeKind = cmp.Or(grant.FindPath(wire.PathID(grant.ActivePath)).GetKind(), l.activeKind)
	if grant.GetEpoch() != l.epoch {
		l.epoch = grant.GetEpoch()
		if grant.Step > wire.Step_WAIT && grant.Reason != wire.Reason_PATH_SWITCH {
			l.position, l.timedSince, l.stepEligibleAt = min(grant.Step, wire.Step_REJOIN), input.Now, input.Now
		}
	}
}

func (l *Ladder) getNextStep(grant *wire.Grant) wire.Step {
	switch {
	case l.position == wire.Step_REJOIN:
		// The backoff of new paths is long by now, so the next one is of the kind that has worked.
		return GetStep(l.activeKind)
	case grant.FindPath(wire.PathID(grant.ActivePath)).GetKind() == wire.PathKind_RELAY:
		// The session has had a direct path all along, and it has not worked.
		return max(l.position+1, wire.Step_RELAY_FALLBACK)
	default:
		return l.position + 1
	}
}

// IsRecoverable reports whether a step can end a stall. None helps a faulty camera, a late picture or a slow link.
func IsRecoverable(stall wire.Reason) bool {
	return stall == wire.Reason_VIDEO_STALLED || stall == wire.Reason_FILE_STALLED ||
		stall == wire.Reason_HEARTBEAT_STALLED || stall == wire.Reason_DECODER_STALLED
}

// IsCongested reports whether a full queue explains a link whose newest packet arrived silence ago.
func IsCongested(silence, queueDelay time.Duration) bool {
	return silence < resetTimeout && queueDelay >= congestedDelay
}

// canStepHelp is false for an unrecoverable stall, a full queue, an unreachable peer and paths that deliver the stalled video.
func canStepHelp(input *Input) bool {
	isCongested := IsCongested(input.Now-input.ReceivedAt, input.QueueDelay)
	isReachable := probe.IsRecent(input.Now, max(input.ReceivedAt, input.Signaling.LastAt))
	isDelivered := input.HasPictures && input.Stall == wire.Reason_VIDEO_STALLED
	return IsRecoverable(input.Stall) && !isCongested && isReachable && !isDelivered
}

// hasConnectingPath reports whether a path, perhaps added outside the ladder, has not had the time to connect.
func hasConnectingPath(input *Input) bool {
	return input.FindPath(func(path *paths.Path) bool {
		return input.Now-path.OpenedAt < getStepTimeout(GetStep(path.Kind), input.RoundTrip)+input.NodeAllowance
	}) != nil
}

// GetStep returns the step that puts a path of the given kind in use.
func GetStep(kind wire.PathKind) wire.Step {
	if kind == wire.PathKind_RELAY {
		return wire.Step_RELAY_FALLBACK
	}
	return wire.Step_PATH_RESTART
}

func getStepTimeout(step wire.Step, roundTrip time.Duration) time.Duration {
	return stepMargin + stepRoundTripCounts[step]*roundTrip
}
