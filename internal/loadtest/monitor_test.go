package loadtest

import (
	"slices"
	"testing"
	"time"
)

func listInstants(milliseconds ...int64) (instants []time.Time) {
	for _, offset := range milliseconds {
		instants = append(instants, time.UnixMilli(offset))
	}
	return instants
}

func TestPeakWindowSlidesAcrossSamples(t *testing.T) {
	first, second := listInstants(0, 800, 900), listInstants(800, 900, 1100, 1100, 1800)
	if peak := countPeakPerSecond(slices.Concat(listNewTimes(first, second), first)); peak != 4 {
		t.Errorf("the peak is %d, expected the 4 grants from 800 ms to 1100 ms", peak)
	}
}
