package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/ratelimit"
)

const (
	// EgressQueueDelay is the length of the queue, at the egress limit. Senders above their share
	// see it fill as rising delay, and slow down before packets are lost. At the least rate that a relay
	// guarantees, they react only to about 75 ms; see journal/bug-k12-full-relay.md.
	EgressQueueDelay = 200 * time.Millisecond
	// maxQueueTime drops a packet whose flow gets little of the egress, or that waits for the CPU.
	maxQueueTime = 2 * EgressQueueDelay
	// egressBurst is how early a packet may leave. It is above the timer resolution,
	// and lets a relay below its limit send without queueing.
	egressBurst = 2 * time.Millisecond
	// maxBatchSize bounds the time for which the sender holds the mutex.
	maxBatchSize = 256
)

type transmitFunc func(writer packetio.Writer, destination endpoint, packet []byte)

// egress limits the rate of all forwarded packets together.
type egress struct {
	rate     int64
	clock    clock.Clock
	transmit transmitFunc
	wakeup   wakeup.Signal
	// schedule includes the queued packets. The order in which they leave does not change when the last one has.
	schedule ratelimit.Schedule
	// droppedCount counts nominal packets.
	droppedCount atomic.Uint64

	mutex sync.Mutex // protects queue
	queue fairQueue
}

func newEgress(rate int64, clock clock.Clock, transmit transmitFunc) *egress {
	return &egress{rate: rate, clock: clock, transmit: transmit, wakeup: wakeup.NewSignal()}
}

// send transmits, queues or drops a packet. It does not retain its data.
func (e *egress) send(writer packetio.Writer, packet egressPacket) {
	packet.queuedAt = e.clock.Now() // The arrival time would make a preemption look like a full queue.
	delay, isReserved := e.reserveTime(packet)
	if isReserved && delay <= egressBurst && packet.flow.unsentCount.Load() == 0 {
		packet.usage.countForwarded(packet.cost)
		e.transmit(writer, packet.destination, packet.data)
		return
	}
	if !isReserved && !e.makeRoom(packet) {
		e.countDrop(packet)
		return
	}
	if packet.flow.unsentCount.Add(1) == 1 {
		writer.Flush() // Packets that writer has buffered precede this one.
	}
	packet.data = slices.Clone(packet.data)
	e.mutex.Lock()
	e.queue.pushPacket(packet)
	e.mutex.Unlock()
	e.wakeup.Notify()
}

func (e *egress) reserveTime(packet egressPacket) (delay time.Duration, ok bool) {
	duration := ratelimit.GetTransmissionTime(packet.cost.byteCount, e.rate)
	return e.schedule.Reserve(packet.queuedAt, duration, EgressQueueDelay)
}

// makeRoom reserves the time of packet in a full queue, at the expense of a flow that has more packets there.
func (e *egress) makeRoom(packet egressPacket) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for {
		evicted, found := e.queue.evictPacket(packet.flow.byteCount + packet.cost.byteCount)
		if !found {
			return false
		}
		e.dropQueuedPacket(evicted)
		if _, isReserved := e.reserveTime(packet); isReserved {
			return true
		}
	}
}

// sendQueuedPackets transmits the queued packets at the egress limit, until ctx ends.
func (e *egress) sendQueuedPackets(ctx context.Context, writer packetio.Writer) {
	var batch []egressPacket
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wakeup:
		}
		for now, isEmpty := time.Duration(0), false; !isEmpty && ctx.Err() == nil; {
			var delay time.Duration
			now = max(now, e.clock.Now())
			batch, delay, isEmpty = e.takeDuePackets(now, batch[:0])
			e.sendBatch(writer, batch)
			if delay > egressBurst {
				now += delay - egressBurst/2
				time.Sleep(min(delay, now-e.clock.Now()))
			}
		}
	}
}

// takeDuePackets appends to batch, and returns the delay after which the next packet is due.
func (e *egress) takeDuePackets(now time.Duration, batch []egressPacket) ([]egressPacket, time.Duration, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for len(e.queue.flows) > 0 {
		delay := e.schedule.GetIdleTime() - ratelimit.GetTransmissionTime(e.queue.byteCount, e.rate) - now
		if delay > egressBurst || len(batch) == maxBatchSize {
			return batch, delay, false
		}
		if queued, isExpired := e.queue.popPacket(now - maxQueueTime); isExpired {
			e.dropQueuedPacket(queued)
		} else {
			batch = append(batch, queued)
		}
	}
	return batch, 0, true
}

func (e *egress) sendBatch(writer packetio.Writer, batch []egressPacket) {
	for _, queued := range batch {
		queued.usage.countForwarded(queued.cost)
		e.transmit(writer, queued.destination, queued.data)
	}
	writer.Flush()
	for _, queued := range batch {
		queued.flow.unsentCount.Add(-1)
	}
	clear(batch)
}

func (e *egress) dropQueuedPacket(queued egressPacket) {
	e.schedule.Release(ratelimit.GetTransmissionTime(queued.cost.byteCount, e.rate))
	queued.flow.unsentCount.Add(-1)
	e.countDrop(queued)
}

func (e *egress) countDrop(packet egressPacket) {
	packet.usage.droppedBytes.Add(uint64(packet.cost.byteCount))
	e.droppedCount.Add(uint64(packet.cost.packetCount))
}
