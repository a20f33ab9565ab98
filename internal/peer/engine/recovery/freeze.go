package recovery

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// routeDelay is the time after a freeze for which its route still follows the session's. The
// heartbeat that names the field peer's new uplink can arrive that long after the first frame.
const routeDelay = 500 * time.Millisecond

// storageDelay is the age at which an unreported freeze is stored. A reachable
// registry has it by then, which saves two fsyncs.
const storageDelay = 2 * time.Second

// sequenceBitCount leaves 44 bits for the start count, which in a browser is a Unix time in milliseconds.
const sequenceBitCount = 20

// Route is what carries a session. Unknown parts are empty.
type Route struct {
	PathKind                  wire.PathKind
	FieldUplink, ExpertUplink string
}

func (r Route) encode() *wire.FreezeRoute {
	return &wire.FreezeRoute{
		PathKind:     r.PathKind,
		FieldUplink:  wire.TruncateText(r.FieldUplink, wire.MaxUplinkNameSize),
		ExpertUplink: wire.TruncateText(r.ExpertUplink, wire.MaxUplinkNameSize),
	}
}

// FreezeMeter measures the expert's freezes, from an instance's first evidence on, and holds them until the registry
// has them. A freeze is a gap between fresh frames or, without video, any other stall. The zero value is ready to use.
type FreezeMeter struct {
	// evidenceAt is the time of the newest evidence, which route carried; 0 before the first and after Finish.
	evidenceAt time.Duration
	route      Route
	// hasFrame is true if a fresh frame has been decoded since video was last enabled.
	hasFrame bool

	// cause has explained the open freeze for longest. It is NO_REASON while no stall has been observed.
	cause          wire.Reason
	causeDurations map[wire.Reason]time.Duration
	observedAt     time.Duration

	// ended is the newest freeze, during its routeDelay.
	ended *wire.Freeze
	// unreported is ordered by time. Requests share it, so it is replaced and never modified.
	unreported []*wire.Freeze
	// lastSequence holds the instance's start count above its sequenceBitCount low bits.
	lastSequence uint64
}

// NewFreezeMeter takes over the freezes that an earlier instance has stored. shiftMs converts
// that instance's clock to this one's. If wall clocks have made it implausible, the last freeze ends now.
func NewFreezeMeter(now time.Duration, startCount uint64, stored []*wire.Freeze, shiftMs int64) FreezeMeter {
	if len(stored) > 0 {
		maxShiftMs := now.Milliseconds() - stored[len(stored)-1].GetEndedAtMs()
		if shiftMs > maxShiftMs || shiftMs < maxShiftMs-wire.MaxFreezeAgeMs/2 {
			shiftMs = maxShiftMs
		}
	}
	for _, freeze := range stored {
		freeze.StartedAtMs += shiftMs
	}
	return FreezeMeter{unreported: stored, lastSequence: startCount << sequenceBitCount}
}

// FreshFrameDecoded records a frame, which ends a freeze if it follows the previous one by timeout or more.
func (m *FreezeMeter) FreshFrameDecoded(now, timeout time.Duration, route Route) {
	if m.cause != wire.Reason_NO_REASON || m.hasFrame && now-m.evidenceAt >= timeout {
		m.endFreeze(now)
	}
	m.evidenceAt, m.route, m.hasFrame = now, route, true
}

// Observe follows the session's health. route belongs to observed.EvidencePath.
func (m *FreezeMeter) Observe(observed Observation, hasVideo bool, route Route) {
	now := observed.Now
	m.hasFrame = m.hasFrame && hasVideo
	isStalled := observed.Stall != wire.Reason_NO_REASON && (!hasVideo || observed.Stall != wire.Reason_FILE_STALLED)
	if isStalled && m.evidenceAt != 0 {
		m.addCause(observed.Stall, now-m.observedAt)
	} else if !hasVideo && observed.EvidencePath != 0 {
		if m.cause != wire.Reason_NO_REASON {
			m.endFreeze(now)
		}
		m.evidenceAt, m.route = max(m.evidenceAt, observed.EvidenceAt), route
	}
	if m.observedAt = now; (now - routeDelay).Milliseconds() >= m.ended.GetEndedAtMs() {
		m.enqueueEnded()
	}
}

func (m *FreezeMeter) addCause(cause wire.Reason, duration time.Duration) {
	if m.cause == wire.Reason_NO_REASON {
		m.causeDurations = map[wire.Reason]time.Duration{}
	}
	if m.causeDurations[cause] += duration; m.causeDurations[cause] >= m.causeDurations[m.cause] {
		m.cause = cause
	}
}

// Finish ends the measurement when the user leaves. A freeze in progress is reported as unfinished.
func (m *FreezeMeter) Finish(now time.Duration) {
	if m.cause != wire.Reason_NO_REASON {
		m.endFreeze(now)
		m.ended.Unfinished = true
	}
	m.enqueueEnded()
	m.evidenceAt, m.hasFrame = 0, false
}

func (m *FreezeMeter) endFreeze(now time.Duration) {
	m.enqueueEnded()
	m.lastSequence++
	m.ended = &wire.Freeze{
		Sequence:    m.lastSequence,
		StartedAtMs: m.evidenceAt.Milliseconds(),
		DurationMs:  uint32(min((now - m.evidenceAt).Milliseconds(), math.MaxUint32)),
		Cause:       cmp.Or(m.cause, wire.Reason_VIDEO_STALLED),
		RouteBefore: m.route.encode(),
	}
	m.evidenceAt, m.cause = now, wire.Reason_NO_REASON
}

// enqueueEnded makes the newest freeze reportable. A full queue drops its shortest.
func (m *FreezeMeter) enqueueEnded() {
	if m.ended == nil {
		return
	}
	if !m.ended.Unfinished {
		m.ended.RouteAfter = m.route.encode()
	}
	queue := slices.Clone(m.unreported)
	if len(queue) == wire.MaxFreezeCount {
		shortest := slices.MinFunc(queue, func(a, b *wire.Freeze) int { return cmp.Compare(a.DurationMs, b.DurationMs) })
		queue = slices.DeleteFunc(queue, func(freeze *wire.Freeze) bool { return freeze == shortest })
	}
	queue = append(queue, m.ended)
	m.unreported, m.ended = queue, nil
}

// GetUnreported returns the freezes that the registry may lack, unless outstanding, which may be nil, holds them all.
func (m *FreezeMeter) GetUnreported(outstanding *wire.RecordFreezes) []*wire.Freeze {
	if len(m.unreported) == 0 || slices.Contains(outstanding.GetFreezes(), m.unreported[len(m.unreported)-1]) {
		return nil
	}
	return m.unreported
}

// SelectStored returns the freezes that the store must hold, given that it holds stored.
func (m *FreezeMeter) SelectStored(now time.Duration, stored []*wire.Freeze, isStopping bool) []*wire.Freeze {
	if isStopping {
		m.enqueueEnded()
	}
	if isStopping || len(stored) > 0 ||
		len(m.unreported) > 0 && m.unreported[0].GetEndedAtMs() <= (now-storageDelay).Milliseconds() {
		return m.unreported
	}
	return nil
}

// ReportAnswered forgets the freezes of report, which may be nil, unless a later request could still apply.
func (m *FreezeMeter) ReportAnswered(report *wire.RecordFreezes, result wire.Result) {
	if report != nil && result != wire.Result_STALE {
		m.unreported = slices.DeleteFunc(slices.Clone(m.unreported), func(freeze *wire.Freeze) bool {
			return slices.Contains(report.Freezes, freeze)
		})
	}
}
