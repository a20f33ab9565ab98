package leader

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// A freeze in progress is committed in case the expert and this leader both fail. Its first attempt carries it, because
	// a regional flap would otherwise add a commit for each session. Without one, it is committed at firstEstimateDelay.
	firstEstimateDelay = 2 * time.Second
	// estimateStorageDelay is the age at which it is committed again.
	estimateStorageDelay = 10 * time.Second
	// estimateRefreshInterval bounds the error of a longer freeze, whose record is then marked as approximate.
	estimateRefreshInterval = 30 * time.Second
	// minEstimateInterval and estimateBurst limit the commits that an expert's reports can cause.
	minEstimateInterval, estimateBurst = time.Second, 10 * time.Second
	// maxStallDetectionDelay is the time after the last picture for which the field peer can still report health.
	maxStallDetectionDelay = 2 * time.Second
	// freezeEstimateFormat is the first registry format with Command.FreezeEstimate.
	freezeEstimateFormat = 3
	// attemptEstimateFormat is the first one that applies it together with an attempt.
	attemptEstimateFormat = 4
)

// pictureState is what the peers' reports show of the expert's picture. An instance of the expert reports its own
// freezes when they end. The leader needs this state for a freeze in progress, and for one that outlasts the instance.
type pictureState struct {
	// movedAt is the last time at which the picture is known to have moved. It is zero if there is no
	// such time, and after the expert has left.
	movedAt time.Time
	last    lastPicture
	// frozenAt is the last time at which an expert is known to have waited since; zero if none is.
	frozenAt time.Time
	cause    wire.Reason
	source   wire.FreezeSource
	route    *wire.FreezeRoute
	// generation is that of the expert. spansRestart is true from its change until the next picture.
	generation   uint64
	spansRestart bool
	// followsAbsence is true if movedAt is the return of an expert that had left.
	followsAbsence bool
	// leftAt is when that expert was last known to be there; zero if unknown.
	leftAt time.Time
	// committedDuration is that of this freeze in the registry. needsCommit is true while more than that is outdated.
	committedDuration time.Duration
	needsCommit       bool
	// ended is an estimate that the leader must record, or nil.
	ended *wire.Freeze
}

func (p *pictureState) isFrozen() bool { return !p.frozenAt.IsZero() }

func (p *pictureState) setMovedAt(instant time.Time) {
	*p = pictureState{movedAt: instant, generation: p.generation, ended: p.ended}
}

// loadPicture continues the estimate of the previous leader.
func (s *session) loadPicture(now time.Time) {
	p := &s.picture
	p.generation = s.state.GetPeer(wire.Role_EXPERT).GetGeneration()
	if stored := s.state.Freezes.GetLastPicture(); stored != nil {
		p.movedAt = s.shard.convertRegistryTime(stored.StartedAtMs, now)
		if p.last = loadLastPicture(p.movedAt, stored.StartErrorMs); stored.EndedBy == wire.FreezeEnd_EXPERT_LEFT {
			p.movedAt, p.leftAt = time.Time{}, p.movedAt
		} else if stored.GetStartErrorMs() > 0 && now.Sub(p.last.stoppedAt) > wire.HealthLease {
			// The replaced program may have rejoined, and sent pictures while the shard had no leader.
			p.last.stoppedAt = time.Time{}
		}
	}
	if open := s.state.Freezes.GetOpen(); open != nil && !s.state.HasEnded() {
		p.movedAt = s.shard.convertRegistryTime(open.StartedAtMs, now)
		p.frozenAt = selectEarlier(p.movedAt.Add(nodewire.ToDuration(open.DurationMs)), now)
		p.cause, p.source, p.route, p.spansRestart = open.Cause, open.Source, open.RouteBefore, open.SpansRestart
		p.committedDuration, p.followsAbsence = nodewire.ToDuration(open.DurationMs), open.IsStartUnknown
		if open.AbsenceMs != nil {
			p.leftAt = p.movedAt.Add(-nodewire.ToDuration(*open.AbsenceMs))
		}
		p.last = loadLastPicture(cmp.Or(p.leftAt, p.movedAt), open.StartErrorMs)
	}
}

// trackPicture follows the expert's instances, the newest reports and the expert's presence.
func (s *session) trackPicture(now time.Time) {
	p, expert, field := &s.picture, s.getPeer(wire.Role_EXPERT), s.getPeer(wire.Role_FIELD)
	if s.state.HasEnded() {
		*p = pictureState{}
		return
	}
	if generation := s.state.GetPeer(wire.Role_EXPERT).GetGeneration(); generation != p.generation {
		p.generation = generation
		s.beginRestartFreeze(now)
	}
	if expert.report != nil && !s.hasExpertLeft(now) {
		s.handlePictureReport(expert)
	}
	// The field peer has heard of a later picture. The expert reports that freeze when it has signaling again.
	if p.isFrozen() && s.isExpertSilent(now) && field.pictureShownAt.Sub(p.frozenAt) > wire.MinFreezeDuration {
		if p.followsAbsence {
			// Only the leader may know of the absence.
			p.ended = s.buildEstimate(p.frozenAt, wire.FreezeEnd_EXPERT_RETURNED)
		}
		p.setMovedAt(field.pictureShownAt)
	}
	// The next leader could not learn from a silent expert for how long it has waited.
	if p.frozenAt.After(p.movedAt.Add(p.committedDuration+wire.MinFreezeDuration)) && s.isExpertSilent(now) {
		p.needsCommit = true
	}
	if expert.hasClosedSocket && p.isFrozen() && expert.closedAt.After(p.frozenAt) {
		p.frozenAt, p.needsCommit = expert.closedAt, true
	}
	// A new leader may hear only the field peer.
	if p.movedAt.IsZero() && p.leftAt.IsZero() && !s.state.Absent && now.Sub(field.pictureShownAt) < wire.MaxReloadDuration {
		p.movedAt = field.pictureShownAt
	}
	p.trackMovement(wire.Role_FIELD, field)
	p.dateRestart(field)
	s.trackStop(now)
	if p.spansRestart && p.source == wire.FreezeSource_NO_FREEZE_SOURCE &&
		s.hasPassed(selectLater(field.heardAt, s.loadedAt).Add(reachabilityTimeout), now) {
		p.cause, p.source, p.needsCommit = wire.Reason_VIDEO_STALLED, wire.FreezeSource_FIELD_OFFLINE, true
	}
	if !p.movedAt.IsZero() && s.hasExpertLeft(now) {
		s.beginAbsence()
	}
}

// beginAbsence ends any freeze. Without one the estimate has no duration, and only dates the absence.
func (s *session) beginAbsence() {
	p := &s.picture
	leftAt, last := selectLater(p.movedAt, p.frozenAt), p.last
	p.ended = s.buildEstimate(leftAt, wire.FreezeEnd_EXPERT_LEFT)
	if p.isFrozen() {
		p.ended.IsApproximate, last = !s.getPeer(wire.Role_EXPERT).hasClosedSocket, lastPicture{}
	}
	p.setMovedAt(time.Time{})
	p.leftAt, p.last = leftAt, last
}

// beginRestartFreeze makes the wait of a new instance part of the freeze. The time without any expert is not.
func (s *session) beginRestartFreeze(now time.Time) {
	p := &s.picture
	if p.isFrozen() && cmp.Or(p.last.stoppedAt, now).Sub(p.frozenAt) > wire.HealthLease {
		// The picture may have moved while the expert was silent.
		p.last.confirmedAt = time.Time{}
	}
	if p.movedAt.IsZero() && (s.state.Absent || !p.leftAt.IsZero()) {
		p.movedAt, p.followsAbsence = now, true
	}
	if !p.movedAt.IsZero() {
		s.markFrozen(now)
		p.spansRestart, p.needsCommit, p.last.stoppedAt = true, true, cmp.Or(p.last.stoppedAt, now)
	}
}

func (s *session) markFrozen(instant time.Time) {
	if !s.picture.isFrozen() {
		s.picture.route = s.describeActiveRoute()
	}
	s.picture.frozenAt = selectLater(s.picture.frozenAt, instant)
}

func (s *session) describeActiveRoute() *wire.FreezeRoute {
	config := s.state.FindPlacement(s.state.Grant.ActivePath).GetConfig()
	return &wire.FreezeRoute{
		PathKind: config.GetKind(), RelayId: config.GetRelayId(),
	}
}

func (s *session) handlePictureReport(expert *peer) {
	p, report, picture := &s.picture, expert.report, expert.report.Picture
	reportedAt := s.findDeparture(picture.GetSentAtMs(), expert.reportedAt)
	switch {
	case picture.GetAwaitsFirstPicture() && !p.movedAt.IsZero():
		s.markFrozen(reportedAt)
		p.spansRestart = true
	case picture.GetFrozenMs() > 0 && !p.isFrozen() && p.movedAt.Sub(reportedAt) > wire.MinFreezeDuration:
		// The picture has moved since this report.
	case picture.GetFrozenMs() > 0:
		movedAt := reportedAt.Add(-nodewire.ToDuration(picture.FrozenMs))
		if movedAt.Sub(p.movedAt) > maxStallDetectionDelay {
			p.setMovedAt(movedAt)
		}
		s.markFrozen(reportedAt)
		p.movedAt, p.spansRestart = movedAt, picture.AwaitsFirstPicture
		if !picture.AwaitsFirstPicture {
			p.cause, p.source = picture.Cause, picture.Source
			p.last = lastPicture{isDated: picture.SentAtMs != 0, confirmedAt: movedAt}
		}
	case picture.GetAwaitsFirstPicture():
	case picture != nil:
		if p.isFrozen() || p.movedAt.IsZero() {
			p.setMovedAt(cmp.Or(expert.pictureShownAt, reportedAt))
		}
		p.trackMovement(wire.Role_EXPERT, expert)
	// The remaining reports come from releases that send only their status.
	case isHealthyOrPaused(report.Status):
		if p.spansRestart {
			p.ended = s.buildEstimate(reportedAt, p.source.GetUsualEnd())
		}
		p.setMovedAt(reportedAt)
	case !p.movedAt.IsZero():
		s.markFrozen(reportedAt)
		p.cause = cmp.Or(p.cause, report.Reason)
	}
}

// isExpertSilent reports whether the expert may be waiting offline, or may have lost power.
func (s *session) isExpertSilent(now time.Time) bool {
	return !s.getPeer(wire.Role_EXPERT).hasClosedSocket && s.getReport(wire.Role_EXPERT, now) == nil
}

// hasExpertLeft is false for the time that a reload may take.
func (s *session) hasExpertLeft(now time.Time) bool {
	expert := s.getPeer(wire.Role_EXPERT)
	heardAt := selectLater(selectLater(expert.heardAt, expert.closedAt), selectLater(s.picture.frozenAt, s.loadedAt))
	return (s.status == wire.Status_ABSENT || expert.hasClosedSocket) && s.hasPassed(heardAt.Add(degradedTimeout), now)
}

// buildEstimate returns the freeze from the last movement of the picture until end.
func (s *session) buildEstimate(end time.Time, endedBy wire.FreezeEnd) *wire.Freeze {
	p, clock := &s.picture, s.shard.config.Clock
	startedAtMs, offsetMs := s.shard.convertToRegistryMs(p.movedAt)
	estimate := &wire.Freeze{
		StartedAtMs: startedAtMs, ClockOffsetMs: offsetMs,
		DurationMs: nodewire.ToMilliseconds(end.Sub(p.movedAt)),
		Cause:      p.cause, Source: p.source, RouteBefore: p.route, EndedBy: endedBy,
		Estimated: true, SpansRestart: p.spansRestart, IsStartUnknown: p.followsAbsence,
		Unfinished: endedBy == wire.FreezeEnd_CALL_ENDED || endedBy == wire.FreezeEnd_EXPERT_LEFT,
	}
	if p.followsAbsence && !p.leftAt.IsZero() {
		estimate.AbsenceMs = new(nodewire.ToMilliseconds(p.movedAt.Sub(p.leftAt)))
	}
	estimate.StartErrorMs = p.last.measureError(cmp.Or(p.leftAt, p.movedAt), clock.Now())
	if endedBy != wire.FreezeEnd_NO_FREEZE_END {
		explainRestart(estimate)
	}
	return estimate
}

// explainRestart names the restart as the cause of estimate if nothing else is.
func explainRestart(estimate *wire.Freeze) {
	if estimate.SpansRestart && estimate.Cause == wire.Reason_NO_REASON {
		estimate.Cause, estimate.Source = wire.Reason_REPLACED, wire.FreezeSource_EXPERT_AWAY
		if !estimate.Unfinished && estimate.EndedBy != wire.FreezeEnd_NO_FREEZE_END {
			estimate.EndedBy = wire.FreezeEnd_EXPERT_RETURNED
		}
	}
}

// estimateOpenFreeze returns the freeze in progress, or nil. An expert that is silent,
// but has not closed its socket, is presumed to wait unless the field peer reports health.
func (s *session) estimateOpenFreeze() *wire.Freeze {
	p, expert, now := &s.picture, s.getPeer(wire.Role_EXPERT), s.shard.config.Clock.Now()
	var estimate *wire.Freeze
	switch {
	case s.getPeer(wire.Role_FIELD).report.GetHasLeftWithoutFreeze() && s.isExpertSilent(now) && !p.spansRestart:
		return nil
	case p.isFrozen() && expert.hasClosedSocket:
		estimate = s.buildEstimate(p.frozenAt, wire.FreezeEnd_NO_FREEZE_END)
	case p.isFrozen():
		estimate = s.buildEstimate(now, wire.FreezeEnd_NO_FREEZE_END)
	case p.movedAt.IsZero() || expert.hasClosedSocket || s.getReport(wire.Role_EXPERT, now) != nil,
		isHealthyOrPaused(s.getReport(wire.Role_FIELD, now).GetStatus()),
		s.status != wire.Status_DEGRADED && !s.isStalled(now):
		return nil
	default:
		estimate = s.buildEstimate(now, wire.FreezeEnd_NO_FREEZE_END)
		estimate.Cause, estimate.Source = wire.Reason_LEASE_EXPIRED, wire.FreezeSource_EXPERT_OFFLINE
		estimate.RouteBefore = s.describeActiveRoute()
	}
	explainRestart(estimate)
	estimate.IsApproximate = s.isExpertSilent(now)
	return estimate
}

// selectFreezeCommand returns the command that brings the registry's estimate up to date, or nil.
func (s *session) selectFreezeCommand() *registry.Command {
	p := &s.picture
	// The duration has the range of the committed one.
	switch duration := nodewire.ToDuration(nodewire.ToMilliseconds(p.frozenAt.Sub(p.movedAt))); {
	case s.shard.leader.formatVersion < freezeEstimateFormat:
		return nil
	case p.ended != nil:
		return &registry.Command{FreezeEstimate: p.ended}
	case !p.isFrozen():
		return nil
	case p.needsCommit, duration >= p.committedDuration+estimateRefreshInterval,
		duration >= firstEstimateDelay && p.committedDuration == 0,
		duration >= estimateStorageDelay && p.committedDuration < estimateStorageDelay:
		now := s.shard.config.Clock.Now()
		if s.isMaintaining || !s.hasPassed(now.Add(s.estimateBudget.getDelay(now, estimateBurst)), now) {
			return nil
		}
		s.estimateBudget.chargeTime(now, minEstimateInterval)
		return &registry.Command{FreezeEstimate: s.buildEstimate(p.frozenAt, wire.FreezeEnd_NO_FREEZE_END)}
	}
	return nil
}

// confirmEstimate follows the commit of estimate, which may be nil.
func (p *pictureState) confirmEstimate(estimate *wire.Freeze) {
	if estimate == p.ended {
		p.ended = nil
	} else if estimate != nil && p.isFrozen() {
		p.committedDuration = nodewire.ToDuration(estimate.DurationMs)
		p.needsCommit = estimate.SpansRestart != p.spansRestart || p.spansRestart && estimate.Source != p.source
	}
}

// attachFreezeEstimate adds the freeze in progress to a command that may end the session, and to its first attempt. If
// only the field peer has reported the stall, that estimate has no duration. s may be nil.
func (s *session) attachFreezeEstimate(command *registry.Command) {
	if s == nil || command.FormatVersion < freezeEstimateFormat {
		return
	}
	defer s.completeFreezes(command)
	switch request := command.Request.GetRequest(); {
	case command.End != wire.Reason_NO_REASON || request.GetSetIntent().GetLeft():
		// The newest report may arrive together with the request. An expert of an earlier
		// release, which dates no report, omits from it the freeze that its own restart is in.
		if !s.picture.spansRestart || s.getPeer(wire.Role_EXPERT).report.GetPicture().GetSentAtMs() != 0 {
			s.trackPicture(s.shard.config.Clock.Now())
		}
		if command.FreezeEstimate = s.estimateOpenFreeze(); command.FreezeEstimate != nil {
			command.FreezeEstimate.Unfinished, command.FreezeEstimate.EndedBy = true, wire.FreezeEnd_CALL_ENDED
		}
	case request.GetBeginAttempt() != nil && command.FormatVersion >= attemptEstimateFormat:
		// The report of the freeze arrives together with the request.
		s.trackPicture(s.shard.config.Clock.Now())
		p := &s.picture
		isBounded := p.last.isConfirmed(p.movedAt) || p.last.isDated && !p.movedAt.IsZero() && !p.last.stoppedAt.IsZero()
		if isBounded && !p.spansRestart && p.committedDuration == 0 {
			command.FreezeEstimate = s.buildEstimate(selectLater(p.movedAt, p.frozenAt), wire.FreezeEnd_NO_FREEZE_END)
		}
	}
}
