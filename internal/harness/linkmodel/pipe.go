package linkmodel

import (
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// Timers runs the timers of a pipe, on virtual or real time.
type Timers interface {
	SetTimer(timer *timerqueue.Timer, due time.Duration)
}

// Timing is the passage of one packet through a pipe.
type Timing struct {
	// departure is when the pipe's service level reaches departureLevel.
	departureLevel   float64
	departure, delay time.Duration
}

// GetArrival returns when the packet arrives, unless it waits for an earlier one or the properties change.
func (t Timing) GetArrival() time.Duration { return t.departure + t.delay }

// PostponeTo lengthens the delay, so that the packet does not arrive before instant.
func (t Timing) PostponeTo(instant time.Duration) Timing {
	t.delay = max(t.delay, instant-t.departure)
	return t
}

// pipeEntry is a packet that is queued, or has departed and is propagating.
type pipeEntry[Packet any] struct {
	packet Packet
	class  Class
	next   *pipeEntry[Packet]
	Timing
	// extraDelay is spent outside the FIFO, so later packets overtake.
	extraDelay time.Duration
	isDropped  bool
}

// Pipe is one direction of a link. Admission and enqueueing are separate steps, so
// that several admitted packets can travel as one value. [Link] is the simple interface.
type Pipe[Packet any] struct {
	Counters
	properties Properties
	timers     Timers
	random     *rand.Rand
	deliver    func(now time.Duration, packet Packet)

	service serviceCurve
	// emptyLevel is the service level at which the queue is empty.
	emptyLevel  float64
	inLossBurst bool
	policer     policerState
	codel       codelState
	// The entries from head to tail form a FIFO, which keeps jitter from reordering them.
	// unused starts the list of entries for reuse.
	head, tail, unused *pipeEntry[Packet]
	// timer is due when head arrives.
	timer timerqueue.Timer
}

// Verdict says which copies of one packet arrive.
type Verdict struct {
	InOrder      bool
	DelayedCount int
}

// NewPipe returns a pipe that calls deliver for each arrival. It needs [Pipe.SetProperties] before use.
func NewPipe[Packet any](timers Timers, random *rand.Rand, deliver func(time.Duration, Packet)) *Pipe[Packet] {
	p := &Pipe[Packet]{timers: timers, random: random, deliver: deliver}
	p.timer.Fire = p.deliverPackets
	return p
}

// SetProperties replaces the properties. A new capacity or block also applies to queued packets.
func (p *Pipe[Packet]) SetProperties(now time.Duration, properties Properties) {
	p.properties = properties
	if properties.Trace != nil {
		p.service.continueWithTrace(now, properties.Trace, now+properties.TraceOffset)
	} else {
		p.service.continueWithRate(now, properties.Rate)
	}
	for entry := p.head; entry != nil; entry = entry.next {
		if entry.departure > now {
			entry.departure = p.service.findInstant(entry.departureLevel)
			entry.isDropped = entry.isDropped || properties.Blocked&entry.class != 0
		}
	}
	p.scheduleHead()
}

// AdmitPacket charges a packet of size bytes to the queue and draws its verdict. Random
// loss comes after the capacity limit, as on a radio link, so it uses up capacity.
func (p *Pipe[Packet]) AdmitPacket(now time.Duration, size int, class Class) Verdict {
	properties := &p.properties
	p.PacketCount++
	p.SentBytes += size
	if properties.Blocked&class != 0 || properties.MTU > 0 && size > properties.MTU {
		return Verdict{}
	}
	level := p.service.getLevel(now)
	p.emptyLevel = max(p.emptyLevel, level)
	if !p.policer.admitPacket(now, size, properties.Policer) || !p.queueAdmitsPacket(now, size, p.emptyLevel-level) {
		p.OverflowCount++
		return Verdict{}
	}
	p.emptyLevel += float64(size)

	if p.drawLoss() {
		return Verdict{}
	}
	verdict := Verdict{InOrder: true}
	if p.DrawBernoulli(properties.Reorder) {
		verdict = Verdict{DelayedCount: 1}
	}
	if p.DrawBernoulli(properties.Duplicate) {
		verdict.DelayedCount++
	}
	return verdict
}

// queueAdmitsPacket applies the queue discipline to a packet behind backlog bytes. The instant at which
// it reaches the head is known, so CoDel decides now.
func (p *Pipe[Packet]) queueAdmitsPacket(now time.Duration, size int, backlog float64) bool {
	if backlog > 0 && backlog+float64(size) > float64(p.properties.QueueBytes) {
		return false
	}
	if !p.properties.UsesCoDel {
		return true
	}
	instant := p.getEmptyInstant(now)
	return !p.codel.shouldDrop(instant, instant-now, int(backlog))
}

// countDrop counts a packet that a queue in front of the pipe has dropped.
func (p *Pipe[Packet]) countDrop(size int) {
	p.PacketCount, p.SentBytes, p.OverflowCount = p.PacketCount+1, p.SentBytes+size, p.OverflowCount+1
}

// DrawBernoulli returns true with the given probability, from the pipe's random source.
func (p *Pipe[Packet]) DrawBernoulli(probability float64) bool {
	return probability > 0 && p.random.Float64() < probability
}

// drawLoss steps a two-state Markov chain (the Gilbert model).
func (p *Pipe[Packet]) drawLoss() bool {
	loss := p.properties.Loss
	if loss == 0 || loss == 1 || p.properties.LossBurst == 0 {
		p.inLossBurst = false
		return p.DrawBernoulli(loss)
	}
	// Runs of losses are at least one packet apart, so they average at least odds packets.
	odds := loss / (1 - loss)
	meanBurst := max(p.properties.LossBurst, odds)
	if p.inLossBurst {
		p.inLossBurst = !p.DrawBernoulli(1 / meanBurst)
	} else {
		p.inLossBurst = p.DrawBernoulli(odds / meanBurst)
	}
	return p.inLossBurst
}

// DrawExtraDelay returns the extra delay of one delayed copy of a packet.
func (p *Pipe[Packet]) DrawExtraDelay() time.Duration {
	if p.properties.DrawExtraDelay == nil {
		return defaultExtraDelay
	}
	return p.properties.DrawExtraDelay(p.random)
}

// DrawTiming returns the timing of a packet that departs with the last admitted byte.
func (p *Pipe[Packet]) DrawTiming(now time.Duration) Timing {
	delay := p.properties.Delay + time.Duration(p.random.Float64()*float64(p.properties.Jitter))
	return Timing{p.emptyLevel, p.getEmptyInstant(now), delay}
}

// GetTailArrival returns the arrival of the newest packet in the pipe, or 0.
func (p *Pipe[Packet]) GetTailArrival() time.Duration {
	if p.head == nil {
		return 0
	}
	return p.tail.GetArrival()
}

// EnqueuePacket appends a packet that departs with the last admitted byte.
func (p *Pipe[Packet]) EnqueuePacket(now time.Duration, packet Packet, class Class, extraDelay time.Duration) {
	p.EnqueueWithTiming(packet, class, p.DrawTiming(now), extraDelay)
}

// EnqueueWithTiming appends a packet with a timing from [Pipe.DrawTiming].
func (p *Pipe[Packet]) EnqueueWithTiming(packet Packet, class Class, timing Timing, extraDelay time.Duration) {
	entry := p.unused
	if entry == nil {
		entry = new(pipeEntry[Packet])
	}
	p.unused = entry.next
	*entry = pipeEntry[Packet]{packet: packet, class: class, Timing: timing, extraDelay: extraDelay}
	if p.head == nil {
		p.head = entry
		p.scheduleHead()
	} else {
		p.tail.next = entry
	}
	p.tail = entry
}

// MergeIntoTail offers the newest packet to merge, if that packet will arrive in order.
// If merge returns true, the packet departs with the last admitted byte instead.
func (p *Pipe[Packet]) MergeIntoTail(now time.Duration, merge func(tail *Packet) bool) bool {
	tail := p.tail
	if p.head == nil || tail.extraDelay > 0 || tail.isDropped || !merge(&tail.packet) {
		return false
	}
	tail.departureLevel, tail.departure = p.emptyLevel, p.getEmptyInstant(now)
	if tail == p.head {
		p.scheduleHead()
	}
	return true
}

// getEmptyInstant returns when the last admitted byte departs.
func (p *Pipe[Packet]) getEmptyInstant(now time.Duration) time.Duration {
	return max(now, p.service.findInstant(p.emptyLevel))
}

func (p *Pipe[Packet]) getNextArrival() time.Duration {
	if p.head == nil {
		return clock.Never
	}
	return p.head.GetArrival()
}

func (p *Pipe[Packet]) scheduleHead() { p.timers.SetTimer(&p.timer, p.getNextArrival()) }

func (p *Pipe[Packet]) deliverPackets(now time.Duration) {
	for p.getNextArrival() <= now {
		entry := p.head
		p.head = entry.next
		switch {
		case entry.isDropped:
		case entry.extraDelay > 0:
			p.deliverAt(now+entry.extraDelay, entry.packet)
		default:
			p.deliver(now, entry.packet)
		}
		*entry = pipeEntry[Packet]{next: p.unused}
		p.unused = entry
	}
	p.scheduleHead()
}

func (p *Pipe[Packet]) deliverAt(instant time.Duration, packet Packet) {
	p.timers.SetTimer(&timerqueue.Timer{Fire: func(now time.Duration) { p.deliver(now, packet) }}, instant)
}
