package registry

// recordFreezeLoss notes that records of freezes before lostUntilMs are gone. The bound nowMs undoes the
// effect of a wall clock that was ahead.
func (r *Registry) recordFreezeLoss(lostUntilMs, nowMs int64) {
	if !r.format.getRules().forgetsFreezeLosses {
		r.freezesCompleteSinceMs = min(max(r.freezesCompleteSinceMs, lostUntilMs), nowMs)
	}
}

// GetFreezesCompleteSinceMs returns the Unix time after which no deletion or rollback has removed a freeze, or 0.
func (r *Registry) GetFreezesCompleteSinceMs() int64 { return r.freezesCompleteSinceMs }
