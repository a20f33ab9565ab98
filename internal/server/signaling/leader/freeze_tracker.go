package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// observationFormat is the first registry format that stores observations.
	observationFormat = 5
	// A freeze in progress is committed in case the expert and this leader both fail. Its first attempt carries it, because
	// a regional flap would otherwise add a commit for each session. Without one, it is committed at firstCommitAgeMs,
	// in any case at secondCommitAgeMs, and then in each commitIntervalMs.
	firstCommitAgeMs, secondCommitAgeMs, commitIntervalMs = 2000, 10_000, 30_000
	// freezeEndDelay lets the expert report a freeze, with its routes, before the leader commits what it knows of the end.
	freezeEndDelay = 10 * time.Second
	// minFreezeCommitInterval and freezeCommitBurst limit the commits that the peers' reports can cause.
	minFreezeCommitInterval, freezeCommitBurst = time.Second, 10 * time.Second
)

// freezeTracker turns the peers' reports into observations, and decides when the registry needs them.
// The expert commits its own freezes when they end, so a working call needs no commit.
type freezeTracker struct {
	// evidence holds what the registry may lack. In a working call that is one range of pictures.
	evidence wire.PictureEvidence
	// endedSince is when the reports first showed an end of a freeze that the registry lacks; zero while there is none.
	endedSince time.Time
	budget     budget
	// publishedCount is the number of the session's records that the metrics have seen.
	publishedCount uint64
}

// presence is what the leader knows of the two programs besides their reports. Its times are on the clock of now.
type presence struct {
	now          timeline.Reading
	clockChanges []*wire.ClockChange
	// expertStop is nil while the expert's program may run.
	expertStop *wire.Observation
	// fieldStoppedAtMs is when the field peer closed or was replaced, or 0.
	fieldStoppedAtMs int64
	// isExpertSilent is true if the expert may be waiting offline, or may have lost power.
	// presumesWait is true if nothing shows that its picture moves either.
	isExpertSilent, presumesWait bool
}

// datedReport is a peer's report with the values that describe the expert's picture. Unknown times are 0.
type datedReport struct {
	*wire.Report
	role                wire.Role
	picture             *wire.PictureReport
	clockID             uint32
	generation          uint64
	pictureMs, sentAtMs int64
}

// handleReport follows each report of role's current instance. pictureMs is its Report.PictureShownAtMs.
func (t *freezeTracker) handleReport(s *session, role wire.Role, pictureMs int64) {
	sender := s.getPeer(role)
	report := sender.report
	if report == nil || s.state.HasEnded() {
		return
	}
	received := datedReport{report, role, report.Picture, report.ClockId, report.PictureGeneration, pictureMs, report.Picture.GetSentAtMs()}
	if role == wire.Role_EXPERT {
		received.generation = s.state.Expert.Peer.Generation
	}
	if len(report.ClockChanges) > 0 && registry.ValidateClockChanges(report.ClockChanges) == nil {
		t.evidence.ClockChanges = report.ClockChanges
	}
	if report.ClockId == 0 {
		isExpertWorking := isHealthyOrPaused(s.getPeer(wire.Role_EXPERT).report.GetStatus()) &&
			sender.reportedAt.Sub(s.getPeer(wire.Role_EXPERT).reportedAt) < reachabilityTimeout
		arrival := s.shard.convertToReading(sender.reportedAt)
		received = t.convertLegacyReport(received, arrival.TimeMs, isExpertWorking)
		received.clockID = arrival.ClockID
	}
	isMoving := isHealthyOrPaused(report.Status) && received.picture.SizeVT() == 0 && !report.HasLeftWithoutFreeze
	if isMoving && (received.pictureMs == 0 || extendPictures(timeline.GetNewest(t.evidence.Observations), received)) {
		return
	}
	arrival := s.shard.convertToReading(sender.reportedAt)
	for _, observation := range received.listObservations(arrival) {
		if observation.IsFirstWait() && s.shard.config.Clock.Now().Sub(selectLater(s.getPeer(wire.Role_FIELD).heardAt, s.loadedAt)) > reachabilityTimeout {
			observation.Cause, observation.Source = wire.Reason_VIDEO_STALLED, wire.FreezeSource_FIELD_OFFLINE
		}
		if observation.IsWait() {
			observation.RouteBefore = s.state.DescribeActiveRoute()
		}
		if !observation.IsFirstWait() || observation.Generation > 1 && s.state.HasFreezeHistory() {
			t.evidence.Observations = append(t.evidence.Observations, observation)
		}
	}
	merged := timeline.MergeObservations(t.evidence.Observations)
	t.evidence.Observations = merged[max(0, len(merged)-timeline.MaxLength):]
}

// extendPictures is the merge of a working call's report, without an allocation. newest may be nil.
func extendPictures(newest *wire.Observation, received datedReport) bool {
	if newest.GetKind() != wire.ObservationKind_PICTURES_SHOWN || newest.EndErrorMs != nil || newest.ClockId != received.clockID ||
		newest.Generation != received.generation || !registry.IsPlausibleTime(received.pictureMs) {
		return false
	}
	newest.EndMs = max(newest.EndMs, received.pictureMs)
	return true
}

func (r datedReport) listObservations(arrival timeline.Reading) (observations []*wire.Observation) {
	add := func(kind wire.ObservationKind, timeMs int64) *wire.Observation {
		added := wire.NewInstant(kind, r.generation, timeMs)
		if added.ClockId = r.clockID; !registry.IsPlausibleTime(timeMs) {
			added.StartMs, added.EndMs, added.ClockId = arrival.TimeMs, arrival.TimeMs, arrival.ClockID
		}
		observations = append(observations, added)
		return added
	}
	if registry.IsPlausibleTime(r.pictureMs) {
		shown := add(wire.ObservationKind_PICTURES_SHOWN, r.pictureMs)
		isOld := shown.ClockId != arrival.ClockID || arrival.TimeMs-r.pictureMs >= wire.MinFreezeDuration.Milliseconds()
		if r.role == wire.Role_FIELD && isOld && !isHealthyOrPaused(r.Status) && !r.IsPictureLate {
			shown.EndErrorMs = new(uint32(0))
		}
	}
	switch {
	case r.role == wire.Role_FIELD && r.HasLeftWithoutFreeze:
		add(wire.ObservationKind_CALL_LEFT, 0)
	case r.role == wire.Role_FIELD:
	case r.picture.GetAwaitsFirstPicture():
		add(wire.ObservationKind_PICTURE_AWAITED, r.sentAtMs)
	case r.picture.GetFrozenMs() > 0:
		wait := add(wire.ObservationKind_PICTURE_AWAITED, r.sentAtMs)
		wait.StartMs, wait.StartBoundary = wait.EndMs-int64(r.picture.FrozenMs), wire.WaitBoundary_AT_PICTURE
		wait.Cause, wait.Source = r.picture.Cause, r.picture.Source
	case r.sentAtMs != 0:
		add(wire.ObservationKind_CALL_LEFT, r.sentAtMs)
	}
	return observations
}

// isMoving reports whether pictures are the last thing that the registry and the reports know of, and nothing else is new.
func (t *freezeTracker) isMoving(state *registry.Session) bool {
	stored := timeline.GetNewest(state.Freezes.GetTimeline().GetObservations())
	return state.Freezes.GetOpen() == nil && (stored == nil || stored.Kind == wire.ObservationKind_PICTURES_SHOWN || stored.IsFinished()) &&
		!slices.ContainsFunc(t.evidence.Observations, (*wire.Observation).IsWait)
}

// buildEvidence returns a copy of the evidence with what p adds. isReplacement is true if a new expert registers.
func (t *freezeTracker) buildEvidence(p presence, isReplacement bool) *wire.PictureEvidence {
	built := t.evidence.CloneVT()
	built.ClockChanges = append(built.ClockChanges, p.clockChanges...)
	if newest := timeline.GetNewest(built.Observations); newest.GetKind() == wire.ObservationKind_PICTURES_SHOWN && newest.EndErrorMs == nil {
		if p.fieldStoppedAtMs >= newest.EndMs && newest.ClockId == p.now.ClockID {
			newest.EndErrorMs = new(wire.ClampDurationMs(p.fieldStoppedAtMs - newest.EndMs))
		} else if isReplacement || p.presumesWait || p.expertStop != nil {
			newest.EndErrorMs = new(uint32(wire.UnboundedErrorMs))
		}
	}
	if p.expertStop != nil {
		built.Observations = append(built.Observations, p.expertStop)
	}
	return built
}

// explainPresumption gives end the cause of a silent expert's freeze, if p presumes one.
func (p presence) explainPresumption(end *wire.Observation, state *registry.Session) *wire.Observation {
	if p.presumesWait {
		end.Cause, end.Source, end.RouteBefore = wire.Reason_LEASE_EXPIRED, wire.FreezeSource_EXPERT_OFFLINE, state.DescribeActiveRoute()
	}
	return end
}

// freezeView is what a commit of the evidence would give. It is empty while the picture moves.
type freezeView struct {
	timeline.Records
	presence
}

// deriveView returns the session's freezes at now. Its open freeze may still be shorter than wire.MinFreezeDuration.
func (t *freezeTracker) deriveView(s *session, now time.Time) (view freezeView) {
	isMoving := t.isMoving(s.state)
	if s.state.HasEnded() || isMoving && s.getReport(wire.Role_EXPERT, now) != nil {
		return view
	}
	if view.presence = observePresence(s, now); isMoving && !view.presumesWait {
		return freezeView{}
	}
	built := s.state.BuildTimeline(t.buildEvidence(view.presence, false), view.now)
	present := view.explainPresumption(timeline.NewPresent(built, view.now), s.state)
	if view.Records = timeline.DeriveRecords(built.Observations, present); view.Open != nil {
		view.Open.ClockOffsetMs = s.shard.config.Clock.GetWallTime().UnixMilli() - present.StartMs
	}
	return view
}

// findLatestFreeze returns the freeze in progress, or else the latest recorded one, or nil.
func (t *freezeTracker) findLatestFreeze(s *session) (freeze *wire.Freeze, isOpen bool) {
	if open := t.deriveView(s, s.shard.config.Clock.Now()).Open; int64(open.GetDurationMs()) >= wire.MinFreezeDuration.Milliseconds() {
		return open, true
	}
	return s.state.Freezes.GetLatest(), false
}

// selectCommand returns the command that stores the evidence, if that is due, or nil.
func (t *freezeTracker) selectCommand(s *session, current freezeView, now time.Time) *registry.Command {
	if s.shard.leader.formatVersion < observationFormat || s.state.HasEnded() || t.isMoving(s.state) {
		t.endedSince = time.Time{}
		return nil
	}
	p := current.presence
	stored := timeline.DeriveStoredRecords(s.state.Freezes.GetTimeline())
	isDue := isOpenFreezeOutdated(current.Records, stored, p.isExpertSilent)
	if len(current.Freezes) != len(stored.Freezes) || stored.Open != nil && current.Open == nil {
		t.endedSince = cmp.Or(t.endedSince, now)
		isDue = isDue || p.expertStop != nil || s.hasPassed(t.endedSince.Add(freezeEndDelay), now)
	} else if t.endedSince = (time.Time{}); current.Open != nil && p.expertStop != nil {
		// The freeze ends once the expert's stop has become an absence.
		s.hasPassed(s.getPeer(wire.Role_EXPERT).closedAt.Add(wire.MaxReloadDuration+time.Second), now)
	}
	if !isDue || s.isMaintaining || !s.hasPassed(now.Add(t.budget.getDelay(now, freezeCommitBurst)), now) {
		return nil
	}
	t.budget.chargeTime(now, minFreezeCommitInterval)
	return &registry.Command{PictureEvidence: t.buildEvidence(p, false)}
}

func isOpenFreezeOutdated(current, stored timeline.Records, isExpertSilent bool) bool {
	if current.Open == nil {
		return false
	}
	ageMs, storedAgeMs := current.ObservedUntilMs-current.Open.StartedAtMs, max(stored.ObservedUntilMs-current.Open.StartedAtMs, 0)
	return ageMs >= firstCommitAgeMs && storedAgeMs == 0 || ageMs >= secondCommitAgeMs && storedAgeMs < secondCommitAgeMs ||
		// The next leader could not learn from a silent expert for how long it has waited.
		ageMs >= storedAgeMs+commitIntervalMs || isExpertSilent && ageMs > storedAgeMs+wire.MinFreezeDuration.Milliseconds()
}

// attachEvidence adds the evidence to a command that can change a record, or that shows a fault. That costs no commit.
// It returns the function that replaces done, the command's completion.
func (t *freezeTracker) attachEvidence(s *session, command *registry.Command, done func(registry.Result, error)) func(registry.Result, error) {
	t.fillCommand(s, command)
	if command.PictureEvidence == nil && command.Request.GetRequest().GetRecordFreezes() == nil {
		return done
	}
	return func(result registry.Result, err error) {
		if err == nil && result.Code == wire.Result_APPLIED && !s.isRemoved {
			t.handleCommit(command.PictureEvidence)
			s.setSize(s.shard.registry.MeasureSession(s.state))
		}
		done(result, err)
	}
}

func (t *freezeTracker) fillCommand(s *session, command *registry.Command) {
	request, register := command.Request.GetRequest(), command.Register
	isEnd := command.End != wire.Reason_NO_REASON || request.GetSetIntent().GetLeft()
	isNewInstance := register != nil && !s.state.IsCurrentInstance(register.Role, register.Instance.GetId())
	isStall := request.GetBeginAttempt() != nil && request.GetBeginAttempt().Reason != wire.Reason_PATH_SWITCH &&
		!timeline.HasOpenWait(s.state.Freezes.GetTimeline())
	isDue := isEnd || isNewInstance || isStall || request.GetRecordFreezes() != nil || command.SetClosure != nil || command.GetSetAbsent()
	if !isDue || command.FormatVersion < observationFormat || s.state.HasEnded() || !s.state.HasFreezeHistory() {
		return
	}
	p := observePresence(s, s.shard.config.Clock.Now())
	if isNewInstance && register.Role == wire.Role_FIELD {
		p.fieldStoppedAtMs = cmp.Or(p.fieldStoppedAtMs, p.now.TimeMs)
	}
	command.PictureEvidence = t.buildEvidence(p, isNewInstance && register.Role == wire.Role_EXPERT)
	if isEnd {
		end := wire.NewInstant(wire.ObservationKind_SESSION_CLOSED, 0, command.TimeMs-command.ClockOffsetMs)
		command.PictureEvidence.Observations = append(command.PictureEvidence.Observations, p.explainPresumption(end, s.state))
	}
}

// handleCommit forgets what the registry has stored, except the newest observation, which later reports extend.
func (t *freezeTracker) handleCommit(committed *wire.PictureEvidence) {
	newest := timeline.GetNewest(t.evidence.Observations)
	t.evidence.Observations = slices.DeleteFunc(t.evidence.Observations, func(o *wire.Observation) bool {
		return o != newest && slices.ContainsFunc(committed.GetObservations(), o.EqualVT)
	})
}

// listNewRecords returns the freezes that have been recorded since the last call. They do not change the version.
func (t *freezeTracker) listNewRecords(state *registry.Session) []*wire.Freeze {
	previousCount := t.publishedCount
	t.publishedCount = state.Freezes.CountRecorded()
	return state.ListFreezes(int(t.publishedCount - previousCount))
}

func observePresence(s *session, now time.Time) presence {
	expert, field := s.getPeer(wire.Role_EXPERT), s.getPeer(wire.Role_FIELD)
	p := presence{now: s.shard.convertToReading(now), clockChanges: s.shard.config.SharedClock.ListRecentChanges()}
	convert := func(instant time.Time) int64 { return p.now.TimeMs - now.Sub(instant).Milliseconds() }
	generation, heardAt := s.state.GetPeer(wire.Role_EXPERT).GetGeneration(), selectLater(expert.heardAt, s.loadedAt)
	p.isExpertSilent = !expert.hasClosedSocket && s.getReport(wire.Role_EXPERT, now) == nil
	switch {
	case expert.hasClosedSocket:
		p.expertStop = wire.NewInstant(wire.ObservationKind_VIEWER_STOPPED, generation, convert(expert.closedAt))
	case p.isExpertSilent && s.status == wire.Status_ABSENT && s.hasPassed(heardAt.Add(abandonedTimeout), now):
		p.expertStop = wire.NewInstant(wire.ObservationKind_VIEWER_STOPPED, generation, convert(heardAt))
		p.expertStop.IsIndirect = true
	case p.isExpertSilent && !isHealthyOrPaused(s.getReport(wire.Role_FIELD, now).GetStatus()):
		p.presumesWait = s.status == wire.Status_DEGRADED || s.isStalled(now)
	}
	if field.hasClosedSocket {
		p.fieldStoppedAtMs = convert(field.closedAt)
	}
	return p
}
