package simulation

import (
	"cmp"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxQueueDelay is the length of a link's queue. It exceeds the freshness limit, as on real cellular links.
	maxQueueDelay = 2 * time.Second
	// largePacketSize is the size in bytes above which a path MTU black hole drops packets.
	largePacketSize = 600
)

// routeSet selects kinds of traffic.
type routeSet uint8

const (
	routeDirect routeSet = 1 << iota
	routeRelay
	routeSignaling
	allRoutes = routeDirect | routeRelay | routeSignaling
)

func (r routeSet) String() string {
	var names []string
	for index, name := range []string{"direct", "relay", "signaling"} {
		if r&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

// impairment is one fault of a link. Its fields are exported for the timeline's formatting.
type impairment struct {
	Routes routeSet
	// Loss and Duplication are probabilities per packet.
	Loss, Duplication float64
	// Delay is added to every packet, as by a standing queue.
	Delay time.Duration
	// Jitter is the largest random delay of a packet, and reorders packets.
	Jitter time.Duration
	// Rate limits the link unless it is 0.
	Rate              wire.Bitrate
	DropsLargePackets bool
}

// link is one direction of a peer's access link.
type link struct {
	world       *world
	delay       time.Duration
	rate        wire.Bitrate
	impairments faultSet[impairment]
	busyUntil   time.Duration
}

// drawDelay queues a packet of size bytes and returns its transit time, and how many copies arrive.
func (l *link) drawDelay(route routeSet, size int) (delay time.Duration, copyCount int) {
	w, rate := l.world, l.rate
	delay, copyCount = l.delay, 1
	for _, fault := range l.impairments {
		if fault.Routes&route == 0 {
			continue
		}
		if w.drawBool(fault.Loss) || fault.DropsLargePackets && size > largePacketSize {
			return 0, 0
		}
		if w.drawBool(fault.Duplication) {
			copyCount++
		}
		delay += fault.Delay + w.DrawDuration(fault.Jitter)
		rate = min(rate, cmp.Or(fault.Rate, rate))
	}
	if l.busyUntil-w.Now() > maxQueueDelay {
		return 0, 0
	}
	l.busyUntil = max(l.busyUntil, w.Now()) + time.Duration(8*size)*time.Second/time.Duration(rate)
	return l.busyUntil - w.Now() + delay, copyCount
}

// transmitPacket calls arrive for each copy that crosses the link. A duplicate may be seconds late.
func (l *link) transmitPacket(route routeSet, size int, arrive func()) {
	for delay, copyCount := l.drawDelay(route, size); copyCount > 0; copyCount-- {
		l.world.Schedule(delay, arrive)
		delay += l.world.drawLogUniform(time.Millisecond, 8*time.Second)
	}
}
