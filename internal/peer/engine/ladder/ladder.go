package ladder

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// spareLead is how long a spare path must deliver while the preferred one is
	// silent. Both are probed together, so it means that two probes in a row were lost.
	spareLead = 150 * time.Millisecond
	// burstLead replaces it while the preferred path works. The recovery keyframes of a
	// site can queue between the probes of the two paths.
	burstLead = 450 * time.Millisecond
	// signalingLead is spareLead for signaling, whose backlog arrives in bursts.
	signalingLead = 400 * time.Millisecond
	// fieldLead is added at the field peer, which acts only if the expert cannot.
	fieldLead = time.Second
	// unreachableTimeout is the silence on every route after which earlier steps
	// say nothing about the network to which the peer returns.
	unreachableTimeout = 3 * time.Second
	// sustainTimeout is the time that resumed evidence gets to become sustained.
	sustainTimeout = 4 * time.Second
	// congestedDelay is the queueing delay above which a stall is attributed to a full queue.
	congestedDelay = 400 * time.Millisecond
	// lateFrameWindow is how long a late frame counts as evidence of a full queue.
	lateFrameWindow = 3 * time.Second
	// fullSizeLead is how many full-size probes must pass on a spare path while none passes on the preferred one.
	// The newest may still be in transit on the preferred path, so it means that two in a row were lost.
	fullSizeLead = 3
	// minBackoff and maxBackoff bound the pause after a failed rejoin, which doubles each time.
	minBackoff, maxBackoff = 2 * time.Second, 30 * time.Second
)

// Ladder is the evidence-driven Policy: wait, path restart, relay fallback, rejoin.
type Ladder struct {
	random *rand.Rand
	// deadlinesOnly disables ending a step early.
	deadlinesOnly bool

	epoch uint64
	// position is the highest step tried since evidence was last sustained.
	position wire.Step
	// timedSince starts the position's deadline. It moves forward while no higher step could help.
	timedSince  time.Duration
	reachableAt time.Duration
	stalledAt   time.Duration
	// relayed is true if the session last worked through a relay.
	relayed     bool
	backoff     time.Duration
	rejoinCount int
}

// New returns a ladder that draws its backoff jitter from random. With
// deadlinesOnly, each step runs until its deadline and none is skipped.
func New(random *rand.Rand, deadlinesOnly bool) *Ladder {
	return &Ladder{random: random, deadlinesOnly: deadlinesOnly, position: wire.Step_WAIT}
}

// ChooseStep implements Policy.
func (l *Ladder) ChooseStep(s *Situation) Decision {
	l.trackPosition(s)
	if !s.Recovering || !l.canStepHelp(s) {
		l.timedSince = s.Now
		return Decision{}
	}
	if l.isAwaitingSustainedEvidence(s) {
		return Decision{}
	}
	lowestStep := l.position
	if lowestStep == wire.Step_REJOIN {
		lowestStep = wire.Step_PATH_RESTART
	}
	if decision := chooseWorkingSpare(s); decision.Step >= lowestStep && !l.deadlinesOnly {
		return decision
	}
	// A new path needs both peers on signaling, and the expert sees the evidence first.
	if s.Role != wire.Role_EXPERT || !s.Signaling.IsRecent(s.Now) {
		return Decision{}
	}
	step, evidence := l.chooseHigherStep(s)
	return Decision{Step: step, Evidence: evidence, UsePath: findUsableSpare(s, step)}
}

func (l *Ladder) trackPosition(s *Situation) {
	if grant := s.Grant; grant.GetEpoch() != l.epoch {
		l.epoch = grant.GetEpoch()
		if grant.Step > wire.Step_WAIT && grant.Reason != wire.Reason_PATH_SWITCH {
			l.stepBegan(s.Now, grant)
		}
	}
	if active := s.Grant.FindPath(wire.PathID(s.Grant.GetActivePath())); active != nil {
		l.relayed = active.Kind == wire.PathKind_RELAY
	}
	if s.Stall != wire.Reason_NO_REASON {
		l.stalledAt = s.Now
	}
	if !s.Recovering || s.Now-l.reachableAt > unreachableTimeout {
		l.position, l.timedSince, l.backoff, l.rejoinCount = wire.Step_WAIT, s.Now, 0, 0
	}
	if s.Signaling.IsRecent(s.Now) || s.FindPath(func(path *Path) bool { return path.IsRecent(s.Now) }) != nil {
		l.reachableAt = s.Now
	}
}

func (l *Ladder) stepBegan(now time.Duration, grant *wire.Grant) {
	l.position, l.timedSince, l.reachableAt, l.backoff = grant.Step, now, now, 0
	if grant.Step == wire.Step_REJOIN && grant.Evidence != wire.Evidence_NEW_INSTANCE {
		limit := min(minBackoff<<min(l.rejoinCount, 8), maxBackoff)
		l.backoff = limit/2 + time.Duration(l.random.Int64N(int64(limit/2)))
		l.rejoinCount++
	}
}

// isAwaitingSustainedEvidence is true while evidence arrives soon after a stall or a join.
// The field peer always waits: an expert that reports fresh frames can act itself.
func (l *Ladder) isAwaitingSustainedEvidence(s *Situation) bool {
	resumedAt := l.stalledAt
	if s.Grant.GetEvidence() == wire.Evidence_NEW_INSTANCE && s.Grant.Outcome == wire.Outcome_RECOVERED {
		resumedAt = max(resumedAt, l.timedSince)
	}
	return s.Stall == wire.Reason_NO_REASON && (s.Role == wire.Role_FIELD || s.Now-resumedAt < sustainTimeout)
}

// canStepHelp is false for an unreachable peer, a dead camera and a full queue.
func (l *Ladder) canStepHelp(s *Situation) bool {
	if l.reachableAt != s.Now || s.Stall == wire.Reason_CAPTURE_STALLED {
		return false
	}
	preferred := s.GetPreferredPath()
	if preferred == nil || !preferred.IsWorking(s.Now) {
		return true
	}
	framesLate := s.LateFrameAt > 0 && s.Now-s.LateFrameAt < lateFrameWindow
	return !framesLate && preferred.RoundTrip-preferred.MinRoundTrip < congestedDelay
}

// chooseWorkingSpare selects a spare path that delivers what the preferred path does not.
func chooseWorkingSpare(s *Situation) Decision {
	spare := s.FindPath(func(path *Path) bool { return !path.InUse && s.isAnswering(path) })
	if spare == nil {
		return Decision{}
	}
	lead, preferred := spareLead, s.GetPreferredPath()
	if preferred != nil && preferred.IsWorking(s.Now) {
		lead = burstLead
	}
	if s.Role == wire.Role_FIELD {
		lead += fieldLead
	}
	decision := Decision{Step: GetStep(spare.Kind), UsePath: wire.PathID(spare.Id)}
	switch {
	case preferred != nil && !preferred.Connected && s.Now < spare.ConnectedAt+s.RoundTrip:
		// A direct path opens two NATs, so it connects after a relay path that started with it.
		return Decision{}
	case preferred != nil && s.hasJustConnected(preferred):
		return Decision{}
	case preferred == nil, s.hasJustConnected(spare) && !s.isAnswering(preferred),
		spare.MeasureLead(preferred.Activity) >= lead,
		preferred.IsRecent(s.Now) && !preferred.IsWorking(s.Now) && spare.AnsweredAt >= spare.FirstAt+lead:
		decision.Evidence = wire.Evidence_PEER_ANSWERS_ON_SPARE_PATH
	case preferred.CountFullSize() == 0 && spare.CountFullSize() >= fullSizeLead:
		decision.Evidence = wire.Evidence_LARGE_PACKETS_LOST
	default:
		return Decision{}
	}
	return decision
}

func (l *Ladder) chooseHigherStep(s *Situation) (wire.Step, wire.Evidence) {
	next := l.position + 1
	if l.position == wire.Step_REJOIN {
		next = wire.Step_PATH_RESTART
	} else if l.relayed && !l.deadlinesOnly {
		// The session keeps trying direct paths while relayed, and none has worked.
		next = max(next, wire.Step_RELAY_FALLBACK)
	}
	if s.Now-l.timedSince >= getStepTimeout(l.position, s.RoundTrip)+l.backoff {
		if s.Stall == wire.Reason_DECODER_STALLED && !l.deadlinesOnly {
			return wire.Step_REJOIN, wire.Evidence_FRAMES_NOT_DECODED
		}
		return next, wire.Evidence_STEP_DEADLINE_PASSED
	}
	if l.deadlinesOnly || l.position == wire.Step_REJOIN || !isOnlySignalingAlive(s) {
		return wire.Step_NO_STEP, wire.Evidence_NO_EVIDENCE
	}
	return next, wire.Evidence_PEER_ANSWERS_ON_SIGNALING
}

// isOnlySignalingAlive is true if no path works and the preferred one is not still connecting.
func isOnlySignalingAlive(s *Situation) bool {
	if s.FindPath(func(path *Path) bool { return path.IsWorking(s.Now) }) != nil {
		return false
	}
	preferred := s.GetPreferredPath()
	if preferred == nil {
		return true
	}
	// The first probe on a new path arrives up to a round trip after it connects.
	expected := probe.Activity{LastAt: max(preferred.LastAt, preferred.ConnectedAt+s.RoundTrip)}
	return preferred.Connected && s.Signaling.MeasureLead(expected) >= signalingLead
}

// findUsableSpare returns a spare path for step that works or has not had the time to, or 0.
func findUsableSpare(s *Situation, step wire.Step) wire.PathID {
	spare := s.FindPath(func(path *Path) bool {
		return !path.InUse && !path.Retired && GetStep(path.Kind) == step && (!path.Connected || s.isAnswering(path))
	})
	if spare == nil {
		return 0
	}
	return wire.PathID(spare.Id)
}

// GetStep returns the step that puts a path of the given kind in use.
func GetStep(kind wire.PathKind) wire.Step {
	if kind == wire.PathKind_RELAY {
		return wire.Step_RELAY_FALLBACK
	}
	return wire.Step_PATH_RESTART
}

// getStepTimeout returns the time that step gets while the other peer is
// reachable: its handshake round trips and a keyframe, with one loss.
func getStepTimeout(step wire.Step, roundTrip time.Duration) time.Duration {
	switch step {
	case wire.Step_PATH_RESTART:
		return 1500*time.Millisecond + 6*roundTrip
	case wire.Step_RELAY_FALLBACK:
		return 2*time.Second + 7*roundTrip
	case wire.Step_REJOIN:
		return 4*time.Second + 8*roundTrip
	default:
		return 2*time.Second + 3*roundTrip
	}
}
