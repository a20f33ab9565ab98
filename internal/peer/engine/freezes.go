package engine

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/freezes"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/wire"
)

// maxPictureAge bounds the age of a picture in a heartbeat. A session expires after that long without its peers.
const maxPictureAge = 24 * time.Hour

// maxUnreportedFreezeSize bounds what the field peer repeats in its heartbeats. It holds the times, cause, source and marks.
const maxUnreportedFreezeSize = 28

// maxWitnessDelay is the age of a heartbeat from which the heartbeats and frames that are still on their way can hold
// pictures for longer than the tolerance of a record.
const maxWitnessDelay = time.Second

// leaveRelayDelay lets the record of a leaving expert with signaling precede the field peer's copy, which has no routes.
// It is short because the field peer's next report cancels the leader's estimate.
const leaveRelayDelay = 500 * time.Millisecond

// pictureWitness is the field peer's record of the expert's last picture. It outlives the expert's
// instances, so that a new one can measure the freeze that its restart has caused or interrupted.
type pictureWitness struct {
	shownAt time.Duration
	// generation is that of the expert's instance that reported shownAt; 0 if none has.
	generation uint64
	unreported *wire.Freeze
	// possibleSleep is the total of clock.GetPossibleSleep when shownAt was reported.
	possibleSleep time.Duration
	// isLate is wire.Heartbeat.IsPictureAgeLate.
	isLate bool
	// isFinal is true if the same heartbeat announced the expert's leave, and its freeze, if any, can be relayed.
	isFinal bool
}

// isDatable is false if no picture has been reported, or if the clock may have stopped since.
func (w *pictureWitness) isDatable(possibleSleep time.Duration) bool {
	return w.generation != 0 && possibleSleep-w.possibleSleep < wire.MinFreezeDuration
}

// fillPictureAge sets Heartbeat.PictureAgeMs, if the other peer can use it.
func (e *Engine) fillPictureAge(now time.Duration, heartbeat *wire.Heartbeat) {
	var age time.Duration
	var isDue bool
	switch witness := e.expertPicture; {
	case e.config.Role == wire.Role_EXPERT:
		if age, isDue = e.freezes.GetPictureAge(now); isDue {
			heartbeat.UnreportedFreeze = e.freezes.DescribeUnreported()
		}
	case witness.generation != e.authority.GetGrant().GetExpertGeneration() && witness.isDatable(e.config.GetPossibleSleep()):
		age, isDue = now-witness.shownAt, true
		heartbeat.UnreportedFreeze, heartbeat.IsPictureAgeLate = witness.unreported, witness.isLate
		heartbeat.PictureShownAtMs = e.freezes.ConvertToUnixMs(witness.shownAt)
	}
	if isDue {
		heartbeat.PictureAgeMs = new(uint32(min(max(age, 0), maxPictureAge).Milliseconds()))
	}
}

func (e *Engine) handlePictureAge(heartbeat *wire.Heartbeat) {
	if heartbeat == nil {
		return
	}
	if heartbeat.PictureAgeMs == nil {
		e.freezes.SetNoEarlierPicture()
		return
	}
	age := min(time.Duration(*heartbeat.PictureAgeMs)*time.Millisecond, maxPictureAge)
	delay, unreported := e.getRoundTrip()/2, heartbeat.UnreportedFreeze
	if unreported.SizeVT() > maxUnreportedFreezeSize {
		unreported = nil
	}
	if e.config.Role == wire.Role_EXPERT {
		// A new instance's bound of the heartbeat's age may still be loose, so it only limits the effect of a wrong date.
		shownAt := e.now - age - min(delay, time.Second)
		if nowMs := e.freezes.ConvertToUnixMs(e.now); nowMs != 0 && heartbeat.PictureShownAtMs != 0 {
			datedAge := time.Duration(nowMs-heartbeat.PictureShownAtMs) * time.Millisecond
			shownAt = min(shownAt, e.now-min(datedAge, age+e.control.GetNewestAge()))
		}
		e.freezes.SetEarlierPicture(shownAt, unreported, heartbeat.IsPictureAgeLate)
		return
	}
	// The heartbeat's greatest possible age includes the way back.
	shownAt := e.now - age - max(e.control.GetNewestAge()-delay, 0)
	// That bound is loose after a step of a wall clock, but the newest picture never gets older.
	if e.expertPicture.generation == 0 || shownAt > e.expertPicture.shownAt-wire.MinFreezeDuration/2 {
		e.expertPicture = pictureWitness{
			shownAt: shownAt, generation: e.authority.GetGrant().GetExpertGeneration(), unreported: unreported,
			possibleSleep: e.config.GetPossibleSleep(), isLate: e.control.GetNewestAge() > maxWitnessDelay,
		}
		if unreported == nil || !e.expertPicture.isLate {
			e.freezes.HandleDescription(e.now, shownAt, unreported)
			e.expertPicture.isFinal = cmp.Or(heartbeat.Intent, heartbeat.IntentPart.GetIntent()).GetLeft() &&
				unreported == heartbeat.UnreportedFreeze && !unreported.GetIsStartUnknown()
		}
		if e.lifecycle == confirming {
			e.freezes.RelayDescribed(e.now)
		}
	}
}

// handleExpertInstance precedes the change of remoteInstance to instance. An expert on the same store reports
// its predecessor's freezes itself.
func (e *Engine) handleExpertInstance(instance *wire.Instance) {
	if previous := e.remoteInstance; previous.GetId() != instance.GetId() &&
		(instance.GetStoreId() == "" || previous.GetStoreId() != instance.GetStoreId()) {
		e.freezes.RelayDescribed(e.now)
	}
}

// trackLeave follows either user's leave. It precedes the heartbeat that announces or confirms that.
func (e *Engine) trackLeave() {
	switch isRegistered := e.authority.GetGeneration() != 0; {
	case e.config.Role == wire.Role_FIELD && e.lifecycle == leaving:
		isConfirmed := e.authority.IsAdmitted() && !e.intents.AwaitsReceipt()
		if isConfirmed {
			// The paths close, so no heartbeat will show that the expert has reported them.
			e.freezes.RelayDescribed(e.now)
		} else {
			e.freezes.RelayOverdue(e.now)
		}
		isMoving := e.expertPicture.generation != 0 && e.now-e.expertPicture.shownAt < wire.MinFreezeDuration+e.getRoundTrip()/2
		// A late description is not relayed, so the leader must keep its estimate.
		needsEstimate := e.expertPicture.isLate && e.expertPicture.unreported.GetUnfinished()
		e.hasLeftWithoutFreeze = e.hasLeftWithoutFreeze || (isConfirmed || isMoving) && !needsEstimate
	case e.config.Role == wire.Role_FIELD && e.hasExpertLeft():
		e.freezes.RelayDescribed(e.now - leaveRelayDelay)
	case e.config.Role == wire.Role_EXPERT && e.lifecycle == leaving:
		e.freezes.HandleLeave(e.now, e.authority.GetGeneration())
	case e.config.Role == wire.Role_EXPERT && e.lifecycle == running && isRegistered:
		e.freezes.SetPeerLeft(e.now, e.intents.GetRemote().GetLeft())
	}
}

// hasExpertLeft reports whether the field peer knows of the expert's leave and of any freeze that lasted until then.
func (e *Engine) hasExpertLeft() bool {
	return e.expertPicture.isFinal && e.intents.GetRemote().GetLeft()
}

// fillReport implements channel.Channel.FillReport.
func (e *Engine) fillReport(now time.Duration, report *wire.Report) {
	report.HasLeftWithoutFreeze, report.DeviceChoices = e.hasLeftWithoutFreeze || e.hasExpertLeft(), e.buildDeviceChoices(now)
	switch {
	case e.config.Role == wire.Role_EXPERT:
		report.Picture, report.PictureShownAtMs = e.freezes.BuildReport(now), e.freezes.GetPictureTimeMs()
	case e.expertPicture.isDatable(e.config.GetPossibleSleep()):
		report.PictureShownAtMs = e.freezes.ConvertToUnixMs(e.expertPicture.shownAt)
	case e.expertPicture.generation == 0:
		report.PictureShownAtMs = e.state.PictureGap.GetStartedAtMs()
	}
}

// storeWitness keeps the date of the picture before a stall for the field peer's next instance, which reports it
// until it has one of its own. The leader may never have received this instance's report.
func (e *Engine) storeWitness() {
	witness := &e.expertPicture
	if witness.generation == 0 {
		return
	}
	shownAtMs := e.freezes.ConvertToUnixMs(witness.shownAt)
	isStalled := e.now-witness.shownAt >= wire.MinFreezeDuration && e.recovery.GetStallTime() != 0 &&
		e.recovery.GetCause() != wire.Reason_VIDEO_LATE
	switch stored := e.state.PictureGap; {
	case stored != nil && shownAtMs-stored.StartedAtMs >= wire.MinFreezeDuration.Milliseconds():
		e.state.PictureGap = nil
	case stored == nil && isStalled && shownAtMs != 0 && !witness.isLate && witness.isDatable(e.config.GetPossibleSleep()):
		e.state.PictureGap = &wire.Freeze{StartedAtMs: shownAtMs}
	default:
		return
	}
	e.state.markChanged()
}

func (e *Engine) getReachability() freezes.Reachability {
	switch {
	case e.isReceiving():
		return freezes.HearsPeerOnRoute
	case probe.IsRecent(e.now, e.signals.GetActivity().LastAt):
		return freezes.HearsPeerOnSignaling
	case e.channel.IsResponsive(e.now):
		return freezes.HearsNode
	default:
		return freezes.HearsNothing
	}
}

func (e *Engine) describeRoute(path wire.PathID) freezes.Route {
	return freezes.Route{
		PathKind: e.authority.GetGrant().FindPath(path).GetKind(), RelayID: e.paths.GetRelayID(path),
		FieldUplink: e.remoteVideo.GetUplink(), ExpertUplink: e.delivery.Uplink,
	}
}

// submitFreezes precedes submitIntent, so that a user's last freeze is recorded before the session ends.
func (e *Engine) submitFreezes() {
	outstanding := e.channel.GetRequest(slotFreezes)
	if outstanding == nil && !e.channel.IsFree(e.now, slotFreezes) {
		return
	}
	if report := e.freezes.BuildRequest(e.now, outstanding.GetRecordFreezes()); report != nil {
		e.channel.Cancel(slotFreezes)
		e.submit(slotFreezes, &wire.Request{Operation: &wire.Request_RecordFreezes{RecordFreezes: report}})
	}
}

// finishFreezes follows the registry's end of the session.
func (e *Engine) finishFreezes() {
	switch {
	case e.config.Role != wire.Role_EXPERT:
		e.freezes.RelayDescribed(e.now)
	case e.authority.GetGeneration() == 0:
		e.freezes.FinishUnregistered(e.now)
	default:
		e.freezes.Finish(e.now)
	}
}

// owesFreezes reports whether an ended session would still take freezes of this instance. Its epoch no
// longer changes, so a request that was refused as stale would stay so.
func (e *Engine) owesFreezes() bool {
	isRefused := e.lifecycle == confirming && e.channel.GetResult(slotFreezes) == wire.Result_STALE
	return e.freezes.HasUnreported() && !isRefused
}

// storeFreezes keeps for the next instance what neither the registry nor the field peer may know.
func (e *Engine) storeFreezes() {
	if e.config.Role != wire.Role_EXPERT {
		if e.lifecycle == stopped && e.hasExpertLeft() {
			e.freezes.RelayDescribed(e.now)
		}
		if e.storeWitness(); e.freezes.UpdateRelayState(e.now, e.state.PeerState) {
			e.state.markChanged()
		}
		return
	}
	if e.lifecycle != running {
		e.freezes.Flush()
	}
	progress := freezes.Progress{
		Now: e.now, AnsweredAt: e.delivery.AnsweredAt, Generation: e.authority.GetGeneration(),
		NodeSilence: e.now - e.channel.GetHeardAt(), IsStopping: e.lifecycle == stopped,
	}
	if e.freezes.UpdateState(e.state.PeerState, progress) {
		e.state.markChanged()
	}
}
