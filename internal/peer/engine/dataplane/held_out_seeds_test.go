package dataplane_test

import (
	"testing"

	"github.com/galewright/galewright/internal/harness/knownissue"
)

// The controller was tuned on lower seeds. Each of these bounds holds on the five seeds of requireBounds. A known issue misses it
// on about one seed in twenty. See journal/fades-and-loss-runs.md.
func TestBoundsHoldOnHeldOutSeeds(t *testing.T) {
	const firstSeed, lastSeed = 1001, 1300
	for name, test := range map[string]struct {
		measure         measurement
		atLeast, atMost metrics
		isKnownIssue    bool
	}{
		"a file on a link that has faded": {measureRepeatedFades, nil, metrics{"stall-s": 0}, true},
		"parity on a satellite link":      {measureFault(1, injectLoss(0.05, 3), geoLink), nil, metrics{"overhead": 1.45}, true},
		"files of a full satellite site":  {measureSiteFiles(geoLink, 4, 2), metrics{"%fresh": 97}, nil, false},
		"four satellite uploads":          {fourSatelliteUploads.measure, metrics{"%fresh": 80}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if test.isKnownIssue {
				knownissue.ExpectFailure(t, "which misses the bound")
			}
			for seed := uint64(firstSeed); seed <= lastSeed && !t.Failed(); seed++ {
				t.Log("seed", seed)
				checkBounds(t, test.measure(newSimulation(t, seed)), test.atLeast, test.atMost)
			}
		})
	}
}
