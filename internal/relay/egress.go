package relay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/clock"
	"github.com/galewright/galewright/internal/relay/control"
	"github.com/galewright/galewright/internal/relay/packetio"
	"github.com/galewright/galewright/internal/relay/ratelimit"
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
	wakeup   control.Wakeup
	schedule ratelimit.Schedule
	// unsentCount counts packets from being queued until they are flushed. While it
	// is not zero new packets are queued too, so that they do not overtake.
	unsentCount atomic.Int64

	mutex sync.Mutex // protects queue
	queue []queuedPacket
}

type queuedPacket struct {
	destination endpoint
	data        []byte
	sendAt      time.Duration
}

func newEgress(rate int64, clock clock.Clock, transmit transmitFunc) *egress {
	return &egress{rate: rate, clock: clock, transmit: transmit, wakeup: control.NewWakeup()}
}

// send transmits or queues packet, charged as byteCount bytes. It returns false if the queue is full.
func (e *egress) send(writer packetio.Writer, now time.Duration, destination endpoint, packet []byte, byteCount int) bool {
	delay, ok := e.schedule.Reserve(now, ratelimit.GetTransmissionTime(byteCount, e.rate), egressQueueDelay)
	if !ok {
		return false
	}
	if delay <= egressBurst && e.unsentCount.Load() == 0 {
		e.transmit(writer, destination, packet)
		return true
	}
	writer.Flush() // Packets that writer has buffered precede this one.
	e.unsentCount.Add(1)
	queued := queuedPacket{destination: destination, data: slices.Clone(packet), sendAt: now + delay}
	e.mutex.Lock()
	e.queue = append(e.queue, queued)
	e.mutex.Unlock()
	e.wakeup.Notify()
	return true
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
		now := e.clock.Now()
		for _, queued := range batch {
			if queued.sendAt-now > egressBurst {
				writer.Flush()
				time.Sleep(queued.sendAt - max(now, e.clock.Now()) - egressBurst/2)
				now = max(queued.sendAt-egressBurst/2, e.clock.Now())
			}
			e.transmit(writer, queued.destination, queued.data)
		}
		writer.Flush()
		e.unsentCount.Add(-int64(len(batch)))
		clear(batch)
	}
}
