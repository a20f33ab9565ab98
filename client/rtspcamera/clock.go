package rtspcamera

import "time"

const (
	rtpClockRate = 90_000
	// maxDriftDivisor lets the camera's clock run slow by one part in that many.
	maxDriftDivisor = 1000
	// maxTimestampLead is how far a timestamp may run ahead of the present before it counts as a step of the clock.
	maxTimestampLead = time.Second
	// minStallLag is the least lag that one gap between frames must add to count as a stall.
	minStallLag = 250 * time.Millisecond
	// A lag is steady if its minimum differs by at most steadyTolerance between two windows of windowDuration.
	windowDuration  = 750 * time.Millisecond
	steadyTolerance = 15 * time.Millisecond
	// reportTimeout exceeds the usual intervals between sender reports.
	reportTimeout = 12 * time.Second
)

// senderReport relates a camera's RTP clock to its wall clock (RFC 3550, section 6.4.1).
type senderReport struct {
	// wallTime is in seconds, with 32 fractional bits.
	wallTime  uint64
	timestamp uint32
}

// stall is a gap between frames that their timestamps did not show. Either the frames have waited in a queue, or the
// camera's RTP clock has stopped with its encoder. A queue drains or grows, so only a steady lag can be the clock's.
type stall struct {
	endedAt time.Time
	// priorLag is the lag before the stall.
	priorLag time.Duration
	// before and after are the newest reports on each side of the stall, or nil.
	before, after *senderReport
	// minLag is the least lag since windowStart, and previousMinLag that of the window before.
	windowStart            time.Time
	minLag, previousMinLag time.Duration
	// steadyLag is what the stall has added, once that is steady; otherwise 0.
	steadyLag time.Duration
}

// captureClock converts RTP timestamps to local time. The frame that arrived soonest fixes the offset, so a frame that
// waited on its way keeps its age. The *lag* is the time from that capture time to a frame's arrival.
type captureClock struct {
	// minLag is the lag of the frame that arrived soonest.
	minLag time.Duration
	// These describe the newest frame.
	arrivedAt time.Time
	timestamp uint32
	lag       time.Duration
	report    *senderReport
	// stall is nil unless one explains the lag.
	stall *stall
}

func measureInterval(from, to uint32) time.Duration {
	return time.Duration(int32(to-from)) * time.Second / rtpClockRate
}

func (c *captureClock) convertTimestamp(now time.Time, timestamp uint32) time.Time {
	interval, priorLag := measureInterval(c.timestamp, timestamp), c.lag
	// A step of the clock says nothing about the lag.
	if lag := c.lag + now.Sub(c.arrivedAt) - interval - interval/maxDriftDivisor; !c.arrivedAt.IsZero() && interval > 0 && lag > -maxTimestampLead {
		c.lag = lag
	}
	c.arrivedAt, c.timestamp, c.lag = now, timestamp, max(c.lag, c.minLag)
	c.trackStall(now, priorLag)
	return now.Add(-c.lag)
}

func (c *captureClock) trackStall(now time.Time, priorLag time.Duration) {
	switch isNew := c.lag-max(priorLag, c.minLag) >= minStallLag; {
	case isNew && c.stall != nil:
		c.stall = &stall{endedAt: now, priorLag: c.stall.priorLag, before: c.stall.before, windowStart: now, minLag: c.lag}
	case isNew:
		c.stall = &stall{endedAt: now, priorLag: priorLag, before: c.report, windowStart: now, minLag: c.lag}
	case c.stall == nil:
	case c.lag-c.stall.priorLag < minStallLag:
		c.stall = nil
	default:
		c.stall.addLag(now, c.lag)
		if omitted := min(c.stall.measureOmittedTime(), c.stall.steadyLag); omitted >= minStallLag {
			c.lag, c.stall = max(c.lag-omitted, c.minLag), nil
		}
	}
}

func (c *captureClock) addReport(wallTime uint64, timestamp uint32) {
	if c.report = (&senderReport{wallTime, timestamp}); c.stall != nil {
		c.stall.after = c.report
	}
}

// getUnexplainedLag returns the steady lag of a stall that no sender report will explain, or 0.
// A new RTSP session has no queue, and would not inherit it. It would hide an older lag too, so that gives 0.
func (c *captureClock) getUnexplainedLag() time.Duration {
	s := c.stall
	if s == nil || s.priorLag-c.minLag >= minStallLag ||
		s.before != nil && (s.after != nil || c.arrivedAt.Sub(s.endedAt) < reportTimeout) {
		return 0
	}
	return s.steadyLag
}

func (s *stall) addLag(now time.Time, lag time.Duration) {
	if s.minLag = min(s.minLag, lag); now.Sub(s.windowStart) < windowDuration {
		return
	}
	if s.steadyLag = 0; (s.minLag - s.previousMinLag).Abs() <= steadyTolerance {
		s.steadyLag = s.minLag - s.priorLag
	}
	s.windowStart, s.previousMinLag, s.minLag = now, s.minLag, lag
}

// measureOmittedTime returns how much further the camera's wall clock has advanced across the stall than its RTP clock.
func (s *stall) measureOmittedTime() time.Duration {
	if s.before == nil || s.after == nil {
		return 0
	}
	seconds := float64(int64(s.after.wallTime-s.before.wallTime)) / (1 << 32)
	return time.Duration(seconds*float64(time.Second)) - measureInterval(s.before.timestamp, s.after.timestamp)
}
