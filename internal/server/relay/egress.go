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
	// egressQueueDelay is the length of the tail-drop queue. Senders see it fill as
	// rising delay, and slow down before packets are lost.
	egressQueueDelay = 50 * time.Millisecond
	// egressBurst is how early a packet may leave. It is above the timer resolution,
	// and lets a relay below its limit send without queueing.
	egressBurst = 2 * time.Millisecond
)

type transmitFunc func(writer packetio.Writer, destination endpoint, packet []byte)

// egress limits the rate of all forwarded packets together.
type egress struct {
	rate     int64
	clock    clock.Clock
	transmit transmitFunc
	wakeup   wakeup.Signal
	schedule ratelimit.Schedule
	// droppedCount counts nominal packets.
	droppedCount atomic.Uint64

	mutex sync.Mutex // protects queue
	queue []queuedPacket
}

// egressFlow is one allocation's state in the egress.
type egressFlow struct {
	usage usage
	// unsentCount counts packets from being queued until they are flushed. While it is
	// not zero the flow's new packets are queued too, so that they do not overtake. One
	// count for all flows would never return to zero on a busy relay.
	unsentCount atomic.Int32
}

type queuedPacket struct {
	flow        *egressFlow
	cost        packetCost
	destination endpoint
	data        []byte
	sendAt      time.Duration
}

func newEgress(rate int64, clock clock.Clock, transmit transmitFunc) *egress {
	return &egress{rate: rate, clock: clock, transmit: transmit, wakeup: wakeup.NewSignal()}
}

// send transmits, queues or drops packet.
func (e *egress) send(writer packetio.Writer, flow *egressFlow, destination endpoint, packet []byte, cost packetCost) {
	now := e.clock.Now() // The arrival time would make a preemption look like a full queue.
	delay, ok := e.schedule.Reserve(now, ratelimit.GetTransmissionTime(cost.byteCount, e.rate), egressQueueDelay)
	if !ok {
		e.countDrop(flow, cost)
		return
	}
	if delay <= egressBurst && flow.unsentCount.Load() == 0 {
		flow.usage.countForwarded(cost)
		e.transmit(writer, destination, packet)
		return
	}
	writer.Flush() // Packets that writer has buffered precede this one.
	flow.unsentCount.Add(1)
	queued := queuedPacket{flow: flow, cost: cost, destination: destination, data: slices.Clone(packet), sendAt: now + delay}
	e.mutex.Lock()
	e.queue = append(e.queue, queued)
	e.mutex.Unlock()
	e.wakeup.Notify()
}

// sendQueuedPackets transmits each queued packet at its time, until ctx ends.
func (e *egress) sendQueuedPackets(ctx context.Context, writer packetio.Writer) {
	var batch []queuedPacket
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wakeup:
		}
		e.mutex.Lock()
		batch, e.queue = e.queue, batch[:0]
		e.mutex.Unlock()
		e.sendBatch(writer, batch)
		clear(batch)
	}
}

// sendBatch drops packets that are overdue by a whole queue length, which bounds the
// queue when the CPU, not the rate, is the limit.
func (e *egress) sendBatch(writer packetio.Writer, batch []queuedPacket) {
	var now time.Duration
	for _, queued := range batch {
		now = max(now, e.clock.Now())
		if now-queued.sendAt > egressQueueDelay {
			e.countDrop(queued.flow, queued.cost)
			continue
		}
		if delay := queued.sendAt - now; delay > egressBurst {
			writer.Flush()
			now += delay - egressBurst/2
			time.Sleep(min(delay, now-e.clock.Now()))
		}
		queued.flow.usage.countForwarded(queued.cost)
		e.transmit(writer, queued.destination, queued.data)
	}
	writer.Flush()
	for _, queued := range batch {
		queued.flow.unsentCount.Add(-1)
	}
}

func (e *egress) countDrop(flow *egressFlow, cost packetCost) {
	flow.usage.droppedBytes.Add(uint64(cost.byteCount))
	e.droppedCount.Add(uint64(cost.packetCount))
}
