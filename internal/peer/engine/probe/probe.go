// Package probe measures one path from the probes that cross it: whether it
// answers, its round trip, and whether full-size packets pass.
package probe

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// silenceTimeout is the silence after which a route that is probed at the fast
// rate no longer works. It spans several probes and one heartbeat interval.
const silenceTimeout = 700 * time.Millisecond

// Activity is the newest run of arrivals on a route. Times are 0 before the first arrival.
type Activity struct {
	FirstAt, LastAt time.Duration
}

// Record notes an arrival.
func (a *Activity) Record(now time.Duration) {
	if !a.IsRecent(now) {
		a.FirstAt = now
	}
	a.LastAt = now
}

// IsRecent reports whether the run of arrivals continues at now.
func (a *Activity) IsRecent(now time.Duration) bool {
	return a.LastAt > 0 && now-a.LastAt < silenceTimeout
}

// MeasureLead returns for how long this route has delivered while other has been silent.
func (a *Activity) MeasureLead(other Activity) time.Duration {
	return a.LastAt - max(a.FirstAt, other.LastAt)
}

// Tracker is the probe state of one path.
type Tracker struct {
	// Activity covers packets of every kind.
	Activity
	// AnsweredAt is when the other peer last echoed a new probe.
	AnsweredAt time.Duration
	// RoundTrip is the newest sample. Both values are 0 before the first.
	RoundTrip, MinRoundTrip time.Duration

	remoteSentAt, remoteReceivedAt time.Duration
	newestEcho                     time.Duration
	routeChanged                   bool
	// fullSize counts the full-size probes that arrived here and at the other peer.
	fullSize, fullSizeAtReset struct{ local, remote uint32 }
}

// BuildProbe returns the next probe to send.
func (t *Tracker) BuildProbe(now time.Duration, replyRequested bool) *wire.Probe {
	return &wire.Probe{
		SentAtUs:       uint64(now.Microseconds()),
		EchoUs:         uint64(t.remoteSentAt.Microseconds()),
		EchoDelayUs:    uint64((now - t.remoteReceivedAt).Microseconds()),
		FullSizeCount:  t.fullSize.local,
		ReplyRequested: replyRequested,
	}
}

// Sample is what one received probe shows.
type Sample struct {
	// SentAt is on the other peer's clock.
	SentAt time.Duration
	// InOrder is false for a duplicate or a probe that a newer one overtook.
	InOrder bool
	// Answer is true if the probe echoes a new probe, and so updated RoundTrip.
	Answer bool
}

// ProbeReceived records a probe from the other peer.
func (t *Tracker) ProbeReceived(now time.Duration, probe *wire.Probe, fullSize bool) Sample {
	sample := Sample{SentAt: toDuration(probe.SentAtUs)}
	if sample.SentAt <= t.remoteSentAt {
		return sample
	}
	sample.InOrder = true
	t.remoteSentAt, t.remoteReceivedAt = sample.SentAt, now
	t.fullSize.remote = max(t.fullSize.remote, probe.FullSizeCount)
	if fullSize {
		t.fullSize.local++
	}
	echo := toDuration(probe.EchoUs)
	roundTrip := now - echo - toDuration(probe.EchoDelayUs)
	if echo <= t.newestEcho || roundTrip <= 0 {
		return sample
	}
	sample.Answer = true
	t.newestEcho, t.AnsweredAt, t.RoundTrip = echo, now, roundTrip
	if t.MinRoundTrip == 0 || roundTrip < t.MinRoundTrip || t.routeChanged {
		t.MinRoundTrip, t.routeChanged = roundTrip, false
	}
	return sample
}

// RouteChanged makes the next sample replace MinRoundTrip.
func (t *Tracker) RouteChanged() { t.routeChanged = true }

// IsWorking reports whether packets pass in both directions. A path that has
// only just delivered again gets one round trip to show the reverse direction.
func (t *Tracker) IsWorking(now time.Duration) bool {
	return t.IsRecent(now) && now-max(t.AnsweredAt, t.FirstAt) < silenceTimeout+t.RoundTrip
}

// CountFullSize returns how many full-size probes passed in the worse direction since ResetFullSize.
func (t *Tracker) CountFullSize() uint32 {
	return min(t.fullSize.local-t.fullSizeAtReset.local, t.fullSize.remote-t.fullSizeAtReset.remote)
}

// ResetFullSize restarts CountFullSize from 0.
func (t *Tracker) ResetFullSize() { t.fullSizeAtReset = t.fullSize }

func toDuration(microseconds uint64) time.Duration {
	return time.Duration(microseconds) * time.Microsecond
}
