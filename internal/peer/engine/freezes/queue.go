package freezes

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// sequenceBitCount leaves 44 bits for the start count, which in a browser is a Unix time in milliseconds.
	sequenceBitCount = 20
	// maxQueueLength bounds the stored state at about 100 KB. It holds a freeze each minute for 17 hours without a node.
	maxQueueLength = 1024
)

// queue holds observations until the registry has them.
type queue struct {
	clock *clusterclock.Clock
	// inherited is dated by shared clocks, and precedes own, which is dated by this instance's clock.
	inherited, own []*wire.Observation
	// lastSequence holds the instance's start count above its sequenceBitCount low bits.
	lastSequence uint64
	// storedGeneration is the newest that an instance on this store has had.
	storedGeneration uint64
	isStoreOutdated  bool
}

func newQueue(clock *clusterclock.Clock, startCount uint64, state *wire.PeerState) queue {
	q := queue{clock: clock, lastSequence: startCount << sequenceBitCount, storedGeneration: state.PictureGeneration}
	q.inherited = append(convertStoredFreezes(state), state.PictureEvidence.CloneVT().GetObservations()...)
	for _, observation := range q.inherited {
		if observation.Sequence == 0 {
			q.lastSequence++
			observation.Sequence = q.lastSequence
		}
	}
	return q
}

// add numbers observation.
func (q *queue) add(observation *wire.Observation) {
	q.lastSequence++
	observation.Sequence, q.isStoreOutdated = q.lastSequence, true
	if q.own = append(q.own, observation); len(q.inherited)+len(q.own) <= maxQueueLength {
		return
	}
	if len(q.inherited) > len(q.own) {
		q.inherited = mergeNearest(q.inherited)
	} else {
		q.own = mergeNearest(q.own)
	}
}

// mergeNearest replaces the two nearest of observations with an approximate one that has the sum of their durations.
// It spares those that a request may hold.
func mergeNearest(observations []*wire.Observation) []*wire.Observation {
	getDistance := func(index int) int64 { return observations[index].EndMs - observations[index-1].StartMs }
	nearest := len(observations) - 1
	for index := wire.MaxFreezeCount + 1; index < len(observations); index++ {
		if getDistance(index) < getDistance(nearest) {
			nearest = index
		}
	}
	merged, deleted := observations[nearest-1], observations[nearest]
	merged.EndMs, merged.IsApproximate = merged.EndMs+deleted.EndMs-deleted.StartMs, true
	return slices.Delete(observations, nearest, nearest+1)
}

// HasUnreported implements Observer.
func (q *queue) HasUnreported() bool { return len(q.inherited)+len(q.own) > 0 }

// buildEvidence returns copies of the oldest count observations, followed by unqueued, all dated by shared clocks.
func (q *queue) buildEvidence(call Call, count int, unqueued ...*wire.Observation) *wire.PictureEvidence {
	evidence := &wire.PictureEvidence{ClockChanges: q.clock.ListChanges(0)}
	for index, observation := range append(slices.Concat(q.inherited, q.own)[:count], unqueued...) {
		if observation = observation.CloneVT(); index >= min(len(q.inherited), count) {
			observation.Shift(q.clock.GetOriginMs()).ClockId = q.clock.GetID()
			observation.Generation = cmp.Or(observation.Generation, call.Generation, q.storedGeneration+1)
		}
		// Only a wrong wall clock dates anything before 1970, and a node would refuse the whole request for it.
		evidence.Observations = append(evidence.Observations, observation.Shift(max(-observation.StartMs, 0)))
	}
	return evidence
}

// BuildRequest implements Observer.
func (q *queue) BuildRequest(call Call, outstanding *wire.RecordFreezes) *wire.RecordFreezes {
	count := min(len(q.inherited)+len(q.own), wire.MaxFreezeCount)
	if count <= len(outstanding.GetEvidence().GetObservations()) || !q.clock.IsSettled() || call.Generation == 0 && !call.HasEnded {
		return nil
	}
	request := &wire.RecordFreezes{Evidence: q.buildEvidence(call, count), ClockOriginMs: q.clock.GetOriginMs()}
	addFinishedFreezes(request, call.Now)
	return request
}

// handleReply forgets the observations of request, which may be nil, unless a later request could still apply.
func (q *queue) handleReply(request *wire.RecordFreezes, result wire.Result) {
	if request == nil || result == wire.Result_STALE {
		return
	}
	isAnswered := func(observation *wire.Observation) bool {
		return slices.ContainsFunc(request.Evidence.Observations, func(sent *wire.Observation) bool { return sent.Sequence == observation.Sequence })
	}
	q.inherited, q.own = slices.DeleteFunc(q.inherited, isAnswered), slices.DeleteFunc(q.own, isAnswered)
	q.isStoreOutdated = true
}

// fillClock names the clock of the times in report.
func (q *queue) fillClock(now time.Duration, report *wire.Report) {
	if q.clock.ConvertToMs(now) != 0 {
		report.ClockId, report.ClockChanges = q.clock.GetID(), q.clock.ListChanges(now-wire.ClockChangeLifetime)
	}
}

// store puts the queue into state, followed by unqueued, which the next instance adds to it.
func (q *queue) store(call Call, state *wire.PeerState, unqueued []*wire.Observation) {
	q.storedGeneration, q.isStoreOutdated = max(q.storedGeneration, call.Generation), false
	state.PictureEvidence, state.PictureGeneration = q.buildEvidence(call, len(q.inherited)+len(q.own), unqueued...), q.storedGeneration
	state.UnreportedFreezes, state.PictureGap, state.ClockOriginMs = nil, nil, 0
	q.clock.CopyTo(state)
}

// DiscardInherited implements Observer.
func (q *queue) DiscardInherited() {
	q.inherited, q.storedGeneration, q.isStoreOutdated = nil, 0, true
}

// insertSleep moves every time of observations that precedes sleep back by its duration. It reports whether that has
// extended one. observations may hold nil.
func insertSleep(sleep clusterclock.Sleep, observations ...*wire.Observation) (isExtended bool) {
	endedAtMs, durationMs := sleep.EndedAt.Milliseconds(), sleep.Duration.Milliseconds()
	for _, observation := range observations {
		switch {
		case observation == nil || observation.StartMs >= endedAtMs:
		case observation.EndMs >= endedAtMs && observation.IsWait():
			observation.StartMs, isExtended = observation.StartMs-durationMs, true
		default:
			observation.Shift(-durationMs)
		}
	}
	return isExtended
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
