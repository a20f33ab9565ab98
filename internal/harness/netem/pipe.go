package netem

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/netem/tcpmodel"
	"github.com/galewright/galewright/internal/platform/clock"
)

// packet is a UDP datagram or a TCP segment on a link.
type packet struct {
	data    []byte
	segment *tcpmodel.Segment
	// sender is set for a datagram that a peer sends.
	sender *udpSocket
	// size is the nominal size with IP headers, summed over the records of a bundle.
	size   int
	remote netip.AddrPort
	path   scenario.Path
	// deliver is called when the packet leaves the pipe.
	deliver func(now time.Duration, arrived packet)
}

// pipeEntry is a packet that is queued, or has departed and is propagating.
type pipeEntry struct {
	packet
	next       *pipeEntry
	enqueuedAt time.Duration
	// departure is when the pipe's service level reaches departureLevel.
	departureLevel float64
	departure      time.Duration
	delay          time.Duration
	// extraDelay is spent outside the FIFO, so later packets overtake.
	extraDelay time.Duration
	dropped    bool
}

var pipeEntryPool = sync.Pool{New: func() any { return new(pipeEntry) }}

// pipe is one direction of a link: a tail-drop queue, a capacity limit, loss and delay.
type pipe struct {
	link      *link
	direction scenario.Direction
	random    *rand.Rand
	service   serviceCurve
	// emptyLevel is the service level at which the queue is empty.
	emptyLevel  float64
	inLossBurst bool
	// The entries form a FIFO, which keeps jitter from reordering them.
	head, tail *pipeEntry
	// timer is due when head arrives.
	timer timer
}

// verdict says which copies of one nominal packet arrive.
type verdict struct {
	inOrder      bool
	delayedCount int
}

// sendPacket passes one nominal packet through the pipe.
func (p *pipe) sendPacket(now time.Duration, sent packet) {
	result := p.admitPacket(now, &sent)
	p.enqueueDelayed(now, sent, result.delayedCount)
	if result.inOrder {
		p.enqueue(now, sent, 0)
	}
}

// admitPacket charges one nominal packet to the queue and draws its verdict. Random
// loss comes after the capacity limit, as on a radio link, so it uses up capacity.
func (p *pipe) admitPacket(now time.Duration, sent *packet) verdict {
	state := &p.link.state
	if state.Blocked[p.direction]&sent.path != 0 || sent.size > state.MTUBytes {
		return verdict{}
	}
	level := p.service.getLevel(now)
	p.emptyLevel = max(p.emptyLevel, level)
	if backlog := p.emptyLevel - level; backlog > 0 && backlog+float64(sent.size) > float64(state.QueueBytes) {
		return verdict{}
	}
	p.emptyLevel += float64(sent.size)

	getRemoteLoss := p.link.shaper.getRemoteLoss
	if p.drawLoss() || (getRemoteLoss != nil && p.drawBernoulli(getRemoteLoss(sent.remote))) {
		return verdict{}
	}
	result := verdict{inOrder: true}
	if p.drawBernoulli(state.Reorder) {
		result = verdict{delayedCount: 1}
	}
	if p.drawBernoulli(state.Duplicate) {
		result.delayedCount++
	}
	return result
}

func (p *pipe) drawBernoulli(probability float64) bool {
	return probability > 0 && p.random.Float64() < probability
}

// drawLoss steps a two-state Markov chain (the Gilbert model).
func (p *pipe) drawLoss() bool {
	loss := p.link.state.Loss
	if loss == 0 || loss == 1 {
		p.inLossBurst = false
		return loss == 1
	}
	// Runs of losses are at least one packet apart, so they average at least odds packets.
	odds := loss / (1 - loss)
	meanBurst := max(p.link.state.LossBurst, odds)
	if p.inLossBurst {
		p.inLossBurst = !p.drawBernoulli(1 / meanBurst)
	} else {
		p.inLossBurst = p.drawBernoulli(odds / meanBurst)
	}
	return p.inLossBurst
}

// enqueueDelayed enqueues count copies of a packet, each with its own extra delay.
func (p *pipe) enqueueDelayed(now time.Duration, sent packet, count int) {
	for range count {
		sent.data = append([]byte(nil), sent.data...)
		milliseconds := p.link.state.ExtraDelayMilliseconds.Draw(p.random)
		p.enqueue(now, sent, time.Duration(milliseconds*float64(time.Millisecond)))
	}
}

// enqueue appends a packet that departs with the last admitted byte.
func (p *pipe) enqueue(now time.Duration, sent packet, extraDelay time.Duration) {
	state := &p.link.state
	entry := pipeEntryPool.Get().(*pipeEntry)
	*entry = pipeEntry{
		packet:         sent,
		enqueuedAt:     now,
		departureLevel: p.emptyLevel,
		departure:      max(now, p.service.findInstant(p.emptyLevel)),
		delay:          state.RTT/2 + time.Duration(p.random.Float64()*float64(state.Jitter)),
		extraDelay:     extraDelay,
	}
	if p.head == nil {
		p.head = entry
		p.scheduleHead()
	} else {
		p.tail.next = entry
	}
	p.tail = entry
}

// updateQueue applies a new link state to the packets that have not departed.
func (p *pipe) updateQueue(now time.Duration) {
	for entry := p.head; entry != nil; entry = entry.next {
		if entry.departure > now {
			entry.departure = p.service.findInstant(entry.departureLevel)
			entry.dropped = entry.dropped || p.link.state.Blocked[p.direction]&entry.path != 0
		}
	}
	p.scheduleHead()
}

func (p *pipe) getNextArrival() time.Duration {
	if p.head == nil {
		return clock.Never
	}
	return p.head.departure + p.head.delay
}

func (p *pipe) scheduleHead() { p.link.shaper.scheduler.setTimer(&p.timer, p.getNextArrival()) }

func (p *pipe) deliverPackets(now time.Duration) {
	for p.getNextArrival() <= now {
		entry := p.head
		p.head = entry.next
		switch {
		case entry.dropped:
		case entry.extraDelay > 0:
			p.deliverAt(now+entry.extraDelay, entry.packet)
		default:
			entry.deliver(now, entry.packet)
		}
		*entry = pipeEntry{}
		pipeEntryPool.Put(entry)
	}
	p.scheduleHead()
}

func (p *pipe) deliverAt(instant time.Duration, delayed packet) {
	p.link.shaper.scheduler.setTimer(&timer{fire: func(now time.Duration) { delayed.deliver(now, delayed) }}, instant)
}
