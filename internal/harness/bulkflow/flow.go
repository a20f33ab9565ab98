// Package bulkflow models a TCP sender that always has data, on virtual time. It is the competing traffic of
// rate control measurements. TestModelsMatchTheKernel compares each algorithm with that of Linux.
package bulkflow

import (
	"time"

	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/timerqueue"
)

// Algorithm is a congestion control, by its name in Linux.
type Algorithm string

// Algorithms. BBR is version 1.
const (
	Reno  Algorithm = "reno"
	CUBIC Algorithm = "cubic"
	BBR   Algorithm = "bbr"
)

// Sizes on the link.
const (
	PacketSize          = 1500
	acknowledgementSize = 52
)

// Windows count packets.
const (
	initialWindow = 10
	// A packet is lost once the one reorderThreshold after it has been acknowledged.
	reorderThreshold = 3
	minTimeoutMargin = 200 * time.Millisecond
)

// Sender passes a packet of size bytes to one direction of a link, which calls arrive if it crosses.
type Sender func(size int, arrive func())

// acknowledgement describes one packet that has arrived.
type acknowledgement struct {
	now, roundTrip time.Duration
	// deliveryRate is in packets per second, over the packet's flight.
	deliveryRate  float64
	inFlightCount int
	// startsRound is true for the first packet that was sent after the previous round started.
	startsRound, isInRecovery bool
}

type controller interface {
	handleAcknowledgement(acknowledgement)
	// handleLoss is called at most once in a round trip.
	handleLoss(now time.Duration, isTimeout bool)
	// getLimits returns the window, and the time between packets.
	getLimits() (window float64, interval time.Duration)
}

type sentPacket struct {
	sentAt, deliveredAt, previousSentAt time.Duration
	deliveredCount                      int
	isResolved                          bool
}

// Flow is one sender. A new packet stands for the retransmission of a lost one.
type Flow struct {
	scheduler             *virtualtime.Scheduler
	sendData, sendReverse Sender
	controller            controller
	packets               []sentPacket
	// The packets before resolvedEnd have arrived or are lost. Losses before recoveryEnd have had their response.
	resolvedEnd, recoveryEnd                  int
	inFlightCount, deliveredCount, roundCount int
	// deliveredAt is the newest acknowledgement, whose packet left at deliveredSentAt.
	deliveredAt, deliveredSentAt, roundTrip, nextSendAt time.Duration
	pacingTimer, timeoutTimer                           timerqueue.Timer
	isStopped                                           bool
}

// Start starts a flow.
func Start(scheduler *virtualtime.Scheduler, algorithm Algorithm, sendData, sendReverse Sender) *Flow {
	now := scheduler.Now()
	f := &Flow{
		scheduler: scheduler, sendData: sendData, sendReverse: sendReverse,
		controller: newLossController(algorithm == CUBIC), deliveredAt: now, deliveredSentAt: now, roundTrip: time.Second,
	}
	if algorithm == BBR {
		f.controller = newBBRController(scheduler.Random)
	}
	f.pacingTimer.Fire, f.timeoutTimer.Fire = f.sendPackets, f.handleTimeout
	f.restartTimeout(now)
	f.sendPackets(now)
	return f
}

// Stop ends the flow.
func (f *Flow) Stop() {
	f.isStopped = true
	f.scheduler.SetTimer(&f.timeoutTimer, clock.Never)
}

// GetDeliveredSize returns the size of the acknowledged packets, with their headers.
func (f *Flow) GetDeliveredSize() int { return f.deliveredCount * PacketSize }

func (f *Flow) sendPackets(now time.Duration) {
	for window, interval := f.controller.getLimits(); f.inFlightCount < int(window) && !f.isStopped; {
		if now < f.nextSendAt {
			f.scheduler.SetTimer(&f.pacingTimer, f.nextSendAt)
			return
		}
		number := len(f.packets)
		f.packets = append(f.packets, sentPacket{
			sentAt: now, deliveredAt: f.deliveredAt, previousSentAt: f.deliveredSentAt, deliveredCount: f.deliveredCount,
		})
		f.inFlightCount, f.nextSendAt = f.inFlightCount+1, now+interval
		f.sendData(PacketSize, func() { f.sendReverse(acknowledgementSize, func() { f.acknowledgePacket(number) }) })
	}
}

func (f *Flow) acknowledgePacket(number int) {
	sent, now := &f.packets[number], f.scheduler.Now()
	if sent.isResolved || f.isStopped {
		return
	}
	sent.isResolved, f.inFlightCount, f.deliveredCount = true, f.inFlightCount-1, f.deliveredCount+1
	f.deliveredAt, f.deliveredSentAt, f.roundTrip = now, sent.sentAt, now-sent.sentAt
	if f.resolveBefore(number-reorderThreshold+1) >= f.recoveryEnd {
		f.recoveryEnd = len(f.packets)
		f.controller.handleLoss(now, false)
	}
	startsRound := sent.deliveredCount >= f.roundCount
	if startsRound {
		f.roundCount = f.deliveredCount
	}
	flightTime := max(now-sent.deliveredAt, sent.sentAt-sent.previousSentAt, time.Microsecond)
	f.controller.handleAcknowledgement(acknowledgement{
		now: now, roundTrip: f.roundTrip, inFlightCount: f.inFlightCount,
		deliveryRate: float64(f.deliveredCount-sent.deliveredCount) / flightTime.Seconds(),
		startsRound:  startsRound, isInRecovery: number < f.recoveryEnd,
	})
	f.restartTimeout(now)
	f.sendPackets(now)
}

// resolveBefore declares the unacknowledged packets before end lost. It returns the last of them, or -1.
func (f *Flow) resolveBefore(end int) (lostNumber int) {
	for lostNumber = -1; f.resolvedEnd < end; f.resolvedEnd++ {
		if sent := &f.packets[f.resolvedEnd]; !sent.isResolved {
			sent.isResolved, f.inFlightCount, lostNumber = true, f.inFlightCount-1, f.resolvedEnd
		}
	}
	return lostNumber
}

func (f *Flow) restartTimeout(now time.Duration) {
	f.scheduler.SetTimer(&f.timeoutTimer, now+f.roundTrip+max(f.roundTrip, minTimeoutMargin))
}

func (f *Flow) handleTimeout(now time.Duration) {
	f.resolveBefore(len(f.packets))
	f.recoveryEnd, f.roundTrip = len(f.packets), min(2*f.roundTrip, time.Minute)
	f.controller.handleLoss(now, true)
	f.restartTimeout(now)
	f.sendPackets(now)
}
