package pool

import (
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/grayfailure"
	"github.com/galewright/galewright/internal/server/relay/control"
)

const (
	// silenceTimeout marks a connected relay dead: four missed reports, which
	// leaves time for two TCP retransmissions of one report.
	silenceTimeout = 4 * control.ReportInterval
	// deadRelayRetention is how long a disconnected relay stays listed, so that an
	// operator sees it, while retired relays do not accumulate.
	deadRelayRetention = 24 * time.Hour
	// duplicateTimeout is how long a refused duplicate stays listed. It redials several times a second.
	duplicateTimeout = 3 * time.Second
	// failureHalfLife sets how fast a suspect relay is tried again: after about a
	// minute if 100 sessions failed on it.
	failureHalfLife = 10 * time.Second

	// A relay is suspect when its failure score reaches minSuspectScore (more than
	// one recent failure), and its failures per path exceed both minSuspectRatio and
	// suspectFactor times the typical relay's. A regional outage raises all relays'
	// ratios alike, and so singles out none.
	minSuspectScore = 1.5
	minSuspectRatio = 0.01
	suspectFactor   = 3
)

// Status is a relay's state as one signaling node sees it. Rates are in bits per
// second, and counts cover all signaling nodes.
type Status struct {
	RelayID string
	// Region and Zone are the relay's failure domains, if it has any.
	Region, Zone string
	// Incarnation changes when the relay restarts and so loses its allocations.
	Incarnation uint64
	// Alive is true while the relay is connected and its reports arrive. A relay
	// that is cut off from this node only may still forward packets.
	Alive bool
	// ReportAge is the time since the relay's last report arrived.
	ReportAge time.Duration
	// Draining asks shard leaders to move their sessions off the relay.
	Draining bool
	// Suspect is true while sessions fail on this relay more than on the others.
	Suspect bool
	// Degraded implies Suspect. It is true while peers find the relay lossy or slow, or it keeps pausing, and asks shard leaders to move their sessions.
	Degraded bool
	// ComplaintCount is the number of sessions that have reported that within [grayfailure.Window].
	ComplaintCount int
	// AcceptsRelocation is true while the relay has ample capacity for paths that already work on a more distant one.
	AcceptsRelocation bool
	// DuplicateAddress is the host of a second running relay that is refused for having this ID, or empty.
	DuplicateAddress string

	EgressRate       int64
	EgressLimit      int64
	AllocationCount  int
	ActivePathCount  int
	StandbyPathCount int
}

// relay is the state of one relay, which outlives its connections.
type relay struct {
	hello      *control.Hello
	connection *connection // nil while disconnected
	load       *control.Load
	draining   bool
	isStopping bool
	reportedAt time.Time
	failures   decayingCounter
	evidence   grayfailure.Evidence
	// recentActive and recentStandby are this node's placements that load may not
	// include yet.
	recentActive, recentStandby recentPlacements
	// duplicateAddress belongs to the last process with this ID that was refused, at duplicateAt.
	duplicateAddress string
	duplicateAt      time.Time
}

func (r *relay) isAlive(now time.Time) bool {
	return r.connection != nil && now.Sub(r.reportedAt) < silenceTimeout
}

func (r *relay) isAvailable(now time.Time) bool { return r.isAlive(now) && !r.draining }

// isLastResort is true for a relay that drains in order to exit. It takes the paths that a call needs now and no other relay takes.
func (r *relay) isLastResort(now time.Time) bool { return r.isAlive(now) && r.isStopping }

// getFailureRatio returns the share of the relay's recent paths that failed.
// Failed paths have usually left the relay, so they are added to the denominator.
func (r *relay) getFailureRatio(now time.Time) float64 {
	score := r.failures.get(now)
	return score / (score + float64(r.load.GetActivePathCount()) + 1)
}

func (r *relay) isSuspect(now time.Time, typicalRatio float64) bool {
	return r.evidence.IsDegraded() || r.failures.get(now) >= minSuspectScore &&
		r.getFailureRatio(now) > max(minSuspectRatio, suspectFactor*typicalRatio)
}

func (r *relay) getStatus(now time.Time, typicalRatio float64) Status {
	status := Status{
		Region:           r.hello.Region,
		Zone:             r.hello.Zone,
		RelayID:          r.hello.RelayId,
		Incarnation:      r.hello.Incarnation,
		Alive:            r.isAlive(now),
		ReportAge:        now.Sub(r.reportedAt),
		Draining:         r.draining,
		Suspect:          r.isSuspect(now, typicalRatio),
		Degraded:         r.evidence.IsDegraded(),
		ComplaintCount:   r.evidence.CountComplaints(now),
		EgressRate:       r.load.GetEgressRate(),
		EgressLimit:      r.hello.EgressLimit,
		AllocationCount:  int(r.load.GetAllocationCount()),
		ActivePathCount:  int(r.load.GetActivePathCount()),
		StandbyPathCount: int(r.load.GetStandbyPathCount()),
	}
	status.AcceptsRelocation = !status.Suspect && r.hasCapacity(now, relocationShare) &&
		r.getStartRateShare(now) <= relocationShare
	if now.Sub(r.duplicateAt) < duplicateTimeout {
		status.DuplicateAddress = r.duplicateAddress
	}
	return status
}

// getTypicalFailureRatioLocked returns the lower median of the live relays' ratios.
func (p *Pool) getTypicalFailureRatioLocked(now time.Time) float64 {
	ratios := make([]float64, 0, len(p.relays))
	for _, r := range p.relays {
		if r.isAlive(now) {
			ratios = append(ratios, r.getFailureRatio(now))
		}
	}
	if len(ratios) == 0 {
		return 0
	}
	slices.Sort(ratios)
	return ratios[(len(ratios)-1)/2]
}

// decayingCounter is a count that halves every failureHalfLife.
type decayingCounter struct {
	value     float64
	updatedAt time.Time
}

func (c *decayingCounter) get(now time.Time) float64 {
	return c.value * math.Exp2(-now.Sub(c.updatedAt).Seconds()/failureHalfLife.Seconds())
}

func (c *decayingCounter) add(now time.Time, count uint32) {
	c.value, c.updatedAt = c.get(now)+float64(count), now
}
