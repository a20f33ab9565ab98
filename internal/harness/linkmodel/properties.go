// Package linkmodel is the model of one direction of a network link that all harnesses
// share: a policer, a tail-drop or CoDel queue, a rate or a trace, and then loss, delay,
// reordering and duplication. It has no I/O and reads no clock.
package linkmodel

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/wire"
)

// defaultExtraDelay applies if [Properties.DrawExtraDelay] is nil.
const defaultExtraDelay = 10 * time.Millisecond

// Class is a bit set of kinds of traffic, whose meaning the user of a link defines.
type Class uint8

// AllClasses as [Properties.Blocked] takes a link down.
const AllClasses = ^Class(0)

// Properties describes one direction of a link.
type Properties struct {
	// Rate applies unless Trace is set. At 0 the queue does not drain.
	Rate  wire.Bitrate
	Trace *trace.Trace
	// TraceOffset is the position in Trace at instant 0. It may be negative.
	TraceOffset time.Duration
	// QueueBytes limits the queue. An empty queue accepts any one packet.
	QueueBytes int
	// UsesCoDel also drops packets while the queue stays long, as RFC 8289 describes.
	UsesCoDel bool
	// Policer precedes the queue.
	Policer Policer
	// Delay is the one-way delay. A uniform share of Jitter is added, which preserves order.
	Delay, Jitter time.Duration
	// Loss is the long-run share of lost packets. LossBurst is the mean length of a
	// run of losses; 0 draws each loss independently.
	Loss, LossBurst float64
	// Reorder is the probability that a packet takes an extra delay, and Duplicate that a copy of it does.
	Reorder, Duplicate float64
	// DrawExtraDelay returns that delay. If it is nil, the delay is 10 ms.
	DrawExtraDelay func(*rand.Rand) time.Duration
	// MTU is the size of the largest packet that passes, or 0 for no limit.
	MTU int
	// Blocked holds the classes whose packets are dropped, including those already queued.
	Blocked Class
}

// Counters holds the totals of one direction of a link.
type Counters struct {
	// PacketCount and SentBytes include dropped packets.
	PacketCount, SentBytes int
	// OverflowCount is the number of packets that the policer or the queue has dropped.
	OverflowCount int
}
