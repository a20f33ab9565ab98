// Package control times and encodes the control messages between two instances, and relates their clocks.
package control

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/probe"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// HeartbeatInterval is the longest time between control messages.
	HeartbeatInterval = 300 * time.Millisecond
	// heartbeatSlack is how early a heartbeat may leave together with other work, which
	// saves a packet and a wake-up. It exceeds the gap between frames at 15 a second.
	heartbeatSlack = 70 * time.Millisecond
	// recentProbeCount is more answers than a link can hold during one outage, and about 10 s without one.
	recentProbeCount = 32
)

// Exchange belongs to one instance of the other peer.
type Exchange struct {
	getPossibleSleep          func() time.Duration
	routeProbes, signalProbes probe.Tracker
	presenceProbes            probe.Tracker
	ages                      health.AgeMeter
	minRoundTrip              time.Duration
	newestAge                 time.Duration
	heartbeatDueAt            time.Duration
	buffer                    []byte
	// recentRoundTrips holds the newest recentProbeCount samples.
	recentRoundTrips []time.Duration
}

// NewExchange returns an Exchange whose clock may have stopped for the total that getPossibleSleep returns.
func NewExchange(getPossibleSleep func() time.Duration) Exchange {
	return Exchange{getPossibleSleep: getPossibleSleep}
}

// RequestHeartbeat makes a heartbeat due at once.
func (x *Exchange) RequestHeartbeat() { x.heartbeatDueAt = 0 }

// TakeHeartbeat reports whether a heartbeat must be sent now.
func (x *Exchange) TakeHeartbeat(now time.Duration) bool {
	isDue := now >= x.heartbeatDueAt-heartbeatSlack
	if isDue {
		x.heartbeatDueAt = now + HeartbeatInterval
	}
	return isDue
}

// GetDeadline returns when the next heartbeat is due.
func (x *Exchange) GetDeadline() time.Duration { return x.heartbeatDueAt }

// BuildProbe returns the probe of a control message that leaves at now.
func (x *Exchange) BuildProbe(now time.Duration) *wire.Probe {
	return x.routeProbes.BuildProbe(now, x.getPossibleSleep())
}

// EncodeControl encodes message. The result is valid until the next call.
func (x *Exchange) EncodeControl(message *wire.Control) []byte {
	x.buffer = append(x.buffer[:0], make([]byte, message.SizeVT())...)
	// Marshaling fails only if the buffer is too small.
	_, _ = message.MarshalToSizedBufferVT(x.buffer)
	return x.buffer
}

// HandleControl takes the probe of a control message. isNewest is false for a duplicate or an
// overtaken message, and isAnswer is true if the message echoes a new probe of this peer.
func (x *Exchange) HandleControl(now time.Duration, message *wire.Control) (isNewest, isAnswer bool) {
	isNewest, isAnswer = x.handleProbe(now, &x.routeProbes, message.Probe)
	if isNewest {
		x.newestAge = x.MeasureAge(now, time.Duration(message.Probe.SentAtUs)*time.Microsecond)
	}
	return isNewest, isAnswer
}

// GetNewestAge returns the greatest possible age of the newest control message at its arrival; 0 if unknown.
func (x *Exchange) GetNewestAge() time.Duration {
	if x.newestAge == clock.Never {
		return 0
	}
	return x.newestAge
}

// FillSignal adds a probe to signal, which may be nil. That of a signal about paths bounds the first frame's age.
func (x *Exchange) FillSignal(now time.Duration, signal *wire.Signal) {
	if signal.GetDescriptions() != nil || signal.GetAcknowledgements() != nil {
		signal.Probe = x.signalProbes.BuildProbe(now, x.getPossibleSleep())
	} else if signal != nil {
		signal.Probe = x.presenceProbes.BuildProbe(now, 0)
	}
}

// HandlePresence takes the probe of a signal that names no path. That may come from another instance, so it relates no
// clocks. It only replaces a round trip above maxRoundTrip, which has waited in the socket of a suspended peer.
func (x *Exchange) HandlePresence(now time.Duration, signal *wire.Signal, maxRoundTrip time.Duration) {
	if sample, _ := x.presenceProbes.HandleProbe(now, signal.Probe); sample.RoundTrip > 0 && x.minRoundTrip > maxRoundTrip {
		x.minRoundTrip = min(x.minRoundTrip, sample.RoundTrip)
	}
}

// HandleSignal takes the probe of a signal, if it has one.
func (x *Exchange) HandleSignal(now time.Duration, signal *wire.Signal) {
	x.handleProbe(now, &x.signalProbes, signal.Probe)
}

func (x *Exchange) handleProbe(now time.Duration, tracker *probe.Tracker, message *wire.Probe) (bool, bool) {
	sample, isNewest := tracker.HandleProbe(now, message)
	if x.ages.SetRemoteSleep(sample.SentAt, sample.PossibleSleep) {
		x.RequestHeartbeat()
	}
	if sample.RoundTrip == 0 {
		return isNewest, false
	}
	x.checkSleep(now)
	x.ages.RecordRoundTrip(now, sample)
	if x.minRoundTrip == 0 || sample.RoundTrip < x.minRoundTrip {
		x.minRoundTrip = sample.RoundTrip
	}
	x.recentRoundTrips = append(x.recentRoundTrips, sample.RoundTrip)
	x.recentRoundTrips = slices.Delete(x.recentRoundTrips, 0, max(len(x.recentRoundTrips)-recentProbeCount, 0))
	return true, true
}

// checkSleep hastens the probe whose answer bounds ages again after the local clock may have stopped.
func (x *Exchange) checkSleep(now time.Duration) {
	if x.ages.SetLocalSleep(now, x.getPossibleSleep()) {
		x.RequestHeartbeat()
	}
}

// GetMinRoundTrip returns the shortest round trip of any probe, or 0.
func (x *Exchange) GetMinRoundTrip() time.Duration { return x.minRoundTrip }

// GetRecentRoundTrip returns the shortest round trip of the newest probes, or clock.Never.
func (x *Exchange) GetRecentRoundTrip() time.Duration {
	if len(x.recentRoundTrips) == 0 {
		return clock.Never
	}
	return slices.Min(x.recentRoundTrips)
}

// PeekAge is MeasureAge for a timestamp that may run ahead of the other peer's clock, as a sound device's
// does. It draws no conclusion about the clocks from it.
func (x *Exchange) PeekAge(now, remoteTime time.Duration) time.Duration {
	x.checkSleep(now)
	ages := x.ages
	return ages.MeasureAge(now, remoteTime)
}

// MeasureAge returns the greatest possible age of something that the other peer stamped remoteTime, or clock.Never.
func (x *Exchange) MeasureAge(now, remoteTime time.Duration) time.Duration {
	x.checkSleep(now)
	return x.ages.MeasureAge(now, remoteTime)
}
