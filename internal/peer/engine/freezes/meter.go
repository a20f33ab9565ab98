package freezes

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/clusterclock"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

// routeDelay is the time after a freeze for which its route still follows the session's. The
// heartbeat that names the field peer's new uplink can arrive that long after the first frame.
const routeDelay = 500 * time.Millisecond

// suspensionTimeout is the time without an observation from which the process counts as suspended.
const suspensionTimeout = time.Second

// Route is what carries a session. Unknown parts are empty.
type Route struct {
	PathKind                           wire.PathKind
	FieldUplink, ExpertUplink, RelayID string
}

func (r Route) encode() *wire.FreezeRoute {
	return &wire.FreezeRoute{
		PathKind:     r.PathKind,
		FieldUplink:  wire.TruncateText(r.FieldUplink, wire.MaxUplinkNameSize),
		ExpertUplink: wire.TruncateText(r.ExpertUplink, wire.MaxUplinkNameSize),
		RelayId:      wire.AbbreviateRelayID(r.RelayID),
	}
}

// Reachability is the farthest point from which the expert hears anything.
type Reachability uint8

// Values of Reachability.
const (
	NothingReachable Reachability = iota
	SignalingReachable
	PeerReachableBySignaling
	PeerReachableByRoute
)

// Meter is the expert's Observer. It measures each wait for a new picture, however late that is,
// or without video any other stall.
type Meter struct {
	queue
	phase meterPhase
	// followsPictures is true if an earlier instance may have had a picture. The wait for a call's first one is not reported.
	followsPictures bool
	// hasPeerLeft is true while the phase is finished because the field peer has announced its leave.
	hasPeerLeft bool
	finishedAt  time.Duration
	// evidenceAt is the time of the newest picture or other evidence, which route carried under grant.
	evidenceAt time.Duration
	route      Route
	grant      *wire.Grant
	// timeout is the gap after the newest picture that is a freeze; 0 if video has had none since it was enabled.
	timeout time.Duration

	// causes and sources explain the open freeze. They are empty while there is none.
	causes  durationTally[wire.Reason]
	sources durationTally[wire.FreezeSource]
	// change is what has happened to the session during the open freeze that could end it.
	change     wire.FreezeEnd
	observedAt time.Duration

	// ended is the newest wait, during its routeDelay.
	ended *wire.Observation
	// storedPresent is the result of describePresent in the state.
	storedPresent *wire.Observation
}

type meterPhase uint8

const (
	// awaitingFirst lasts until the instance's first picture. evidenceAt is then the start of the instance.
	awaitingFirst meterPhase = iota
	measuring
	finished
)

// durationTally finds the value that has held for longest.
type durationTally[Value comparable] struct {
	longest   Value
	durations map[Value]time.Duration
}

func (t *durationTally[Value]) addDuration(value Value, duration time.Duration) {
	if t.durations == nil {
		t.durations = map[Value]time.Duration{}
	}
	if t.durations[value] += duration; t.durations[value] >= t.durations[t.longest] {
		t.longest = value
	}
}

// NewMeter returns the meter of an instance that starts at now. state is what earlier instances have stored.
func NewMeter(now time.Duration, clock *clusterclock.Clock, startCount uint64, state *wire.PeerState) *Meter {
	meter := &Meter{queue: newQueue(clock, startCount, state), followsPictures: state.Established, evidenceAt: now}
	if state.AnnouncedPeer.GetIntent().GetLeft() {
		meter.phase, meter.hasPeerLeft, meter.finishedAt = finished, true, now
	}
	return meter
}

// DiscardInherited implements Observer.
func (m *Meter) DiscardInherited() {
	m.queue.DiscardInherited()
	if m.followsPictures = false; m.hasPeerLeft {
		m.phase, m.hasPeerLeft = awaitingFirst, false
	}
}

func (m *Meter) isFrozen() bool { return m.causes.longest != wire.Reason_NO_REASON }

// HandlePicture records a new picture, and reports whether it ends a freeze. The next one is due within timeout.
func (m *Meter) HandlePicture(now, timeout time.Duration, route Route, grant *wire.Grant) (endsFreeze bool) {
	m.checkSuspension(now)
	isOverdue := m.timeout != 0 && now-m.evidenceAt >= timeout
	previous := m.ended
	m.recordEvidence(now, isOverdue, route, grant)
	m.evidenceAt, m.timeout = now, timeout
	return m.ended != previous
}

func (m *Meter) recordEvidence(now time.Duration, isOverdue bool, route Route, grant *wire.Grant) {
	switch {
	case m.phase == finished:
		return
	case m.phase == awaitingFirst:
		if m.followsPictures {
			m.endWait(now, wire.WaitBoundary_AT_PICTURE)
		}
	case isOverdue || m.isFrozen():
		m.trackGrant(grant)
		m.endWait(now, wire.WaitBoundary_AT_PICTURE)
	}
	m.phase, m.route, m.grant, m.sources = measuring, route, grant, durationTally[wire.FreezeSource]{}
}

// Observe follows the session's health. route belongs to observed.EvidencePath.
func (m *Meter) Observe(observed recovery.Observation, route Route, reachability Reachability) {
	now := observed.Now
	m.checkSuspension(now)
	// After a pause or a resume, the stream that is now expected may have been overdue for long.
	isStalled := observed.Stall != wire.Reason_NO_REASON && now-m.evidenceAt >= wire.MinFreezeDuration
	if observed.IsVideoOff {
		m.timeout = 0
	} else if observed.Stall == wire.Reason_FILE_STALLED || now-m.evidenceAt < m.timeout {
		isStalled = false
	}
	switch {
	case observed.IsIdle:
		// The pictures are another leg's. Only a wait that began before that is a freeze here.
		m.followsPictures = false
		m.recordEvidence(now, false, route, observed.Grant)
		m.evidenceAt = now
	case isStalled && m.phase == measuring:
		m.causes.addDuration(observed.Stall, now-m.observedAt)
		m.sources.addDuration(m.findSource(observed.Stall, reachability), now-m.observedAt)
		m.trackGrant(observed.Grant)
	case observed.IsVideoOff && observed.EvidencePath != 0:
		m.recordEvidence(now, false, route, observed.Grant)
		m.evidenceAt = max(m.evidenceAt, observed.EvidenceAt)
	}
	if m.observedAt = now; (now - routeDelay).Milliseconds() >= m.ended.GetEndMs() {
		m.flushEnded()
	}
}

func (m *Meter) checkSuspension(now time.Duration) {
	m.clock.DetectSleep(now)
	if gap := now - m.observedAt; m.observedAt != 0 && m.phase == measuring && gap > suspensionTimeout {
		m.sources.addDuration(wire.FreezeSource_EXPERT_AWAY, gap)
		m.observedAt = now
	}
}

func (m *Meter) findSource(cause wire.Reason, reachability Reachability) wire.FreezeSource {
	switch {
	case cause == wire.Reason_CAPTURE_STALLED || cause == wire.Reason_CAPTURE_FROZEN:
		return wire.FreezeSource_FIELD_CAMERA
	case cause == wire.Reason_DECODER_STALLED || cause == wire.Reason_PLAYER_STALLED || cause == wire.Reason_VIEWERS_STALLED:
		return wire.FreezeSource_EXPERT_DISPLAY
	case cause == wire.Reason_PUBLISHER_STALLED || cause == wire.Reason_PEER_ABSENT:
		return wire.FreezeSource_FIELD_OFFLINE
	case reachability == PeerReachableByRoute:
		return wire.FreezeSource_POOR_LINK
	case reachability == NothingReachable:
		return wire.FreezeSource_EXPERT_OFFLINE
	case reachability == SignalingReachable:
		return wire.FreezeSource_FIELD_OFFLINE
	case m.route.PathKind == wire.PathKind_RELAY:
		return wire.FreezeSource_RELAY_LOST
	default:
		return wire.FreezeSource_DIRECT_ROUTE_LOST
	}
}

func (m *Meter) trackGrant(grant *wire.Grant) {
	switch {
	case m.phase != measuring:
	case grant.GetFieldGeneration() != m.grant.GetFieldGeneration():
		m.change = wire.FreezeEnd_FIELD_RESTARTED
	case grant.GetEpoch() != m.grant.GetEpoch() && grant.Step > wire.Step_WAIT && grant.Reason != wire.Reason_PATH_SWITCH:
		m.change = wire.FreezeEnd_RECOVERY_STEP
	}
}

// Advance implements Observer. After the field peer's leave the expert waits for no picture, although the registry
// may learn of that much later, or never if that user continues on another device.
func (m *Meter) Advance(call Call) {
	m.followsPictures = m.followsPictures || call.Generation > 1
	switch {
	case call.IsLeaving || call.HasEnded:
		m.finish(call.Now)
	case call.Generation == 0 || call.HasPeerLeft == m.hasPeerLeft:
	case call.HasPeerLeft:
		m.finish(call.Now)
		m.hasPeerLeft = true
	default:
		m.phase, m.evidenceAt, m.timeout, m.hasPeerLeft = measuring, call.Now, 0, false
	}
}

func (m *Meter) finish(now time.Duration) {
	if m.phase == finished {
		return
	}
	if m.isFrozen() || m.phase == awaitingFirst && m.followsPictures && now-m.evidenceAt >= wire.MinFreezeDuration {
		m.endWait(now, wire.WaitBoundary_AT_LEAVE)
	}
	m.flushEnded()
	m.phase, m.finishedAt = finished, now
}

// describeWait returns the wait from the newest picture, or from the start of the instance, until now.
func (m *Meter) describeWait(now time.Duration) *wire.Observation {
	wait := &wire.Observation{
		Kind: wire.ObservationKind_PICTURE_AWAITED, StartMs: m.evidenceAt.Milliseconds(), EndMs: now.Milliseconds(),
		StartBoundary: wire.WaitBoundary_AT_PROGRAM_START,
	}
	if m.phase == measuring {
		wait.StartBoundary, wait.RouteBefore = wire.WaitBoundary_AT_PICTURE, m.route.encode()
		wait.Cause, wait.Source = cmp.Or(m.causes.longest, wire.Reason_VIDEO_STALLED), cmp.Or(m.sources.longest, wire.FreezeSource_POOR_LINK)
	}
	return wait
}

func (m *Meter) endWait(now time.Duration, boundary wire.WaitBoundary) {
	m.flushEnded()
	wait := m.describeWait(now)
	if m.change == wire.FreezeEnd_FIELD_RESTARTED && wait.Source >= wire.FreezeSource_RELAY_LOST {
		// A new instance answers through signaling before it has a route.
		wait.Source = wire.FreezeSource_FIELD_OFFLINE
	}
	wait.EndBoundary, wait.EndedBy = boundary, m.change
	m.ended, m.evidenceAt, m.change, m.isStoreOutdated = wait, now, wire.FreezeEnd_NO_FREEZE_END, true
	m.causes, m.sources = durationTally[wire.Reason]{}, durationTally[wire.FreezeSource]{}
}

// flushEnded makes the newest wait reportable without its routeDelay.
func (m *Meter) flushEnded() {
	if m.ended != nil {
		m.add(m.completeEnded())
		m.ended = nil
	}
}

// completeEnded returns a copy of the newest wait, with what is known now of its end.
func (m *Meter) completeEnded() *wire.Observation {
	wait := m.ended.CloneVT()
	if wait.EndBoundary != wire.WaitBoundary_AT_PICTURE {
		return wait
	}
	if wait.RouteAfter = m.route.encode(); !wait.IsFirstWait() {
		usualEnd := wait.Source.GetUsualEnd()
		if usualEnd == wire.FreezeEnd_CONNECTION_RETURNED && !wait.RouteAfter.EqualVT(wait.RouteBefore) {
			usualEnd = wire.FreezeEnd_OTHER_ROUTE
		}
		wait.EndedBy = cmp.Or(wait.EndedBy, usualEnd)
	}
	wait.RouteAfter.RelayId = ""
	return wait
}

// HandleMessage implements Observer.
func (m *Meter) HandleMessage(now time.Duration, message *wire.ServerMessage, answered *wire.RecordFreezes) {
	for _, sleep := range m.clock.HandlePong(now, message) {
		m.handleSleep(sleep)
	}
	m.handleReply(answered, message.Reply.GetResult())
}

// handleSleep makes the time of sleep a wait, or extends one by it.
func (m *Meter) handleSleep(sleep clusterclock.Sleep) {
	isWaiting := m.evidenceAt < sleep.EndedAt
	if isWaiting {
		m.evidenceAt -= sleep.Duration
		m.sources.addDuration(wire.FreezeSource_EXPERT_AWAY, sleep.Duration)
	}
	isWaiting = insertSleep(sleep, append(slices.Clip(m.own), m.ended)...) || isWaiting
	if m.isStoreOutdated = true; !isWaiting && m.phase == measuring && sleep.Duration >= wire.MinFreezeDuration {
		m.add(&wire.Observation{
			Kind: wire.ObservationKind_PICTURE_AWAITED, StartMs: (sleep.EndedAt - sleep.Duration).Milliseconds(), EndMs: sleep.EndedAt.Milliseconds(),
			StartBoundary: wire.WaitBoundary_AT_PICTURE, EndBoundary: wire.WaitBoundary_AT_PICTURE, RouteBefore: m.route.encode(),
			Cause: wire.Reason_VIDEO_STALLED, Source: wire.FreezeSource_EXPERT_AWAY, EndedBy: wire.FreezeEnd_EXPERT_RETURNED,
		})
	}
}

// HandleHeartbeat implements Observer.
func (m *Meter) HandleHeartbeat(Call, *wire.Heartbeat) {}

// FillHeartbeat implements Observer. It describes the newest wait that the registry may lack, in case the store is lost.
func (m *Meter) FillHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) {
	newest := m.ended
	if newest == nil && len(m.own) > 0 {
		newest = m.own[len(m.own)-1]
	}
	if m.phase != measuring && newest == nil {
		return
	}
	heartbeat.PictureAgeMs = new(uint32(min(max(now-m.evidenceAt, 0), maxPictureAge).Milliseconds()))
	if freeze := newest.ConvertToFreeze(); freeze != nil {
		heartbeat.UnreportedFreeze = &wire.Freeze{
			StartedAtMs: freeze.StartedAtMs - m.evidenceAt.Milliseconds(), DurationMs: freeze.DurationMs, Cause: freeze.Cause,
			Source: freeze.Source, Unfinished: freeze.Unfinished, IsStartUnknown: freeze.IsStartUnknown, IsApproximate: freeze.IsApproximate,
		}
	}
}

// FillReport implements Observer. A wait stays in the report until it is queued, so that the shard leader has one or the other.
func (m *Meter) FillReport(now time.Duration, report *wire.Report) {
	m.fillClock(now, report)
	if report.Picture = new(wire.PictureReport); m.phase == measuring {
		report.PictureShownAtMs = m.clock.ConvertToMs(m.evidenceAt)
	}
	wait := m.ended
	switch {
	case m.phase == finished:
		report.Picture.SentAtMs = m.clock.ConvertToMs(m.finishedAt)
		return
	case !m.HasOpenFreeze():
		return
	case wait == nil:
		wait = m.describeWait(now)
	}
	if report.Picture.AwaitsFirstPicture = wait.IsFirstWait(); !wait.IsFirstWait() || m.followsPictures {
		report.Picture.FrozenMs, report.Picture.SentAtMs = wire.ClampDurationMs(wait.EndMs-wait.StartMs), m.clock.ConvertToMs(toDuration(wait.EndMs))
		report.Picture.Cause, report.Picture.Source = wait.Cause, wait.Source
	}
}

// HasOpenFreeze implements Observer.
func (m *Meter) HasOpenFreeze() bool {
	return m.isFrozen() || m.phase == awaitingFirst || m.ended != nil
}
