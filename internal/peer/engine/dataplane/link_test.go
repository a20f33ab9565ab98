package dataplane_test

import (
	"container/heap"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/wire"
)

const (
	kbps wire.Bitrate = 1000
	mbps wire.Bitrate = 1000 * kbps
	// headerSize is what IP, UDP and the transport add to each packet.
	headerSize = 40
)

type event struct {
	dueAt    time.Duration
	sequence int
	callback func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].dueAt < q[j].dueAt || q[i].dueAt == q[j].dueAt && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation runs callbacks in virtual time, with seeded randomness.
type simulation struct {
	testing.TB
	now        time.Duration
	random     *rand.Rand
	events     eventQueue
	eventCount int
}

func newSimulation(tb testing.TB, seed uint64) *simulation {
	return &simulation{TB: tb, random: rand.New(rand.NewPCG(seed, 0))}
}

func (s *simulation) scheduleAt(dueAt time.Duration, callback func()) {
	s.eventCount++
	heap.Push(&s.events, event{max(dueAt, s.now), s.eventCount, callback})
}

func (s *simulation) scheduleEvery(period time.Duration, callback func()) {
	s.scheduleAt(s.now+period, func() {
		callback()
		s.scheduleEvery(period, callback)
	})
}

// advanceUntil reports whether condition became true within timeout.
func (s *simulation) advanceUntil(timeout time.Duration, condition func() bool) bool {
	end := s.now + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].dueAt > end {
			s.now = max(s.now, end)
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = max(s.now, next.dueAt)
		next.callback()
	}
	return true
}

func (s *simulation) advanceTime(duration time.Duration) {
	s.advanceUntil(duration, func() bool { return false })
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Float64() * float64(limit))
}

// linkConfig describes one direction of a link. A test may change it at any time.
type linkConfig struct {
	// capacity applies unless trace is set.
	capacity  wire.Bitrate
	trace     *trace.Trace
	queueSize int
	// jitter preserves order. A reordered or duplicated packet takes reorderDelay longer.
	delay, jitter, reorderDelay time.Duration
	// lossBurst is the mean length of a run of losses; 0 draws each loss independently.
	lossRatio, lossBurst         float64
	reorderRatio, duplicateRatio float64
	// maxPacketSize is 0 for no limit.
	maxPacketSize int
	down          bool
}

type queuedPacket struct {
	leavesAt time.Duration
	size     int
}

// link is a tail-drop queue in front of a capacity limit, followed by delay and loss.
type link struct {
	linkConfig
	simulation *simulation
	// next, if set, is a second link that packets cross after this one.
	next       *link
	queue      []queuedPacket
	queuedSize int
	// traceOffset counts the trace's bytes that are used or have expired.
	traceOffset                          int64
	freeAt, arrivalAt                    time.Duration
	lostPrevious                         bool
	packetCount, overflowCount, sentSize int
}

func (l *link) getQueueDelay() time.Duration { return max(l.freeAt-l.simulation.now, 0) }

// sendPacket calls deliver once for each copy that arrives.
func (l *link) sendPacket(payloadSize int, deliver func()) {
	size, random := payloadSize+headerSize, l.simulation.random
	l.packetCount++
	l.sentSize += size
	if l.down || l.maxPacketSize > 0 && size > l.maxPacketSize || !l.enqueuePacket(size) || l.drawLoss() {
		return
	}
	if final := deliver; l.next != nil {
		deliver = func() { l.next.sendPacket(payloadSize, final) }
	}
	l.arrivalAt = max(l.arrivalAt, l.freeAt+l.delay+l.simulation.drawDuration(l.jitter))
	arrivalAt := l.arrivalAt
	if random.Float64() < l.duplicateRatio {
		l.simulation.scheduleAt(arrivalAt+l.reorderDelay, deliver)
	}
	if random.Float64() < l.reorderRatio {
		arrivalAt += l.reorderDelay
	}
	l.simulation.scheduleAt(arrivalAt, deliver)
}

func (l *link) enqueuePacket(size int) bool {
	now := l.simulation.now
	for len(l.queue) > 0 && l.queue[0].leavesAt <= now {
		l.queuedSize -= l.queue[0].size
		l.queue = l.queue[1:]
	}
	if l.queuedSize+size > l.queueSize {
		l.overflowCount++
		return false
	}
	if l.trace == nil {
		l.freeAt = max(l.freeAt, now) + time.Duration(size)*8*time.Second/time.Duration(l.capacity)
	} else {
		l.traceOffset = max(l.traceOffset, l.trace.CountBefore(now)*trace.OpportunityBytes) + int64(size)
		l.freeAt = l.trace.GetPosition((l.traceOffset - 1) / trace.OpportunityBytes)
	}
	l.queue = append(l.queue, queuedPacket{l.freeAt, size})
	l.queuedSize += size
	return true
}

func (l *link) drawLoss() bool {
	probability := l.lossRatio
	if l.lossBurst > 0 && l.lostPrevious {
		probability = 1 - 1/l.lossBurst
	} else if l.lossBurst > 0 {
		probability = l.lossRatio / (1 - l.lossRatio) / l.lossBurst
	}
	l.lostPrevious = l.simulation.random.Float64() < probability
	return l.lostPrevious
}

// route joins the peers. up leads away from the field peer.
type route struct{ up, down *link }

// newRoute returns a route whose downlink has the uplink's delay and loss, and ample capacity.
func (s *simulation) newRoute(up linkConfig) route {
	down := up
	down.trace, down.capacity, down.queueSize = nil, max(up.capacity, 15*mbps), 500_000
	return route{&link{linkConfig: up, simulation: s}, &link{linkConfig: down, simulation: s}}
}

func (r route) setDown(down bool) { r.up.down, r.down.down = down, down }

// Typical uplinks of a site.
var (
	cellularLink = linkConfig{capacity: 4 * mbps, queueSize: 500_000, delay: 42 * time.Millisecond, jitter: 20 * time.Millisecond, lossRatio: 0.01, lossBurst: 2}
	leoLink      = linkConfig{capacity: 8 * mbps, queueSize: 500_000, delay: 27 * time.Millisecond, jitter: 10 * time.Millisecond, lossRatio: 0.01, lossBurst: 2}
	geoLink      = linkConfig{capacity: 2 * mbps, queueSize: 300_000, delay: 307 * time.Millisecond, jitter: 20 * time.Millisecond, lossRatio: 0.005}
)

// buildLink returns a link whose queue holds one round trip, and at least 100 ms.
func buildLink(capacity wire.Bitrate, roundTrip time.Duration, lossRatio float64) linkConfig {
	queueSize := int(float64(capacity) / 8 * max(roundTrip.Seconds(), 0.1))
	return linkConfig{capacity: capacity, queueSize: queueSize, delay: roundTrip / 2, lossRatio: lossRatio}
}
