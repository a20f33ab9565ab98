package analysis

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/platform/clock"
)

// Flag turns the ordered changes of a boolean, initially false, into a set of instants.
type Flag struct {
	periods []Period
	value   bool
}

// Set gives the flag a value from instant on.
func (f *Flag) Set(instant time.Duration, value bool) {
	if value && !f.value {
		f.periods = append(f.periods, Period{Start: instant, End: clock.Never})
	} else if !value && f.value {
		f.periods[len(f.periods)-1].End = instant
	}
	f.value = value
}

// GetTimes returns when the flag is true.
func (f *Flag) GetTimes() Times { return interval.Merge(f.periods) }
