package metrics

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// Value is a sample or a statistic. Infinity is null in JSON.
type Value float64

// IsInfinite reports whether v is infinite.
func (v Value) IsInfinite() bool { return math.IsInf(float64(v), 0) }

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if v.IsInfinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(v))
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(text []byte) error {
	*v = Value(math.Inf(1)) // Decoding null leaves the value unchanged.
	return json.Unmarshal(text, (*float64)(v))
}

// String returns three decimals below 100, and none from there.
func (v Value) String() string {
	switch {
	case v.IsInfinite():
		return "inf"
	case v >= 100:
		return strconv.FormatFloat(float64(v), 'f', 0, 64)
	default:
		return strconv.FormatFloat(float64(v), 'f', 3, 64)
	}
}

// distribution is at least one sample, in ascending order.
type distribution []Value

// newDistribution sorts samples in place.
func newDistribution(samples []Value) distribution {
	slices.Sort(samples)
	return samples
}

// getPercentile returns the nearest-rank percentile.
func (d distribution) getPercentile(percentile float64) Value {
	// The tolerance keeps a product such as 99.9 x 1,000 / 100 from rounding up a rank.
	rank := int(math.Ceil(percentile*float64(len(d))/100 - 1e-9))
	return d[min(max(rank, 1), len(d))-1]
}

func (d distribution) getStatistic(definition scenario.Expectation) Value {
	switch definition.Stat {
	case "min":
		return d[0]
	case "max":
		return d[len(d)-1]
	case "mean":
		var sum Value
		for _, sample := range d {
			sum += sample
		}
		return sum / Value(len(d))
	default:
		return d.getPercentile(definition.Percentile)
	}
}
