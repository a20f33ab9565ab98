package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// storageDelay is the age at which an unreported freeze is stored. A reachable
// registry has it by then, which saves two fsyncs.
const storageDelay = time.Second

// sequenceBitCount leaves 44 bits for the start count, which in a browser is a Unix time in milliseconds.
const sequenceBitCount = 20

// FreezeQueue holds freezes until the registry has them.
type FreezeQueue struct {
	// unreported is ordered by time. Requests share it, so it is replaced and never modified.
	unreported []*wire.Freeze
	// lastSequence holds the instance's start count above its sequenceBitCount low bits.
	lastSequence uint64
}

// NewFreezeQueue takes over the freezes that an earlier instance has stored. shiftMs converts
// that instance's clock to this one's. If wall clocks have made it implausible, the last freeze ends now.
func NewFreezeQueue(now time.Duration, startCount uint64, stored []*wire.Freeze, shiftMs int64) FreezeQueue {
	if len(stored) > 0 {
		maxShiftMs := now.Milliseconds() - stored[len(stored)-1].GetEndedAtMs()
		if shiftMs > maxShiftMs || shiftMs < maxShiftMs-wire.MaxFreezeAgeMs/2 {
			shiftMs = maxShiftMs
		}
	}
	for _, freeze := range stored {
		freeze.StartedAtMs += shiftMs
	}
	return FreezeQueue{unreported: stored, lastSequence: startCount << sequenceBitCount}
}

// addFreeze numbers freeze. A full queue drops its shortest.
func (q *FreezeQueue) addFreeze(freeze *wire.Freeze) {
	queue := slices.Clone(q.unreported)
	if len(queue) == wire.MaxFreezeCount {
		shortest := slices.MinFunc(queue, func(a, b *wire.Freeze) int { return cmp.Compare(a.DurationMs, b.DurationMs) })
		queue = slices.DeleteFunc(queue, func(other *wire.Freeze) bool { return other == shortest })
	}
	q.lastSequence++
	freeze.Sequence = q.lastSequence
	queue = append(queue, freeze)
	q.unreported = queue
}

// GetUnreported returns the freezes that the registry may lack, unless outstanding, which may be nil, holds them all.
func (q *FreezeQueue) GetUnreported(outstanding *wire.RecordFreezes) []*wire.Freeze {
	if len(q.unreported) == 0 || slices.Contains(outstanding.GetFreezes(), q.unreported[len(q.unreported)-1]) {
		return nil
	}
	return q.unreported
}

// SelectStored returns the freezes that the store must hold, given that it holds stored.
func (q *FreezeQueue) SelectStored(now time.Duration, stored []*wire.Freeze, isStopping bool) []*wire.Freeze {
	if isStopping || len(stored) > 0 ||
		len(q.unreported) > 0 && q.unreported[0].GetEndedAtMs() <= (now-storageDelay).Milliseconds() {
		return q.unreported
	}
	return nil
}

// HandleReply forgets the freezes of report, which may be nil, unless a later request could still apply.
func (q *FreezeQueue) HandleReply(report *wire.RecordFreezes, result wire.Result) {
	if report == nil || result == wire.Result_STALE {
		return
	}
	// A registry that records restarts itself refuses the whole request, but would take its other freezes.
	keepsOthers := result == wire.Result_INVALID && slices.ContainsFunc(report.Freezes, (*wire.Freeze).GetSpansRestart)
	q.unreported = slices.DeleteFunc(slices.Clone(q.unreported), func(freeze *wire.Freeze) bool {
		return slices.Contains(report.Freezes, freeze) && (freeze.SpansRestart || !keepsOthers)
	})
}
