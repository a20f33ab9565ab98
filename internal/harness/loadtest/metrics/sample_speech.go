package metrics

import (
	"math"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

// timelyWordDelay is the longest time from mouth to ear of a timely word.
const timelyWordDelay = time.Second

// listWordDelays returns the delay in milliseconds of each word of speaker, or infinity if it was not heard.
// Words before the first frame are no part of the call.
func (w window) listWordDelays(speaker wire.Role) (delays []Value) {
	heard := map[time.Duration]history.Word{}
	for _, word := range w.HeardWords {
		if word.GetSpeaker() == speaker {
			heard[word.GetCaptureTime()] = word
		}
	}
	for _, word := range w.SpokenWords {
		spokenAt := word.GetCaptureTime()
		if word.GetSpeaker() != speaker || !w.Contains(spokenAt) || len(w.Enabled) == 0 || spokenAt < w.Enabled[0].Start {
			continue
		}
		delay := Value(math.Inf(1))
		if played, isHeard := heard[spokenAt]; isHeard {
			delay = Value(played.GetDelay().Milliseconds())
		}
		delays = append(delays, delay)
	}
	return delays
}

// sampleHeardRatio returns the share of words that were heard within maxDelay, in the worse direction.
func (w window) sampleHeardRatio(maxDelay time.Duration) []Value {
	var ratios []Value
	for _, speaker := range analysis.Roles {
		delays := w.listWordDelays(speaker)
		spokenCount := len(delays)
		delays = slices.DeleteFunc(delays, func(delay Value) bool { return delay > Value(maxDelay.Milliseconds()) })
		ratios = append(ratios, sampleRatio(float64(len(delays)), float64(spokenCount))...)
	}
	slices.Sort(ratios)
	return ratios[:min(len(ratios), 1)]
}

// sampleSpeechDelay returns the 95th percentile of the delay of heard words, in the worse direction.
func (w window) sampleSpeechDelay() []Value {
	var percentiles []Value
	for _, speaker := range analysis.Roles {
		delays := slices.DeleteFunc(w.listWordDelays(speaker), func(delay Value) bool { return math.IsInf(float64(delay), 1) })
		if len(delays) > 0 {
			percentiles = append(percentiles, newDistribution(delays).getPercentile(95))
		}
	}
	slices.Sort(percentiles)
	return percentiles[max(len(percentiles)-1, 0):]
}
