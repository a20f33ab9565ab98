package freezes

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Relay keeps, at the field peer, the freezes that an expert without signaling has described in its heartbeats. If the
// expert continues on another device, they pass to the new instance. The zero value is ready to use.
type Relay struct {
	generation uint64
	// described holds the unreported freezes of the instance with generation, and orphaned those of earlier instances.
	described, orphaned []*wire.Freeze
}

// SetGeneration states the expert's current instance.
func (r *Relay) SetGeneration(generation uint64) {
	if generation != r.generation {
		r.orphaned = append(r.orphaned, r.described[:min(len(r.described), maxQueueLength-len(r.orphaned))]...)
		r.generation, r.described = generation, nil
	}
}

// HandleDescription takes wire.Heartbeat.UnreportedFreeze, which is relative to shownAt. nil shows that all are reported.
func (r *Relay) HandleDescription(shownAt time.Duration, unreported *wire.Freeze) {
	freeze, count := shiftFreeze(unreported, shownAt.Milliseconds()), len(r.described)
	switch {
	case freeze == nil:
		r.described = nil
	case count > 0 && freeze.StartedAtMs+int64(freeze.DurationMs/2) < r.described[count-1].GetEndedAtMs():
		// Every heartbeat repeats the newest freeze.
	case count < maxQueueLength && isPlausible(unreported):
		r.described = append(r.described, freeze)
	}
}

// GetOldest returns wire.Heartbeat.RelayedFreeze, or nil.
func (r *Relay) GetOldest() *wire.Freeze {
	if len(r.orphaned) == 0 {
		return nil
	}
	return r.orphaned[0]
}

// HandleReceipt takes the expert's wire.Heartbeat.RelayedFreeze, which may be nil.
func (r *Relay) HandleReceipt(receipt *wire.Freeze) {
	if oldest := r.GetOldest(); oldest != nil && receipt != nil && receipt.StartedAtMs == oldest.StartedAtMs {
		r.orphaned = slices.Delete(r.orphaned, 0, 1)
	}
}

// isPlausible reports whether freeze, which is dated relative to some instant, ended before that and not weeks before.
func isPlausible(freeze *wire.Freeze) bool {
	return freeze != nil && freeze.StartedAtMs > -wire.MaxFreezeAgeMs/2 && freeze.StartedAtMs <= -int64(freeze.DurationMs)
}

// HandleRelayedFreeze takes the field peer's wire.Heartbeat.RelayedFreeze, which started age before now. It waits for
// the record of this instance's own restart, which must be the first to meet the leader's estimate.
func (m *Meter) HandleRelayedFreeze(now, age time.Duration, relayed *wire.Freeze) {
	receipt := &wire.Freeze{StartedAtMs: relayed.StartedAtMs}
	if m.phase != measuring || m.ended.GetSpansRestart() || receipt.EqualVT(m.relayReceipt) {
		return
	}
	m.relayReceipt = receipt
	estimate := newEstimate(-age, toDuration(int64(relayed.DurationMs))-age, relayed.Cause, relayed.Source)
	// A store that describes the previous instance has its freezes already.
	if m.earlier.generation == 0 && isPlausible(estimate) {
		m.Flush()
		m.addFreeze(shiftFreeze(estimate, now.Milliseconds()))
		m.isStoreOutdated = true
	}
}

// GetRelayReceipt returns the expert's wire.Heartbeat.RelayedFreeze, or nil.
func (m *Meter) GetRelayReceipt() *wire.Freeze { return m.relayReceipt }

// DiscardRelayReceipt follows a heartbeat without a relayed freeze.
func (m *Meter) DiscardRelayReceipt() { m.relayReceipt = nil }
