package analysis

import (
	"sort"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/platform/clock"
)

// Constants of the scenario format.
const (
	// freshnessLimit, plus half the RTT, is the most time from capture to decoding of a fresh frame.
	freshnessLimit = time.Second
	// minStallLength is the shortest gap between fresh frames that is a stall.
	minStallLength = time.Second
	// sustainPeriod is how long half the frame rate must hold for a stall to end.
	sustainPeriod = 2 * time.Second
)

// Stall is a period without sustained fresh video.
type Stall struct {
	Period
	// Open is true if the run ended during the stall.
	Open bool
	// Excess is the usable time beyond the floor, summed over the stall's usable intervals.
	Excess time.Duration
}

// ListFreshFrames returns the fresh frames decoded from start to end.
func (s *Session) ListFreshFrames(start, end time.Duration) []history.DecodedFrame {
	findIndex := func(instant time.Duration) int {
		return sort.Search(len(s.FreshFrames), func(index int) bool {
			return s.FreshFrames[index].GetDecodeTime() >= instant
		})
	}
	first := findIndex(start)
	return s.FreshFrames[first:max(first, findIndex(end))]
}

// GetFrameDelay returns decode time - capture time - RTT / 2.
func (s *Session) GetFrameDelay(frame history.DecodedFrame) time.Duration {
	return frame.GetDecodeTime() - frame.GetCaptureTime() - s.FindRoute(frame.GetDecodeTime()).RTT/2
}

func (s *Session) selectFreshFrames(decodes []history.DecodedFrame) []history.DecodedFrame {
	fresh := make([]history.DecodedFrame, 0, len(decodes))
	newestCapture := -clock.Never
	for _, frame := range decodes {
		if frame.GetCaptureTime() > newestCapture && s.GetFrameDelay(frame) <= freshnessLimit {
			fresh = append(fresh, frame)
		}
		newestCapture = max(newestCapture, frame.GetCaptureTime())
	}
	return fresh
}

func (s *Session) deriveStalls() {
	for _, enabled := range s.Enabled {
		stallEnd := enabled.Start
		for _, gap := range s.ListGaps(enabled, minStallLength) {
			s.Gaps = append(s.Gaps, gap)
			if gap.Start < stallEnd {
				continue
			}
			stallEnd = s.findStallEnd(gap.End, enabled.End)
			stall := Stall{Period: Period{Start: gap.Start, End: stallEnd}, Open: stallEnd == s.Run.Duration}
			for _, usable := range s.Usable.Clip(stall.Start, stall.End) {
				stall.Excess += max(0, usable.End-usable.Start-s.FindRoute(usable.Start).Floor)
			}
			s.Stalls = append(s.Stalls, stall)
		}
	}
}

// ListGaps returns the parts of enabled that have no fresh frame for at least minLength.
func (s *Session) ListGaps(enabled Period, minLength time.Duration) []Period {
	var gaps []Period
	start := enabled.Start
	endGap := func(end time.Duration) {
		if end-start >= minLength {
			gaps = append(gaps, Period{Start: start, End: end})
		}
		start = end
	}
	for _, frame := range s.ListFreshFrames(enabled.Start, enabled.End) {
		endGap(frame.GetDecodeTime())
	}
	endGap(enabled.End)
	return gaps
}

func (s *Session) findStallEnd(gapEnd, enabledEnd time.Duration) time.Duration {
	for _, frame := range s.ListFreshFrames(gapEnd, enabledEnd) {
		if s.isSustainedAfter(frame.GetDecodeTime()) {
			return frame.GetDecodeTime()
		}
	}
	return enabledEnd
}

// isSustainedAfter reports whether each second of the sustain period after instant
// has half the frame rate. A second that the end of usable time cuts short needs
// its share of frames, rounded down.
func (s *Session) isSustainedAfter(instant time.Duration) bool {
	end := min(instant+sustainPeriod, s.Run.Duration)
	if usable := s.Usable.SkipTo(instant); len(usable) > 0 {
		end = min(end, usable[0].End)
	}
	for start := instant; start < end; start += time.Second {
		length := min(time.Second, end-start)
		required := s.Run.FPS / 2 * length.Seconds()
		if length < time.Second {
			required = float64(int(required))
		}
		if float64(len(s.ListFreshFrames(start+1, start+length+1))) < required {
			return false
		}
	}
	return true
}
