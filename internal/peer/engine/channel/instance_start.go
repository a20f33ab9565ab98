package channel

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// maxStartDuration exceeds the time in which a device that has a network reaches a node. Within it, a jump of the
// wall clock is far more likely a correction after a boot than a sleep.
const maxStartDuration = 10 * time.Second

// StartTime is when an instance started, on each clock of its device.
type StartTime struct {
	instant, possibleSleep time.Duration
	unixMs                 int64
	getPossibleSleep       func() time.Duration
}

// NewStartTime returns the start at now, on a clock that read 0 at the Unix time originMs.
func NewStartTime(now time.Duration, originMs int64, getPossibleSleep func() time.Duration) StartTime {
	return StartTime{now, getPossibleSleep(), originMs + now.Milliseconds(), getPossibleSleep}
}

// estimateAgeMs counts a jump of the device's wall clock as sleep only as far as the cluster's time confirms it.
func (s StartTime) estimateAgeMs(now time.Duration, clusterTimeMs, socketAgeMs int64) int64 {
	minAge := now - s.instant
	maxAge := minAge + s.getPossibleSleep() - s.possibleSleep
	if minAge < maxStartDuration {
		// The node's clock of the socket does not stop.
		maxAge = min(maxAge, max(minAge, time.Duration(socketAgeMs)*time.Millisecond))
	}
	return min(max(clusterTimeMs-s.unixMs, minAge.Milliseconds()), maxAge.Milliseconds())
}

// instanceStart is the state of wire.ClientMessage.InstanceStartedAtMs on the current socket.
type instanceStart struct {
	// unsentMs is not nil from when isDated is set until the next message.
	unsentMs *int64
	isDated  bool
	// isUrgent is true if the instance's registration may be waiting for it.
	isUrgent bool
}

// dateInstanceStart follows a pong. Its transit makes the instance appear older, whereas the
// wait of a ping in a paused node, which has no bound, changes nothing.
func (c *Channel) dateInstanceStart(now time.Duration, message *wire.ServerMessage) {
	if s := &c.start; c.Hello.ReportsStartTime && message.SocketClockMs > 0 && !s.isDated {
		s.isDated, s.unsentMs = true, new(message.SocketClockMs-c.Start.estimateAgeMs(now, message.PongTimeMs, message.SocketClockMs))
	}
}
