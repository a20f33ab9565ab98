package dataplane_test

import (
	"testing"
	"time"
)

// TestRateControlHasNoGrossFailure guards against collapse, starvation and
// standing queues in virtual time. The targets themselves are in the benchmarks.
func TestRateControlHasNoGrossFailure(t *testing.T) {
	for name, test := range map[string]struct {
		measure         func(*simulation) metrics
		atLeast, atMost metrics
	}{
		"random loss is not congestion": {
			func(s *simulation) metrics { return measureBulk(s, buildLink(5*mbps, 100*time.Millisecond, 0.3)) },
			metrics{"%saved": 40}, metrics{"%overflow": 10},
		},
		"overflow without delay is congestion": {
			func(s *simulation) metrics {
				return measureBulk(s, linkConfig{capacity: 10 * mbps, queueSize: 12_500, delay: 30 * time.Millisecond})
			},
			metrics{"%saved": 60}, metrics{"%overflow": 10},
		},
		"a shared satellite uplink keeps video fresh and files moving": {
			func(s *simulation) metrics { return measureSite(s, geoLink, 4, 2) },
			metrics{"%fresh-min": 90, "saved-kbps": 50}, metrics{"file-gap-ms": 1000},
		},
		"late flows get a fair share and leave no standing queue": {
			func(s *simulation) metrics { return measureFairness(s, cellularLink) },
			metrics{"jain": 0.8}, metrics{"queue-p5-ms": 50},
		},
		"a new path does not inherit the old rate": {
			func(s *simulation) metrics { return measureMove(s, 60*time.Millisecond) },
			metrics{"mean/capacity": 0.7}, metrics{"peak/capacity": 1.5},
		},
		"video stays fresh after a site recovers": {
			func(s *simulation) metrics { return measureRecovery(s, geoLink, (*session).restartPath) },
			metrics{"%fresh-min": 50}, metrics{"fresh-seconds": 1.5},
		},
		"a file gets the rate that a still scene leaves": {
			func(s *simulation) metrics {
				session := s.startUpload(s.newRoute(cellularLink))
				session.startCamera().sceneBitrate = 100 * kbps
				return metrics{"%saved": session.measureSavedPercent(15*time.Second, cellularLink.capacity)}
			},
			metrics{"%saved": 60}, nil,
		},
		"a starved CPU does not collapse the rate": {measureStarvation, metrics{"%saved": 35}, nil},
		"small files are pipelined": {
			func(s *simulation) metrics { return measureSmallFiles(s, 200) },
			metrics{"%saved": 25}, nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := test.measure(newSimulation(t, 1))
			for unit, bound := range test.atLeast {
				if result[unit] < bound {
					t.Errorf("%s is %.2f, expected at least %v", unit, result[unit], bound)
				}
			}
			for unit, bound := range test.atMost {
				if value, isMeasured := result[unit]; !isMeasured || value > bound {
					t.Errorf("%s is %.2f, expected at most %v", unit, value, bound)
				}
			}
		})
	}
}
