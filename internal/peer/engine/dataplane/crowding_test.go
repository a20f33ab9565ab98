package dataplane_test

import (
	"testing"

	"github.com/galewright/galewright/internal/harness/linkmodel"
)

// buildCrowdedSite returns calls with speech whose frames keep 80 kbit/s.
func buildCrowdedSite(callCount, fileCount int, link properties) corpusCase {
	site := buildCalls(callCount, fileCount, link)
	site.hasSpeech, site.keepsMinBitrate, site.minBitrate = true, true, 80*kbps
	return site
}

func TestCallsOfCrowdedSiteConvergeOnTheirShare(t *testing.T) {
	backup := buildCrowdedSite(8, 2, properties{Rate: 30 * mbps, QueueBytes: 500_000, Delay: 20 * ms, Jitter: 5 * ms})
	backup.links = append(backup.links, properties{Rate: 1500 * kbps, QueueBytes: 100_000, Delay: 290 * ms, Jitter: 20 * ms, Loss: 0.004})
	backup.hasBackup, backup.injectFault = true, injectBlock(linkmodel.AllClasses)
	for name, test := range map[string]struct {
		site            corpusCase
		atLeast, atMost metrics
	}{
		"short queue": {
			buildCrowdedSite(10, 3, properties{Rate: 2400 * kbps, QueueBytes: 30_000, Delay: 40 * ms, Loss: 0.002}),
			metrics{"%fresh": 98, "%use": 88}, metrics{"stall-s": 0, "%dropped": 2},
		},
		"policer": {
			buildCrowdedSite(16, 5, properties{
				Rate: 30 * mbps, QueueBytes: 400_000, Delay: 32 * ms, Jitter: 10 * ms, Loss: 0.003, LossBurst: 2,
				Policer: linkmodel.Policer{Rate: 8 * mbps, BurstBytes: 150_000},
			}),
			metrics{"%fresh": 99, "%use": 90}, metrics{"stall-s": 0, "%dropped": 4},
		},
		"satellite backup": {backup, metrics{"%fresh": 90}, metrics{"stall-s": 2, "gap-s": 1.5}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireBounds(t, test.site.measure, test.atLeast, test.atMost)
		})
	}
}
