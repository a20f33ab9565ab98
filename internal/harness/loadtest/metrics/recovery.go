package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/wire"
)

// Phase names a duration that is sampled for each recovery.
type Phase string

// The first four phases count from the instant at which the network could carry video again.
const (
	PhaseFloor   Phase = "floor"
	PhaseFrame   Phase = "first fresh frame"
	PhaseVideo   Phase = "sustained video"
	PhaseHealthy Phase = "status healthy"
	// PhaseSocket and PhaseRequest have a sample for each wait that overlaps the recovery.
	PhaseSocket  Phase = "one signaling socket"
	PhaseRequest Phase = "one attempt or path request"
)

// Wait names what a stalled session was waiting for.
type Wait string

// An instant counts for the first of these that applies.
const (
	WaitSocket    Wait = "signaling socket"
	WaitAdmission Wait = "admission"
	WaitRegistry  Wait = "registry"
	// WaitPeers is the rest: the peers' timers, route checks and keyframes.
	WaitPeers Wait = "peers"
)

// Phases and Waits list the constants in order.
var (
	Phases = []Phase{PhaseFloor, PhaseFrame, PhaseVideo, PhaseHealthy, PhaseSocket, PhaseRequest}
	Waits  = []Wait{WaitSocket, WaitAdmission, WaitRegistry, WaitPeers}
)

// bodyPercentile divides the recoveries into the body and the tail.
const bodyPercentile = 90

// Recovery describes, in seconds, the longest usable period in any stall of a session. What the run's end cuts off ends there.
type Recovery struct {
	Phases map[Phase][]Value `json:"phases"`
	// Waits divide the time beyond the floor.
	Waits map[Wait]Value `json:"waits"`
}

// measureRecovery returns nil for a session whose stalls have no usable time.
func measureRecovery(session *analysis.Session) *Recovery {
	var longest analysis.Period
	for _, stall := range session.Stalls {
		for _, usable := range session.Usable.Clip(stall.Start, stall.End) {
			if usable.End-usable.Start > longest.End-longest.Start {
				longest = usable
			}
		}
	}
	if longest.Start == longest.End {
		return nil
	}
	frameAt, healthyAt := session.Run.Duration, session.Run.Duration
	if frames := session.ListFreshFrames(longest.Start+1, session.Run.Duration); len(frames) > 0 {
		frameAt = frames[0].GetDecodeTime()
	}
	if healthy := findExpertStatusTimes(session, wire.Status_HEALTHY).SkipTo(longest.End); len(healthy) > 0 {
		healthyAt = max(longest.End, healthy[0].Start)
	}
	floor, waits := session.FindRoute(longest.Start).Floor, session.FindWaits()
	sampleOverlapping := func(periods []analysis.Period) (samples []Value) {
		for _, period := range periods {
			if period.End > longest.Start && period.Start < healthyAt {
				samples = append(samples, convertSeconds(period.End-max(period.Start, longest.Start)))
			}
		}
		return samples
	}
	recovery := &Recovery{Waits: map[Wait]Value{}, Phases: map[Phase][]Value{
		PhaseFloor:   {convertSeconds(floor)},
		PhaseFrame:   {convertSeconds(frameAt - longest.Start)},
		PhaseVideo:   {convertSeconds(longest.End - longest.Start)},
		PhaseHealthy: {convertSeconds(healthyAt - longest.Start)},
		PhaseSocket:  sampleOverlapping(waits.Sockets),
		PhaseRequest: sampleOverlapping(waits.Requests),
	}}
	remaining := interval.New(longest.Start+floor, longest.End)
	for index, periods := range [][]analysis.Period{waits.Sockets, waits.Admissions, waits.Requests, remaining} {
		waiting := remaining.Intersect(interval.Merge(periods))
		recovery.Waits[Waits[index]], remaining = convertSeconds(waiting.SumLengths()), remaining.Subtract(waiting)
	}
	return recovery
}

func convertSeconds(duration time.Duration) Value { return Value(duration.Seconds()) }

// RecoverySummary shows where the time of a run's recoveries went, in seconds.
type RecoverySummary struct {
	Phases map[Phase]PhaseSummary `json:"phases"`
	// BodyWaits sums the waits of the 90% of recoveries with the least time beyond the floor, and TailWaits those of the rest.
	BodyWaits map[Wait]Value `json:"body_waits"`
	TailWaits map[Wait]Value `json:"tail_waits"`
}

// PhaseSummary is the distribution of one phase.
type PhaseSummary struct {
	SampleCount int   `json:"samples"`
	P50         Value `json:"p50"`
	P90         Value `json:"p90"`
	P99         Value `json:"p99"`
	Max         Value `json:"max"`
}

// SummarizeRecoveries returns nil if no session has a recovery.
func SummarizeRecoveries(measurements []Measurement) *RecoverySummary {
	var recoveries []*Recovery
	for _, measurement := range measurements {
		if measurement.Recovery != nil {
			recoveries = append(recoveries, measurement.Recovery)
		}
	}
	if len(recoveries) == 0 {
		return nil
	}
	getExcess := func(r *Recovery) Value { return r.Phases[PhaseVideo][0] - r.Phases[PhaseFloor][0] }
	slices.SortStableFunc(recoveries, func(first, second *Recovery) int { return cmp.Compare(getExcess(first), getExcess(second)) })
	summary := &RecoverySummary{Phases: map[Phase]PhaseSummary{}, BodyWaits: map[Wait]Value{}, TailWaits: map[Wait]Value{}}
	samplesByPhase := map[Phase][]Value{}
	for rank, recovery := range recoveries {
		sums := summary.BodyWaits
		if 100*rank >= bodyPercentile*len(recoveries) {
			sums = summary.TailWaits
		}
		for wait, seconds := range recovery.Waits {
			sums[wait] += seconds
		}
		for phase, samples := range recovery.Phases {
			samplesByPhase[phase] = append(samplesByPhase[phase], samples...)
		}
	}
	for phase, samples := range samplesByPhase {
		if values := newDistribution(samples); len(values) > 0 {
			summary.Phases[phase] = PhaseSummary{
				len(values), values.getPercentile(50), values.getPercentile(90), values.getPercentile(99), values.getPercentile(100),
			}
		}
	}
	return summary
}
