//go:build linux

package main

import (
	"os"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/trace"
)

// bottleneck is a drop-tail queue that a fixed bitrate or a trace drains.
type bottleneck struct {
	bitrate       float64
	maxQueuedSize int
	queuedSize    int
	queue         []queuedPacket

	// startedAt is the origin of pauses and, less traceOffset, of schedule. The default is the first packet's time.
	startedAt   time.Time
	pauses      []interval
	traceOffset time.Duration
	// usedSize counts the bytes of schedule that were used or have expired.
	schedule *trace.Trace
	usedSize int64
}

type queuedPacket struct {
	size      int
	departure time.Time
}

func newBottleneck(options linkOptions, direction int) (*bottleneck, error) {
	b := &bottleneck{bitrate: options.Bitrate, maxQueuedSize: int(options.Bitrate * options.QueueMs / 8000)}
	b.pauses, b.traceOffset = options.Pauses, time.Duration(options.TraceOffsetMs)*time.Millisecond
	if options.TraceFiles[direction] == "" {
		return b, nil
	}
	file, err := os.Open(options.TraceFiles[direction])
	if err != nil {
		return nil, err
	}
	defer file.Close()
	b.schedule, err = trace.Parse(file)
	return b, err
}

// enqueuePacket returns when a packet of size bytes leaves the queue, or false if the queue is full.
func (b *bottleneck) enqueuePacket(now time.Time, size int) (time.Time, bool) {
	for len(b.queue) > 0 && !b.queue[0].departure.After(now) {
		b.queuedSize, b.queue = b.queuedSize-b.queue[0].size, b.queue[1:]
	}
	if b.queuedSize > b.maxQueuedSize {
		return time.Time{}, false
	}
	departure := b.scheduleDeparture(now, size)
	b.queuedSize, b.queue = b.queuedSize+size, append(b.queue, queuedPacket{size, departure})
	return departure, true
}

func (b *bottleneck) scheduleDeparture(now time.Time, size int) time.Time {
	if b.startedAt.IsZero() {
		b.startedAt = now
	}
	if b.schedule == nil {
		if len(b.queue) > 0 {
			now = b.queue[len(b.queue)-1].departure
		}
		now = now.Add(getRemainingTime(b.pauses, now.Sub(b.startedAt)))
		return now.Add(time.Duration(float64(8*size) / b.bitrate * float64(time.Second)))
	}
	origin := b.startedAt.Add(-b.traceOffset)
	b.usedSize = max(b.usedSize, b.schedule.CountBefore(now.Sub(origin))*trace.OpportunityBytes) + int64(size)
	return origin.Add(b.schedule.GetPosition((b.usedSize - 1) / trace.OpportunityBytes))
}
