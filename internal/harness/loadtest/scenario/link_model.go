package scenario

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/wire"
)

// BuildProperties returns one direction of a link of site for the link model, whose
// clock reads timeZero at time 0 of the run. The classes of packets are values of [Path].
func (s *LinkState) BuildProperties(
	direction Direction, site *Site, traces trace.Library, timeZero time.Duration,
) linkmodel.Properties {
	capacity, extraDelay := s.Capacity[direction], s.ExtraDelayMilliseconds
	properties := linkmodel.Properties{
		Rate:       wire.Bitrate(capacity.Kbps * 1000),
		Trace:      traces[capacity.Trace],
		QueueBytes: s.QueueBytes,
		UsesCoDel:  s.UsesCoDel,
		Delay:      s.RTT / 2,
		Jitter:     s.Jitter,
		Loss:       s.Loss,
		LossBurst:  s.LossBurst,
		Reorder:    s.Reorder,
		Duplicate:  s.Duplicate,
		MTU:        max(s.MTUBytes, 1),
		Blocked:    linkmodel.Class(s.Blocked[direction]),
		DrawExtraDelay: func(random *rand.Rand) time.Duration {
			return time.Duration(extraDelay.Draw(random) * float64(time.Millisecond))
		},
	}
	if direction == Up {
		rate := wire.Bitrate(s.PolicerKbps * 1000)
		properties.Policer = linkmodel.Policer{Rate: rate, BurstBytes: cmp.Or(s.PolicerBurstBytes, int(rate/8))}
	}
	if properties.Trace != nil {
		properties.TraceOffset = properties.Trace.GetOffset(site.TraceOffset) - timeZero
	}
	return properties
}
