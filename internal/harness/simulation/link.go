package simulation

import (
	"cmp"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxQueueDelay is the length of a link's queue. It exceeds the freshness limit, as on real cellular links.
	maxQueueDelay = 2 * time.Second
	// largePacketSize is the size in bytes above which a path MTU black hole drops packets.
	largePacketSize = 600
)

// trafficSet selects kinds of traffic.
type trafficSet scenario.Path

const (
	directTraffic    = trafficSet(scenario.PathDirect)
	relayTraffic     = trafficSet(scenario.PathRelay)
	signalingTraffic = trafficSet(scenario.PathControl)
	allTraffic       = trafficSet(scenario.PathAll)
)

func (t trafficSet) String() string {
	var names []string
	for index, name := range []string{"direct", "relay", "signaling"} {
		if t&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

// impairment is one fault of some of a link's traffic. Its fields are exported for the timeline's formatting.
type impairment struct {
	Traffic trafficSet
	// Loss and Duplication are probabilities per packet.
	Loss, Duplication float64
	// Delay is added to every packet, as by a standing queue.
	Delay time.Duration
	// Jitter is the largest random delay of a packet, and reorders packets.
	Jitter time.Duration
	// Rate limits the whole link unless it is 0.
	Rate              wire.Bitrate
	DropsLargePackets bool
	// MaxPacketSize, if not 0, is the size above which packets are dropped.
	MaxPacketSize int
}

// link is one direction of an uplink: the link model, and faults that affect each kind of traffic separately.
type link struct {
	*linkmodel.Link
	simulator *simulator
	// rate applies without impairments.
	rate        wire.Bitrate
	impairments faultSet[impairment]
}

func newLink(sim *simulator, delay time.Duration, rate wire.Bitrate) *link {
	l := &link{Link: linkmodel.NewLink(sim.Scheduler, linkmodel.Properties{Delay: delay}), simulator: sim, rate: rate}
	l.updateRate()
	return l
}

func (l *link) addImpairment(fault impairment) (undo func()) {
	removeFault := l.impairments.addFault(fault)
	l.updateRate()
	return func() {
		removeFault()
		l.updateRate()
	}
}

func (l *link) updateRate() {
	l.ChangeProperties(func(properties *linkmodel.Properties) {
		properties.Rate = l.rate
		for _, fault := range l.impairments {
			properties.Rate = min(properties.Rate, cmp.Or(fault.Rate, l.rate))
		}
		properties.QueueBytes = int(time.Duration(properties.Rate/8) * maxQueueDelay / time.Second)
	})
}

// transmitPacket calls arrive for each copy that crosses the link, and reports false
// if none will. A duplicate may be seconds late.
func (l *link) transmitPacket(traffic trafficSet, size int, arrive func()) bool {
	sim, delay, copyCount := l.simulator, time.Duration(0), 1
	for _, fault := range l.impairments {
		if fault.Traffic&traffic == 0 {
			continue
		}
		if sim.drawBool(fault.Loss) || fault.DropsLargePackets && size > largePacketSize ||
			fault.MaxPacketSize != 0 && size > fault.MaxPacketSize {
			return false
		}
		if sim.drawBool(fault.Duplication) {
			copyCount++
		}
		delay += fault.Delay + sim.DrawDuration(fault.Jitter)
	}
	if delay > 0 || copyCount > 1 {
		arrive = l.delayArrival(delay, copyCount, arrive)
	}
	if traffic != signalingTraffic {
		return l.SendInClass(linkmodel.Class(traffic), size, arrive)
	}
	// A stream learns of a loss only from the result, so a later block must not drop a queued segment.
	return trafficSet(l.GetProperties().Blocked)&traffic == 0 && l.SendInClass(0, size, arrive)
}

func (l *link) delayArrival(firstDelay time.Duration, copyCount int, arrive func()) func() {
	return func() {
		delay := firstDelay
		for range copyCount {
			l.simulator.Schedule(delay, arrive)
			delay += l.simulator.drawLogUniform(time.Millisecond, 8*time.Second)
		}
	}
}
