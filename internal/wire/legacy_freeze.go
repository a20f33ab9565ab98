package wire

// Earlier releases exchange and store finished freezes instead of observations. Heartbeats still have that form.

// ListObservations returns what a peer's freeze states. generation is that of the instance that ended it, or 0.
func (f *Freeze) ListObservations(generation uint64) []*Observation {
	wait := &Observation{
		Kind: ObservationKind_PICTURE_AWAITED, Generation: generation, StartMs: f.StartedAtMs, EndMs: f.GetEndedAtMs(),
		StartBoundary: WaitBoundary_AT_PICTURE, EndBoundary: WaitBoundary_AT_PICTURE,
		IsIndirect: f.Estimated, IsApproximate: f.IsApproximate, RouteBefore: f.RouteBefore, RouteAfter: f.RouteAfter,
	}
	if f.Cause != Reason_REPLACED {
		wait.Cause, wait.Source, wait.EndedBy = f.Cause, f.Source, f.EndedBy
	}
	observations := []*Observation{wait}
	if f.EndedBy == FreezeEnd_EXPERT_LEFT {
		wait.EndBoundary, wait.EndedBy = WaitBoundary_UNOBSERVED, FreezeEnd_NO_FREEZE_END
		return append(observations, NewInstant(ObservationKind_VIEWER_STOPPED, 0, wait.EndMs))
	} else if f.Unfinished {
		wait.EndBoundary = WaitBoundary_AT_LEAVE
	}
	if f.Cause != Reason_REPLACED && !f.IsStartUnknown && f.GetAbsenceMs() == 0 {
		return observations
	}
	// The freeze ends the first wait of an instance. Its start is that of the instance, or the last picture before.
	wait.StartBoundary, wait.IsApproximate = WaitBoundary_AT_PROGRAM_START, false
	if f.IsStartUnknown || f.DurationMs == 0 {
		return observations
	}
	if f.AbsenceMs == nil {
		// The sender does not know when the instance started. Only the registration dates that.
		if wait.StartMs, wait.StartBoundary = wait.EndMs, WaitBoundary_UNOBSERVED; generation == 0 {
			return observations // A heartbeat's copy does not say whether an absence precedes it.
		}
	}
	earlier := NewInstant(ObservationKind_PICTURES_SHOWN, 0, f.StartedAtMs-int64(f.GetAbsenceMs()))
	earlier.EndErrorMs, earlier.LastBeforeGeneration = new(uint32(0)), generation
	if f.GetAbsenceMs() > 0 {
		earlier.Kind = ObservationKind_VIEWER_STOPPED
	} else if f.IsApproximate {
		// Later pictures may have followed, so the wait is not known to start there.
		*earlier.EndErrorMs, earlier.LastBeforeGeneration = UnboundedErrorMs, 0
		wait.StartMs, wait.StartBoundary = wait.EndMs, WaitBoundary_UNOBSERVED
	}
	return append(observations, earlier)
}

// ConvertToFreeze returns a finished wait as the freeze that an earlier release expects, or nil for any other observation.
func (o *Observation) ConvertToFreeze() *Freeze {
	if !o.IsFinished() {
		return nil
	}
	freeze := &Freeze{
		StartedAtMs: o.StartMs, DurationMs: ClampDurationMs(o.EndMs - o.StartMs), Sequence: o.Sequence,
		Cause: o.Cause, Source: o.Source, EndedBy: o.EndedBy, RouteBefore: o.RouteBefore, RouteAfter: o.RouteAfter,
		Unfinished: o.EndBoundary == WaitBoundary_AT_LEAVE, IsApproximate: o.IsApproximate,
		Estimated: !o.IsMeasured(), SpansRestart: !o.IsMeasured(), IsStartUnknown: o.IsFirstWait(),
	}
	if o.IsFirstWait() {
		freeze.Cause, freeze.Source = Reason_REPLACED, FreezeSource_EXPERT_AWAY
	}
	if freeze.Unfinished {
		freeze.EndedBy = FreezeEnd_CALL_ENDED
	} else if freeze.Estimated {
		freeze.EndedBy = freeze.Source.GetUsualEnd()
	}
	return freeze
}
