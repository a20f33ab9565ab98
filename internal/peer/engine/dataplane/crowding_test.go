package dataplane_test

import (
	"testing"
	"time"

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

// The backup is idle between the failures, so its estimate restarts while its link still counts as crowded.
func TestCrowdedSiteStartsSlowlyOnItsBackupAfterASecondFailure(t *testing.T) {
	site := buildCrowdedSite(8, 0, properties{Rate: 30 * mbps, QueueBytes: 500_000, Delay: 20 * ms, Jitter: 5 * ms})
	site.links = append(site.links, properties{Rate: 1500 * kbps, QueueBytes: 100_000, Delay: 290 * ms, Jitter: 20 * ms})
	site.hasBackup = true
	requireBounds(t, func(s *simulation) metrics {
		uplinks := site.buildUplinks(s)
		sessions := site.startSessions(s, uplinks)
		uplinks[0].setBlocked(linkmodel.AllClasses)
		s.RunFor(20 * time.Second)
		uplinks[0].setBlocked(0)
		s.RunFor(6 * time.Second)
		return s.measureCalls(sessions, func() {
			uplinks[0].setBlocked(linkmodel.AllClasses)
			s.RunFor(5 * time.Second)
		})
	}, metrics{"%fresh": 68}, nil)
}

// Jitter hides the link's rate, so the calls rarely count as crowded.
func TestSlowestCallBehindAPolicerRegainsItsMinimumBitrate(t *testing.T) {
	site := buildCalls(4, 1, properties{
		Rate: 16 * mbps, QueueBytes: 525_000, Delay: 186 * ms, Jitter: 47 * ms, Loss: 0.002, LossBurst: 1.5,
		Policer: linkmodel.Policer{Rate: 1840 * kbps, BurstBytes: 47_000},
	})
	site.minBitrate, site.maxBitrate = 257*kbps, 1185*kbps
	for seed := range uint64(40) {
		checkBounds(t, site.measure(newSimulation(t, seed)), nil, metrics{"stall-s": 4})
	}
}

func TestCallsThatMistakeEachOtherForTCPRecoverFromTheirOverflow(t *testing.T) {
	site := buildCrowdedSite(12, 6, properties{Rate: 2840 * kbps, QueueBytes: 62_000, Delay: 19 * ms, Jitter: 10 * ms, Loss: 0.01})
	site.minBitrate, site.maxBitrate = 64*kbps, 3675*kbps
	for seed := range uint64(20) {
		checkBounds(t, site.measure(newSimulation(t, seed)), nil, metrics{"stall-s": 8})
	}
}
