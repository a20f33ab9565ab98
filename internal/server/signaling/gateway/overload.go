package gateway

import (
	"time"

	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// The values are explained in journal/signaling-overload.md.
const (
	// latencyWindow is the period over which commit latencies are evaluated.
	latencyWindow = time.Second
	// maxExcessLatency is how far a leader's p90 may exceed its baseline. Its batching adds up to 30 ms.
	maxExcessLatency = 100 * time.Millisecond
	// saturatedHopCount steps of a request wait for a batch on saturated nodes: the forward, the proposal and the reply.
	saturatedHopCount = 3
	// baselineDrift is the most that a baseline rises per window, so that it does not follow a growing
	// queue. sheddingDrift replaces it while shedding: a delay that persists then is a longer route.
	baselineDrift, sheddingDrift = time.Millisecond, 10 * time.Millisecond
	// overloadWindowCount is the number of consecutive slow windows that mean overload. One pause of the process does
	// not.
	overloadWindowCount = 3
	// minCooldown is how long after an overload no session is created. It doubles up to maxCooldown
	// if the overload returns within maxCooldown, and after a time without a save delay.
	minCooldown, maxCooldown = 15 * time.Second, 2 * time.Minute
	// overloadSaveDelay frees capacity for recoveries: a peer has one save in flight, so it sends fewer, larger ones.
	overloadSaveDelay = 1500 * time.Millisecond
	// While that leaves the node's own input late, each window adds saveDelayStep, up to maxExtraSaveDelay. Any other
	// window takes off saveDelayDecay. Saves are nearly half of a node's work, and unlike leases they can wait.
	saveDelayStep, maxExtraSaveDelay, saveDelayDecay = 1500 * time.Millisecond, 9 * time.Second, 250 * time.Millisecond
	// saveIntervalPerSocket exceeds peerSaveInterval, which peers keep by themselves, from 3,300 sockets.
	saveIntervalPerSocket, peerSaveInterval = 300 * time.Microsecond, time.Second
	// fullLoadPeriod ends a cooldown without that delay, so that new sessions do not get the freed capacity.
	fullLoadPeriod = 5 * time.Second
	// minSheddingSocketCount needs about 0.05 core. With fewer sockets, they are not the cause of a high latency.
	minSheddingSocketCount = 1000
)

// overloadDetector infers a saturated CPU or network from the node's own delay, or from the commit latency of forwarded
// requests. Most leaders must be slow, because fewer sessions would not cure one node's fault.
type overloadDetector struct {
	leaders         map[mesh.NodeID]*leaderLatency
	windowStart     time.Time
	slowWindowCount int
	// isInputLate is true if the node's own input has reached overloadedDelay in the window.
	isInputLate bool
	// batchingDelay is what a saturated node has added to its commits in the window. That is no queue.
	batchingDelay  time.Duration
	extraSaveDelay time.Duration
	// isOverloaded is the result of the last window, and overloadedAt when it was last true.
	isOverloaded bool
	overloadedAt time.Time
	cooldown     time.Duration
	spansRegions bool
}

type leaderLatency struct {
	samples []time.Duration
	// baseline is the lowest median of a window, plus the drift of each window since.
	baseline time.Duration
}

func (d *overloadDetector) recordLatency(leader mesh.NodeID, latency time.Duration) {
	if d.leaders[leader] == nil {
		d.leaders[leader] = &leaderLatency{baseline: replyTimeout}
	}
	d.leaders[leader].samples = append(d.leaders[leader].samples, latency)
}

func (d *overloadDetector) recordSaturation(delay time.Duration, isSaturated bool) {
	if isSaturated {
		d.batchingDelay = saturatedHopCount * nodewire.SaturatedInterval
	}
	d.isInputLate = d.isInputLate || delay >= overloadedDelay
}

func (d *overloadDetector) evaluateWindowIfDue(now time.Time, socketCount int) {
	if now.Sub(d.windowStart) < latencyWindow {
		return
	}
	d.windowStart, d.isOverloaded = now, false
	sampledCount, slowCount := d.evaluateLeaders(now)
	isSlow := d.isInputLate ||
		2*slowCount > sampledCount && slowCount >= min(2, len(d.leaders)) && socketCount >= minSheddingSocketCount
	if d.isInputLate && d.getSaveDelay(now) > 0 {
		d.extraSaveDelay = min(d.extraSaveDelay+saveDelayStep, maxExtraSaveDelay)
	} else {
		d.extraSaveDelay = max(d.extraSaveDelay-saveDelayDecay, 0)
	}
	if d.isInputLate = false; isSlow {
		if d.slowWindowCount++; d.slowWindowCount >= overloadWindowCount {
			d.recordOverload(now)
		}
	} else if sampledCount > 0 || socketCount < minSheddingSocketCount {
		d.slowWindowCount = 0
	}
}

// evaluateLeaders consumes the samples of the window.
func (d *overloadDetector) evaluateLeaders(now time.Time) (sampledCount, slowCount int) {
	drift, tolerance := baselineDrift, maxExcessLatency+d.batchingDelay
	d.batchingDelay = 0
	if d.getRemainingCooldown(now) > 0 {
		drift = sheddingDrift
	}
	for _, leader := range d.leaders {
		if leader.baseline += drift; len(leader.samples) == 0 {
			continue
		}
		sampledCount++
		leader.baseline = min(leader.baseline, percentile.Compute(leader.samples, 50))
		if percentile.Compute(leader.samples, 90) > leader.baseline+tolerance+d.getRegionTolerance(leader.baseline) {
			slowCount++
		}
		leader.samples = leader.samples[:0]
	}
	return sampledCount, slowCount
}

func (d *overloadDetector) recordOverload(now time.Time) {
	if now.Sub(d.overloadedAt) > d.cooldown+maxCooldown {
		d.cooldown = minCooldown
	} else if d.getSaveDelay(now) == 0 {
		d.cooldown = min(2*d.cooldown, maxCooldown)
	}
	d.isOverloaded, d.overloadedAt = true, now
}

func (d *overloadDetector) getRemainingCooldown(now time.Time) time.Duration {
	return d.overloadedAt.Add(d.cooldown).Sub(now)
}

func (d *overloadDetector) getSaveDelay(now time.Time) time.Duration {
	if d.getRemainingCooldown(now) > fullLoadPeriod {
		return overloadSaveDelay + d.extraSaveDelay
	}
	return d.extraSaveDelay
}

func (d *overloadDetector) getShedding(now time.Time) nodewire.Shedding {
	switch {
	case d.isOverloaded:
		return nodewire.Shedding_SHED_UNJOINED
	case d.getRemainingCooldown(now) > 0:
		return nodewire.Shedding_SHED_FIRST_PEER
	default:
		return nodewire.Shedding_NO_SHEDDING
	}
}

// getSaveInterval returns the spacing of saves to ask of peers, or 0. Each save costs five replicas
// and two sockets, so a node with many sockets takes fewer, larger ones; see journal/signaling-cost.md.
func (g *Gateway) getSaveInterval() time.Duration {
	if g.GetNodeDelay() > 0 {
		return wire.MaxSaveInterval
	}
	if interval := time.Duration(len(g.sockets)) * saveIntervalPerSocket; interval > peerSaveInterval {
		return min(interval, wire.MaxSaveInterval)
	}
	return 0
}
