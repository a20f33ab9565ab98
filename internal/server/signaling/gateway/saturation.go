package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// A node that waits for a CPU receives little CPU time, so the delay of its own input is the main
// sign of saturation. It covers the run queue, a hypervisor, a quota and the node's own queues alike.

// The values are explained in journal/no-storm.md.
const (
	// delaySampleCount ticks have a median that ignores one pause of the process, such as a snapshot.
	delaySampleCount = 5
	// saturatedDelay is the median from which batching costs less than the queues do.
	saturatedDelay = 20 * time.Millisecond
	// starvedDelay is a sample from which the round trips of a TLS handshake between nodes approach their timeout.
	starvedDelay = 50 * time.Millisecond
	// backloggedDelay is the median from which the work of calls whose media flows waits for that of frozen calls.
	backloggedDelay = 50 * time.Millisecond
	// overloadedDelay is the median that batching has not cured, and from which work is shed.
	overloadedDelay = 250 * time.Millisecond
	// saturationHold keeps the batching from ending through its own gain.
	saturationHold = 2 * time.Second
	// delayHalfLife is that of the peak delay. It spans the gap between two pings of a peer.
	delayHalfLife = 4 * time.Second
	// minSaturatedSocketCount keeps an idle node on a busy host from batching and shedding, which would gain nothing.
	minSaturatedSocketCount = 100
)

// Load is a node's measurement of itself at one tick.
type Load struct {
	// InputDelay is the longest wait of due work: of a timer, of a socket's input or of a leader's message.
	InputDelay time.Duration
	// IsCPUBusy is true if the process uses most of its threads.
	IsCPUBusy bool
	// WaitingCount is the number of connections that wait for a handshake. After a start, they are most of the load.
	WaitingCount int
}

// saturationDetector turns the samples of [Load] into the state of the node.
type saturationDetector struct {
	// delays holds the newest samples, oldest first.
	delays [delaySampleCount]time.Duration
	// median is that of delays, or 0 with too few sockets.
	median time.Duration
	// isBacklogged is true if that of delays is at least backloggedDelay, with any number of sockets.
	isBacklogged bool
	// peak is the highest median, halved in each delayHalfLife since.
	peak                   time.Duration
	sampledAt, saturatedAt time.Time
	// promptCount is the number of consecutive samples below starvedDelay.
	promptCount int
}

func (d *saturationDetector) recordLoad(load Load, now time.Time, socketCount int) {
	copy(d.delays[:], d.delays[1:])
	d.delays[delaySampleCount-1] = load.InputDelay
	if d.promptCount++; load.InputDelay >= starvedDelay {
		d.promptCount = 0
	}
	sorted := d.delays
	slices.Sort(sorted[:])
	d.isBacklogged = sorted[delaySampleCount/2] >= backloggedDelay
	if d.median = sorted[delaySampleCount/2]; socketCount+load.WaitingCount < minSaturatedSocketCount {
		d.median = 0
	}
	decay := math.Exp2(-float64(now.Sub(d.sampledAt)) / float64(delayHalfLife))
	d.peak, d.sampledAt = max(d.median, time.Duration(decay*float64(d.peak))), now
	if d.median >= saturatedDelay || load.IsCPUBusy && socketCount >= nodewire.BusyPeerCount {
		d.saturatedAt = now
	}
}

func (d *saturationDetector) isSaturated() bool {
	return d.sampledAt.Sub(d.saturatedAt) < saturationHold && !d.saturatedAt.IsZero()
}

// GetNodeDelay returns the delay that timeouts must allow for. It is 0 on a node with spare CPU.
func (g *Gateway) GetNodeDelay() time.Duration {
	if g.saturation.peak < saturatedDelay {
		return 0
	}
	return min(g.saturation.peak, wire.MaxNodeDelay)
}

// RecordLoad precedes each Tick. It reports whether the node is saturated, and so should batch its work.
func (g *Gateway) RecordLoad(load Load) (isSaturated bool) {
	g.saturation.recordLoad(load, g.config.Clock.Now(), len(g.sockets))
	isSaturated = g.saturation.isSaturated()
	g.overload.recordSaturation(g.saturation.median, isSaturated)
	return isSaturated
}

// IsLoaded reports whether the node has recently been short of CPU, or its commits slow.
func (g *Gateway) IsLoaded() bool {
	return g.saturation.isSaturated() || g.GetNodeDelay() > 0 || g.overload.slowWindowCount > 0 ||
		g.overload.getRemainingCooldown(g.config.Clock.Now()) > 0
}

// IsBacklogged reports whether the node's input is late now. Unlike IsLoaded, it ends with the backlog.
func (g *Gateway) IsBacklogged() bool { return g.saturation.isBacklogged }

// MayBeStarved is true until delaySampleCount consecutive ticks have been prompt. Unlike
// IsLoaded it needs no socket and no history, so it also covers the start of a node.
func (g *Gateway) MayBeStarved() bool { return g.saturation.promptCount < delaySampleCount }

// getResendInterval and getReplyTimeout grow with the node's delay. A repetition or a move to
// another node does not help a request that only waits for a CPU, and adds to the load.
func (g *Gateway) getResendInterval() time.Duration {
	return resendInterval + 2*g.GetNodeDelay()
}

func (g *Gateway) getReplyTimeout() time.Duration {
	return min(replyTimeout+wire.NodeDelayFactor*g.GetNodeDelay(), maxReplyTimeout)
}
