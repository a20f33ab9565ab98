// Package freezes measures the gaps between the expert's pictures, and keeps them until the registry has them.
package freezes

import (
	"cmp"
	"math"
	"time"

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
	HearsNothing Reachability = iota
	HearsNode
	HearsPeerOnSignaling
	HearsPeerOnRoute
)

// Meter measures the expert's freezes. A freeze is a gap between new pictures, however late they
// are, or without video any other stall. The wait for a call's first picture is none.
type Meter struct {
	queue
	earlier predecessor
	stored  storedState
	phase   meterPhase
	// leavesFreezeToLeader is true if the call ended in a freeze whose start only the shard leader may know.
	leavesFreezeToLeader bool
	// hasPeerLeft is true while the phase is finished because the field peer has announced its leave.
	hasPeerLeft bool
	// leftAt is when the user left, or 0.
	leftAt time.Duration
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

	// ended is the newest freeze, during its routeDelay.
	ended *wire.Freeze

	// described holds, at the field peer, the freezes that the expert has not reported. newestDescribed may be nil.
	described       []*wire.Freeze
	newestDescribed *wire.Freeze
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

// NewMeter returns the meter of an instance that starts at now. wallOriginMs is the device's
// Unix time at which the clock read 0, and state is what earlier instances have stored.
func NewMeter(now time.Duration, wallOriginMs int64, startCount uint64, state *wire.PeerState) Meter {
	meter := Meter{
		queue: newQueue(wallOriginMs, startCount, state), earlier: newPredecessor(now, state), evidenceAt: now,
	}
	if state.AnnouncedPeer.GetIntent().GetLeft() {
		meter.phase, meter.hasPeerLeft = finished, true
	}
	return meter
}

// GetPictureAge returns the time since the newest picture or other evidence of this instance; false if it has had none,
// or if the field peer must still keep the time of an earlier instance's picture.
func (m *Meter) GetPictureAge(now time.Duration) (time.Duration, bool) {
	isMeasuring := m.phase == measuring && (m.earlier.isWitnessed || m.earlier.isWitnessAbsent || !m.ended.GetSpansRestart())
	// The receipt of the field peer's leave describes the last freeze, and so does the announcement of the expert's.
	return now - m.evidenceAt, isMeasuring || m.hasPeerLeft && len(m.measured) > 0 || m.leftAt != 0 && !m.leavesFreezeToLeader
}

// GetPictureTimeMs returns the cluster's time of the newest picture or other evidence of this instance, or 0.
func (m *Meter) GetPictureTimeMs() int64 {
	if m.phase != measuring {
		return 0
	}
	return m.ConvertToUnixMs(m.evidenceAt)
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
		if m.earlier.hadPicture || grant.GetExpertGeneration() > 1 {
			m.endFreeze(now)
		}
	case isOverdue || m.isFrozen():
		m.trackGrant(grant)
		m.endFreeze(now)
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
	if isStalled && m.phase == measuring {
		m.causes.addDuration(observed.Stall, now-m.observedAt)
		m.sources.addDuration(m.findSource(observed.Stall, reachability), now-m.observedAt)
		m.trackGrant(observed.Grant)
	} else if observed.IsVideoOff && observed.EvidencePath != 0 {
		m.recordEvidence(now, false, route, observed.Grant)
		m.evidenceAt = max(m.evidenceAt, observed.EvidenceAt)
	}
	if m.observedAt = now; (now - routeDelay).Milliseconds() >= m.ended.GetEndedAtMs() {
		m.Flush()
	}
}

func (m *Meter) checkSuspension(now time.Duration) {
	m.detectSleep(now)
	if gap := now - m.observedAt; m.observedAt != 0 && m.phase == measuring && gap > suspensionTimeout {
		m.sources.addDuration(wire.FreezeSource_EXPERT_AWAY, gap)
		m.observedAt = now
	}
}

func (m *Meter) findSource(cause wire.Reason, reachability Reachability) wire.FreezeSource {
	switch {
	case cause == wire.Reason_CAPTURE_STALLED || cause == wire.Reason_CAPTURE_FROZEN:
		return wire.FreezeSource_FIELD_CAMERA
	case cause == wire.Reason_DECODER_STALLED || cause == wire.Reason_PLAYER_STALLED:
		return wire.FreezeSource_EXPERT_DISPLAY
	case reachability == HearsPeerOnRoute:
		return wire.FreezeSource_POOR_LINK
	case reachability == HearsNothing:
		return wire.FreezeSource_EXPERT_OFFLINE
	case reachability == HearsNode:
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

// HandleLeave follows the user's leave, and is repeated until generation is not 0. Only the registration
// shows whether another device has had pictures since the stored one.
func (m *Meter) HandleLeave(now time.Duration, generation uint64) {
	if m.leftAt = cmp.Or(m.leftAt, now); m.phase == awaitingFirst && generation == 0 {
		m.leavesFreezeToLeader = true
		return
	}
	m.earlier.checkGeneration(generation)
	m.Finish(now)
}

// SetPeerLeft states whether the field peer's user has left. The expert then waits for no picture, although the
// registry may learn of the leave much later, or never if that user continues on another device.
func (m *Meter) SetPeerLeft(now time.Duration, hasLeft bool) {
	if hasLeft && !m.hasPeerLeft {
		m.Finish(now)
	} else if !hasLeft && m.hasPeerLeft {
		m.phase, m.evidenceAt, m.timeout, m.leavesFreezeToLeader = measuring, now, 0, false
	}
	m.hasPeerLeft = hasLeft
}

// Finish ends the measurement when the call ends. A freeze in progress is reported as unfinished.
func (m *Meter) Finish(now time.Duration) {
	_, isStartKnown := m.earlier.findLastPicture(m.clock.originMs)
	if m.isFrozen() || m.phase == awaitingFirst && isStartKnown {
		m.endFreeze(cmp.Or(m.leftAt, now))
		m.ended.Unfinished, m.ended.EndedBy = true, wire.FreezeEnd_CALL_ENDED
	}
	m.Flush()
	if m.phase == awaitingFirst {
		m.leavesFreezeToLeader = !isStartKnown
	}
	m.phase = finished
}

// FinishUnregistered replaces Finish for an instance that the session's end has kept from registering. The
// restart itself is no freeze, but one that its predecessor was in still counts.
func (m *Meter) FinishUnregistered(now time.Duration) {
	if _, isAbsence := m.earlier.findAbsence(m.clock.originMs); m.phase == awaitingFirst && isAbsence {
		for _, record := range m.earlier.listUnrecorded(m.clock.originMs) {
			m.addFreeze(record)
		}
	} else if m.earlier.gap.GetCause() != wire.Reason_NO_REASON {
		m.Finish(now)
	}
	m.phase = finished
}

func (m *Meter) endFreeze(now time.Duration) {
	m.Flush()
	freeze := &wire.Freeze{
		StartedAtMs: m.evidenceAt.Milliseconds(), DurationMs: convertToMilliseconds(now - m.evidenceAt),
		Cause: cmp.Or(m.causes.longest, wire.Reason_VIDEO_STALLED), RouteBefore: m.route.encode(),
		Source: cmp.Or(m.sources.longest, wire.FreezeSource_POOR_LINK), EndedBy: m.change,
	}
	if m.phase != measuring {
		freeze.SpansRestart = true
	} else if m.change == wire.FreezeEnd_FIELD_RESTARTED && freeze.Source >= wire.FreezeSource_RELAY_LOST {
		// A new instance answers through signaling before it has a route.
		freeze.Source = wire.FreezeSource_FIELD_OFFLINE
	}
	m.ended, m.evidenceAt, m.change = freeze, now, wire.FreezeEnd_NO_FREEZE_END
	m.isStoreOutdated = true
	m.causes, m.sources = durationTally[wire.Reason]{}, durationTally[wire.FreezeSource]{}
}

func convertToMilliseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Milliseconds(), 0), math.MaxUint32))
}

// Flush makes the newest freeze reportable without waiting for its routeDelay.
func (m *Meter) Flush() {
	for _, record := range m.buildEndedRecords() {
		m.addFreeze(record)
	}
	m.ended = nil
}

// buildEndedRecords returns the records of the newest freeze, by what is known now.
func (m *Meter) buildEndedRecords() []*wire.Freeze {
	if m.ended == nil {
		return nil
	}
	freeze := m.ended.CloneVT()
	if !freeze.Unfinished {
		freeze.RouteAfter = m.route.encode()
		usualEnd := freeze.Source.GetUsualEnd()
		if usualEnd == wire.FreezeEnd_CONNECTION_RETURNED && !freeze.RouteAfter.EqualVT(freeze.RouteBefore) {
			usualEnd = wire.FreezeEnd_OTHER_ROUTE
		}
		freeze.RouteAfter.RelayId, freeze.EndedBy = "", cmp.Or(freeze.EndedBy, usualEnd)
	}
	if !freeze.SpansRestart {
		return []*wire.Freeze{freeze}
	}
	restart := m.earlier.buildRestartFreeze(toDuration(freeze.GetEndedAtMs()), m.clock.originMs)
	if restart.RouteAfter = freeze.RouteAfter; freeze.Unfinished {
		restart.Unfinished, restart.EndedBy = true, freeze.EndedBy
		restart.Cause = cmp.Or(m.earlier.gap.GetCause(), restart.Cause)
		restart.Source = cmp.Or(m.earlier.gap.GetSource(), restart.Source)
	}
	return append(m.earlier.listUnrecorded(m.clock.originMs), restart)
}

// BuildReport describes the picture at now for the shard leader. A freeze stays open in it until
// its record is sent, so that the leader has one or the other if this instance dies.
func (m *Meter) BuildReport(now time.Duration) *wire.PictureReport {
	if m.leavesFreezeToLeader {
		return &wire.PictureReport{AwaitsFirstPicture: true}
	}
	report := &wire.PictureReport{AwaitsFirstPicture: m.phase == awaitingFirst || m.ended.GetSpansRestart()}
	startedAt := m.evidenceAt
	switch {
	case m.phase == finished:
		return &wire.PictureReport{SentAtMs: m.ConvertToUnixMs(now)}
	case report.AwaitsFirstPicture && !m.earlier.hadPicture, !m.HasOpenFreeze():
		return report
	case report.AwaitsFirstPicture:
		startedAt = m.earlier.findFreezeStart(m.clock.originMs)
	case m.ended != nil:
		startedAt, report.Cause, report.Source = toDuration(m.ended.StartedAtMs), m.ended.Cause, m.ended.Source
	default:
		report.Cause, report.Source = m.causes.longest, m.sources.longest
	}
	report.FrozenMs, report.SentAtMs = convertToMilliseconds(now-startedAt), m.ConvertToUnixMs(now)
	return report
}

// HasOpenFreeze reports whether BuildReport describes a freeze.
func (m *Meter) HasOpenFreeze() bool {
	return m.isFrozen() || m.phase == awaitingFirst || m.ended != nil
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
