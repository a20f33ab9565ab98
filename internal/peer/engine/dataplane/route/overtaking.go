package route

// A shaper of UDP looks like a slow link, but the streams do not wait in its queue. A link's own queue keeps the
// order of all packets. So one probe of a stream that overtakes UDP tells the two apart, without risking the payload.

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
)

const (
	// overtakingMargin exceeds the reordering of a link, and is less than one packet takes at throttledRate.
	overtakingMargin = 25 * time.Millisecond
	// The streams are probed in each overtakingProbeInterval, during the first overtakingSearchTime of a trial.
	overtakingProbeInterval = 500 * time.Millisecond
	overtakingSearchTime    = 15 * time.Second
)

// overtakingDetector compares the arrivals of the streams and the UDP routes of one uplink.
type overtakingDetector struct {
	// streamSample is the newest packet of a stream. Its report precedes that of a packet which it has overtaken.
	streamSample bandwidth.Sample
	hasOvertaken bool
}

func (d *overtakingDetector) addSamples(samples []bandwidth.Sample, isStream bool) {
	for _, sample := range samples {
		if isStream {
			d.streamSample = sample
		} else if sample.SentAt <= d.streamSample.SentAt && sample.ArrivedAt > d.streamSample.ArrivedAt+overtakingMargin {
			d.hasOvertaken = true
		}
	}
}

// needsOvertaking reports whether the trial leaves the payload on UDP until a stream has overtaken it.
func (s *streamTrial) needsOvertaking() bool { return s.mayBeSlowLink && !s.overtaking.hasOvertaken }

// isSearchingOvertaking reports whether the trial needs frequent probes of the streams at now.
func (s *streamTrial) isSearchingOvertaking(now time.Duration) bool {
	return s.needsOvertaking() && now < s.endsAt-s.duration+overtakingSearchTime
}
