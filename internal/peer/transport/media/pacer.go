package media

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// defaultPacingRate applies while the engine has no estimate.
	defaultPacingRate wire.Bitrate = 4_000_000
	// minBurstSize lets a recovery keyframe with its parity, or a delta frame of
	// 1.5 Mbit/s at 15 frames a second, leave at once.
	minBurstSize = 20 << 10
	// burstDuration scales the burst size at higher rates.
	burstDuration = 40 * time.Millisecond
	// pacingInterval is the shortest wait between the parts of a large frame.
	// Shorter waits cost more timers and datagrams, and save under 10 ms of queueing.
	pacingInterval = 10 * time.Millisecond
)

// pacer is a token bucket that allows a packet whenever its balance is not negative.
type pacer struct {
	rate wire.Bitrate
	// burstScale shrinks the bucket; 0 stands for 1.
	burstScale float64
	// drainedAt is when the bytes sent so far will have left at the pacing rate.
	drainedAt time.Duration
}

func (p *pacer) getSendDuration(size int) time.Duration {
	return time.Duration(size) * 8 * time.Second / time.Duration(cmp.Or(p.rate, defaultPacingRate))
}

// getSendTime returns the earliest time at which the next packet may leave.
func (p *pacer) getSendTime() time.Duration {
	return p.drainedAt - time.Duration(cmp.Or(p.burstScale, 1)*float64(max(burstDuration, p.getSendDuration(minBurstSize))))
}

func (p *pacer) packetSent(now time.Duration, size int) {
	p.drainedAt = max(p.drainedAt, now) + p.getSendDuration(size)
}

// setRate keeps the balance in bytes, so that debt from a low rate is repaid at the new one.
func (p *pacer) setRate(now time.Duration, rate wire.Bitrate) {
	backlogSize := int(max(0, p.drainedAt-now).Seconds() * float64(cmp.Or(p.rate, defaultPacingRate)) / 8)
	p.rate = max(0, rate)
	p.drainedAt = now + p.getSendDuration(backlogSize)
}
