// Package metrics computes the metrics of docs/scenarios.md for single sessions,
// and statistics, expectations and breakdowns over all of them.
package metrics

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxOpenExcess is the excess freeze above which a stall that outlasts the run counts as infinite.
	maxOpenExcess = 15 * time.Second
	// minGapLength is the shortest gap that is longer than 300 ms, since decode times are whole milliseconds.
	minGapLength    = 301 * time.Millisecond
	kilobitsPerByte = 8.0 / 1000
)

// window is one session between two instants.
type window struct {
	*analysis.Session
	scenario.Interval
	// link selects the field link of a metric for one link.
	link string
}

var samplers = map[scenario.Metric]func(window) []Value{
	scenario.ExcessFreeze:      window.sampleExcessFreeze,
	scenario.Stall:             window.sampleStallTime,
	scenario.GapTime:           window.sampleGapTime,
	scenario.LongestGap:        window.sampleLongestGap,
	scenario.LinkBytes:         window.sampleLinkBytes,
	scenario.FreshRatio:        window.sampleFreshRatio,
	scenario.FrameDelay:        window.sampleFrameDelay,
	scenario.VideoKbps:         window.sampleVideoRate,
	scenario.ThumbnailTime:     window.sampleThumbnailTime,
	scenario.RecordedRatio:     window.sampleRecordedRatio,
	scenario.HealthyRatio:      func(w window) []Value { return w.sampleStatusRatio(wire.Status_HEALTHY) },
	scenario.DegradedRatio:     func(w window) []Value { return w.sampleStatusRatio(wire.Status_DEGRADED) },
	scenario.Restarts:          window.sampleRestarts,
	scenario.AdmissionRequests: window.sampleAdmissionRequests,
	scenario.JoinTime:          window.sampleJoinTime,
	scenario.RelayedRatio:      window.sampleRelayedRatio,
	scenario.OverheadRatio:     window.sampleOverheadRatio,
	scenario.SavedKbps:         window.sampleSavedRate,
	scenario.SaveGap:           window.sampleSaveGap,
	scenario.GoodputRatio:      window.sampleGoodputRatio,
	scenario.WordsHeardRatio:   func(w window) []Value { return w.sampleHeardRatio(math.MaxInt64) },
	scenario.WordsTimelyRatio:  func(w window) []Value { return w.sampleHeardRatio(timelyWordDelay) },
	scenario.SpeechDelay:       window.sampleSpeechDelay,
	scenario.Completed:         func(w window) []Value { return w.sampleEndStates(wire.TransferState_TRANSFER_COMPLETED) },
	scenario.Failed: func(w window) []Value {
		return w.sampleEndStates(wire.TransferState_TRANSFER_FAILED, wire.TransferState_TRANSFER_CANCELLED)
	},
}

// SampleMetric returns a session's samples for an expectation: none or one, or one
// per transfer for the metrics completed and failed.
func SampleMetric(session *analysis.Session, expectation scenario.Expectation) ([]Value, error) {
	sampler, found := samplers[expectation.Metric]
	if !found {
		return nil, fmt.Errorf("metrics: unknown metric %q", expectation.Metric)
	}
	return sampler(window{session, expectation.Window, expectation.Link}), nil
}

func sampleRatio(numerator, denominator float64) []Value {
	if denominator <= 0 {
		return nil
	}
	return []Value{Value(numerator / denominator)}
}

func (w window) countSeconds(times analysis.Times) float64 {
	return times.Clip(w.Start, w.End).SumLengths().Seconds()
}

func (w window) sampleExcessFreeze() []Value {
	var sum time.Duration
	for _, stall := range w.Stalls {
		// A stall that began before time 0 belongs to the start of the run.
		if !w.Contains(max(0, stall.Start)) {
			continue
		}
		if stall.Open && stall.Excess > maxOpenExcess {
			return []Value{Value(math.Inf(1))}
		}
		sum += stall.Excess
	}
	return []Value{Value(sum.Seconds())}
}

func (w window) sampleStallTime() []Value {
	var seconds float64
	for _, stall := range w.Stalls {
		seconds += w.countSeconds(analysis.Times{stall.Period})
	}
	return []Value{Value(seconds)}
}

// listGaps returns the parts within the window of the gaps of at least minLength.
func (w window) listGaps(minLength time.Duration) (gaps []analysis.Period) {
	for _, enabled := range w.Enabled {
		gaps = append(gaps, analysis.Times(w.ListGaps(enabled, minLength)).Clip(w.Start, w.End)...)
	}
	return gaps
}

func (w window) sampleGapTime() []Value {
	return []Value{Value(analysis.Times(w.listGaps(minGapLength)).SumLengths().Seconds())}
}

func (w window) sampleLongestGap() []Value {
	var longest time.Duration
	for _, gap := range w.listGaps(time.Millisecond) {
		longest = max(longest, gap.End-gap.Start)
	}
	if longest == 0 {
		return nil
	}
	return []Value{Value(longest) / Value(time.Millisecond)}
}

func (w window) sampleLinkBytes() []Value {
	if !slices.Contains(w.FieldLinks, w.link) {
		return nil
	}
	return []Value{Value(w.measureCounter(func(c history.CounterSample) (sum int64) {
		for index, byteCount := range c.FieldLinkBytes {
			if index < len(w.FieldLinks) && w.FieldLinks[index] == w.link {
				sum += byteCount
			}
		}
		return sum
	}))}
}

func (w window) sampleFreshRatio() []Value {
	usable := w.Usable.Clip(w.Start, w.End)
	var capturedCount, freshCount float64
	for _, capturedMs := range w.CapturesMs {
		if usable.Contains(time.Duration(capturedMs) * time.Millisecond) {
			capturedCount++
		}
	}
	for _, frame := range w.FreshFrames {
		if usable.Contains(frame.GetCaptureTime()) {
			freshCount++
		}
	}
	return sampleRatio(freshCount, capturedCount)
}

func (w window) sampleFrameDelay() []Value {
	var delays []Value
	for _, frame := range w.Decodes {
		if w.Contains(frame.GetDecodeTime()) {
			delays = append(delays, Value(w.GetFrameDelay(frame))/Value(time.Millisecond))
		}
	}
	if len(delays) == 0 {
		return nil
	}
	return []Value{newDistribution(delays).getPercentile(95)}
}

func (w window) sumFreshBytes() float64 {
	var sum float64
	for _, frame := range w.ListFreshFrames(w.Start, w.End) {
		sum += float64(frame.GetSize())
	}
	return sum
}

func (w window) sampleVideoRate() []Value {
	return sampleRatio(w.sumFreshBytes()*kilobitsPerByte, w.countSeconds(w.Enabled))
}

// sampleRecordedRatio returns the share of the recordable captures that are in no gap of the stored recording.
func (w window) sampleRecordedRatio() []Value {
	if w.Legs == nil || w.Legs[0].Recording == nil {
		return nil
	}
	technician := w.Legs[0]
	recordable := technician.FindRecordableTimes()
	stored := recordable.Subtract(technician.FindRecordingGaps(technician.Recording.StoredPicturesMs))
	return sampleRatio(w.countSeconds(stored), w.countSeconds(recordable))
}

// sampleThumbnailTime sums how long each thumbnail stayed the newest picture, up to the gap that is a stall.
func (w window) sampleThumbnailTime() []Value {
	var seconds float64
	for _, index := range w.ThumbnailIndexes {
		thumbnail := w.Decodes[index]
		shown := analysis.Period{Start: thumbnail.GetDecodeTime(), End: thumbnail.GetDecodeTime() + time.Second}
		later := w.Decodes[index+1:]
		if next := slices.IndexFunc(later, func(frame history.DecodedFrame) bool {
			return frame.GetCaptureTime() >= thumbnail.GetCaptureTime()
		}); next >= 0 {
			shown.End = min(shown.End, later[next].GetDecodeTime())
		}
		seconds += w.countSeconds(analysis.Times{shown})
	}
	return []Value{Value(seconds)}
}

func (w window) sampleStatusRatio(status wire.Status) []Value {
	return sampleRatio(w.countSeconds(findExpertStatusTimes(w.Session, status)),
		(w.End - max(w.Start, w.GetJoinTime())).Seconds())
}

func findExpertStatusTimes(session *analysis.Session, status wire.Status) analysis.Times {
	var times analysis.Times
	for instance, role := range session.Roles {
		if role == wire.Role_EXPERT {
			times = times.Union(session.FindStatusTimes(instance, status))
		}
	}
	return times
}

func (w window) sampleRestarts() []Value {
	var count Value
	for _, attempt := range w.Attempts {
		// Epoch 1 is the join.
		if attempt.Epoch > 1 && attempt.Step != wire.Step_WAIT && w.Contains(attempt.SeenAt) {
			count++
		}
	}
	return []Value{count}
}

// sampleAdmissionRequests counts every request written to a connected socket. That
// is an upper bound: the socket may have been abandoned before the request arrived.
func (w window) sampleAdmissionRequests() []Value {
	var count Value
	for _, message := range w.Signaling {
		for _, request := range message.Sent.GetRequests() {
			if request.NeedsAdmission() && w.Contains(message.At) {
				count++
			}
		}
	}
	return []Value{count}
}

func (w window) sampleJoinTime() []Value {
	switch joinedAt := w.GetJoinTime(); {
	case !w.Contains(joinedAt):
		return nil
	case len(w.ListFreshFrames(joinedAt, w.Run.Duration)) == 0:
		return []Value{Value(math.Inf(1))}
	default:
		return []Value{Value((w.FreshFrames[0].GetDecodeTime() - joinedAt).Seconds())}
	}
}

func (w window) sampleRelayedRatio() []Value {
	return sampleRatio(
		w.measureCounter(func(c history.CounterSample) int64 { return c.ExpertRelayed }),
		w.measureCounter(func(c history.CounterSample) int64 { return c.ExpertReceived }))
}

func (w window) sampleOverheadRatio() []Value {
	usefulBytes := w.sumFreshBytes() + w.measureCounter(func(c history.CounterSample) int64 { return c.ExpertFileBytes })
	return sampleRatio(w.measureCounter(func(c history.CounterSample) int64 { return c.FieldSent }), usefulBytes)
}

// measureCounter returns a counter's increase, interpolating linearly between samples.
func (w window) measureCounter(selectCounter func(history.CounterSample) int64) float64 {
	interpolate := func(instant time.Duration) float64 {
		previous := history.CounterSample{At: w.GetJoinTime()}
		for _, next := range w.Counters {
			if next.At > instant {
				share := float64(max(0, instant-previous.At)) / float64(max(1, next.At-previous.At))
				// Whole bytes keep the ratio of two equal increases at exactly 1.
				return float64(selectCounter(previous)) + math.Round(share*float64(selectCounter(next)-selectCounter(previous)))
			}
			previous = next
		}
		return float64(selectCounter(previous))
	}
	return interpolate(w.End) - interpolate(w.Start)
}
