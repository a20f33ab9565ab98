package freezes

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// sequenceBitCount leaves 44 bits for the start count, which in a browser is a Unix time in milliseconds.
const sequenceBitCount = 20

// maxQueueLength bounds the stored state at about 100 KB. It holds a freeze each minute for 17 hours without a node.
const maxQueueLength = 1024

// queue holds freezes until the registry has them.
type queue struct {
	clock clusterClock
	// inherited is dated in Unix time, and precedes measured, which is dated by this instance's clock.
	inherited, measured []*wire.Freeze
	// lastSequence holds the instance's start count above its sequenceBitCount low bits.
	lastSequence    uint64
	isStoreOutdated bool
}

func newQueue(wallOriginMs int64, startCount uint64, state *wire.PeerState) queue {
	created := queue{
		clock:        clusterClock{originMs: wallOriginMs + state.ClockCorrectionMs, wallOriginMs: wallOriginMs},
		lastSequence: startCount << sequenceBitCount,
	}
	for _, freeze := range state.UnreportedFreezes {
		created.inherited = append(created.inherited, shiftFreeze(freeze, state.ClockOriginMs))
	}
	return created
}

// addFreeze numbers freeze.
func (q *queue) addFreeze(freeze *wire.Freeze) {
	q.lastSequence++
	freeze.Sequence = q.lastSequence
	if q.measured = append(q.measured, freeze); len(q.inherited)+len(q.measured) <= maxQueueLength {
		return
	}
	if len(q.inherited) > len(q.measured) {
		q.inherited = mergeNearest(q.inherited)
	} else {
		q.measured = mergeNearest(q.measured)
	}
}

// mergeNearest replaces the two nearest of freezes with an approximate one that has the sum of their durations.
// It spares those that a request may hold.
func mergeNearest(freezes []*wire.Freeze) []*wire.Freeze {
	getDistance := func(index int) int64 { return freezes[index].GetEndedAtMs() - freezes[index-1].StartedAtMs }
	nearest := len(freezes) - 1
	for index := wire.MaxFreezeCount + 1; index < len(freezes); index++ {
		if getDistance(index) < getDistance(nearest) {
			nearest = index
		}
	}
	merged := freezes[nearest-1]
	merged.DurationMs, merged.IsApproximate = merged.DurationMs+freezes[nearest].DurationMs, true
	return slices.Delete(freezes, nearest, nearest+1)
}

// HasUnreported reports whether the registry may lack a queued freeze.
func (q *queue) HasUnreported() bool { return len(q.inherited)+len(q.measured) > 0 }

// BuildRequest returns the oldest freezes that the registry may lack, or nil if outstanding, which may be nil, holds them.
func (q *queue) BuildRequest(now time.Duration, outstanding *wire.RecordFreezes) *wire.RecordFreezes {
	count := min(len(q.inherited)+len(q.measured), wire.MaxFreezeCount)
	if count <= len(outstanding.GetFreezes()) || !q.clock.hasAnswer || len(q.clock.sleeps) > 0 {
		return nil
	}
	request, nowMs := new(wire.RecordFreezes), now.Milliseconds()
	if q.clock.isMeasured {
		request.ClockOriginMs = q.clock.originMs
	}
	for _, freeze := range q.inherited[:min(len(q.inherited), count)] {
		shifted := shiftFreeze(freeze, -q.clock.originMs)
		// Only a wrong clock can have dated it in the future, or weeks ago.
		if ageMs := nowMs - shifted.GetEndedAtMs(); ageMs < 0 || ageMs > wire.MaxFreezeAgeMs/2 {
			shifted.StartedAtMs += ageMs
			shifted.IsApproximate = shifted.IsApproximate || toDuration(ageMs).Abs() > tolerance
		}
		request.Freezes = append(request.Freezes, shifted)
	}
	for _, freeze := range q.measured[:count-len(request.Freezes)] {
		request.Freezes = append(request.Freezes, freeze.CloneVT()) // A sleep may move the original.
	}
	return request
}

// HandleReply forgets the freezes of request, which may be nil, unless a later request could still apply.
func (q *queue) HandleReply(request *wire.RecordFreezes, result wire.Result) {
	if request == nil || result == wire.Result_STALE {
		return
	}
	// A registry that records restarts itself refuses the whole request, but would take its other freezes.
	keepsOthers := result == wire.Result_INVALID && slices.ContainsFunc(request.Freezes, (*wire.Freeze).GetSpansRestart)
	lastSequence := request.Freezes[len(request.Freezes)-1].Sequence
	isAnswered := func(freeze *wire.Freeze) bool {
		return freeze.Sequence <= lastSequence && (freeze.SpansRestart || !keepsOthers)
	}
	q.inherited, q.measured = slices.DeleteFunc(q.inherited, isAnswered), slices.DeleteFunc(q.measured, isAnswered)
	q.isStoreOutdated = true
}
