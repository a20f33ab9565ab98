package check

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// registryState is the sequential specification of one session's epochs and
// attempts, written from the comments in signaling.proto. It leaves out paths and
// instances, so it knows when a request must not apply, but not when it must.
type registryState struct {
	epoch   uint64
	step    wire.Step
	outcome wire.Outcome
	// The newest epochs whose attempts went beyond waiting, and recovered.
	escalatedEpoch, recoveredEpoch uint64
}

// registryCall is a write if it has a request, and otherwise a read that returned grant.
type registryCall struct {
	request *wire.Request
	// confirmed is true if the write applied. Otherwise it applied at most once.
	confirmed bool
	grant     *wire.Grant
	// startedAt and endedAt are the recorded interval, which reduceOperations does not change.
	startedAt, endedAt time.Duration
}

// listSuccessors returns every registryState that can follow call, and none if call is illegal.
func (s registryState) listSuccessors(call registryCall) []any {
	var successors []any
	if call.request != nil && !call.confirmed {
		successors = append(successors, s)
	}
	for _, current := range s.listSpontaneousStates() {
		if next, isLegal := current.applyCall(call); isLegal {
			successors = append(successors, next)
		}
	}
	return successors
}

// listSpontaneousStates returns s and what a deadline or the end of the session makes of it.
func (s registryState) listSpontaneousStates() []registryState {
	states := []registryState{s}
	if s.outcome == wire.Outcome_OPEN {
		for _, s.outcome = range []wire.Outcome{wire.Outcome_TIMED_OUT, wire.Outcome_CANCELLED} {
			states = append(states, s)
		}
	}
	return states
}

func (s registryState) applyCall(call registryCall) (registryState, bool) {
	request, next := call.request, s
	switch {
	case request == nil:
		return s, call.grant.Epoch == s.epoch && call.grant.Step == s.step && call.grant.Outcome == s.outcome
	case request.GetBeginAttempt() != nil:
		next.epoch, next.step, next.outcome = s.epoch+1, request.GetBeginAttempt().Step, wire.Outcome_OPEN
		if next.step != wire.Step_WAIT {
			next.escalatedEpoch = next.epoch
		}
		return next, s.permitsBegin(request)
	case request.GetCompleteAttempt() != nil:
		next.outcome, next.recoveredEpoch = wire.Outcome_RECOVERED, s.epoch
		return next, request.Epoch == s.epoch && s.outcome == wire.Outcome_OPEN
	default:
		return s, request.Epoch == s.epoch
	}
}

func (s registryState) permitsBegin(request *wire.Request) bool {
	begin := request.GetBeginAttempt()
	switch {
	case s.outcome == wire.Outcome_CANCELLED:
		return false
	case request.Epoch == s.epoch && begin.ExpectedOutcome == s.outcome:
		return true
	case isInstanceJoin(begin):
		return true
	}
	hasHealed := s.recoveredEpoch > request.Epoch ||
		s.recoveredEpoch == request.Epoch && begin.ExpectedOutcome == wire.Outcome_OPEN
	return request.NeedsAdmission() && s.escalatedEpoch <= request.Epoch && request.Epoch <= s.epoch && !hasHealed
}

func isInstanceJoin(begin *wire.BeginAttempt) bool {
	return begin.GetStep() == wire.Step_REJOIN && begin.Evidence == wire.Evidence_NEW_INSTANCE
}
