// Package probe measures round trips from timestamps that the peers echo.
package probe

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Tracker is one end of an exchange of probes.
type Tracker struct {
	remoteSentAt, remoteReceivedAt time.Duration
	newestEcho                     time.Duration
}

// Sample is what one received probe shows.
type Sample struct {
	// SentAt is on the other peer's clock, which may have stopped for a total of PossibleSleep until then.
	SentAt, PossibleSleep time.Duration
	// EchoedAt is when this peer sent the probe that is echoed.
	EchoedAt time.Duration
	// RoundTrip is 0 unless the probe echoes one that no earlier probe has.
	RoundTrip time.Duration
}

// BuildProbe returns the next probe to send.
func (t *Tracker) BuildProbe(now, possibleSleep time.Duration) *wire.Probe {
	return &wire.Probe{
		SentAtUs:        uint64(now.Microseconds()),
		EchoUs:          uint64(t.remoteSentAt.Microseconds()),
		EchoDelayUs:     uint64((now - t.remoteReceivedAt).Microseconds()),
		PossibleSleepUs: uint64(possibleSleep.Microseconds()),
	}
}

// HandleProbe records a probe. It returns false for a duplicate, or a probe that a newer one overtook.
func (t *Tracker) HandleProbe(now time.Duration, probe *wire.Probe) (Sample, bool) {
	sample := Sample{
		SentAt: convertMicroseconds(probe.GetSentAtUs()), EchoedAt: convertMicroseconds(probe.GetEchoUs()),
		PossibleSleep: convertMicroseconds(probe.GetPossibleSleepUs()),
	}
	roundTrip := now - sample.EchoedAt - convertMicroseconds(probe.GetEchoDelayUs())
	// A new echo proves a probe to be the newest, even if a wrong timestamp before it was far ahead.
	if sample.EchoedAt > t.newestEcho && roundTrip >= 0 {
		// A coarse clock can measure a short round trip as 0.
		t.newestEcho, sample.RoundTrip = sample.EchoedAt, max(roundTrip, 1)
	} else if sample.SentAt <= t.remoteSentAt {
		return Sample{}, false
	}
	t.remoteSentAt, t.remoteReceivedAt = sample.SentAt, now
	return sample, true
}

// maxTime exceeds every real clock reading, and lets a few times be added without overflow.
const maxTime = time.Duration(1 << 61)

func convertMicroseconds(count uint64) time.Duration {
	return time.Duration(min(count, uint64(maxTime.Microseconds()))) * time.Microsecond
}
