package dataplane_test

import (
	"testing"

	"github.com/galewright/galewright/internal/harness/linkmodel"
)

func buildCalls(callCount, fileCount int, link properties) corpusCase {
	return corpusCase{
		links: []properties{link}, callCount: callCount, fileCount: fileCount,
		minBitrate: minVideoBitrate, maxBitrate: maxVideoBitrate,
	}
}

// TestDifficultLinksCarryTheirCalls holds the links on which an earlier controller has failed.
func TestDifficultLinksCarryTheirCalls(t *testing.T) {
	policed := buildLink(20*mbps, 60*ms, 0)
	policed.Policer = linkmodel.Policer{Rate: 600 * kbps, BurstBytes: 75_000}
	fastCall := buildCalls(1, 0, properties{Rate: 5800 * kbps, QueueBytes: 15_200, Delay: 290 * ms})
	fastCall.maxBitrate = 4 * mbps
	narrowCall := buildCalls(1, 0, properties{Rate: 64 * kbps, QueueBytes: 4000, Delay: 30 * ms})
	narrowCall.hasSpeech = true
	thumbnailCall := buildCalls(1, 0, properties{Rate: 100 * kbps, QueueBytes: 50_000, Delay: 30 * ms})
	thumbnailCall.hasSpeech = true
	for name, test := range map[string]struct {
		site            corpusCase
		atLeast, atMost metrics
	}{
		"a policer": {buildCalls(1, 0, policed), metrics{"%fresh": 95, "%use": 70}, metrics{"%dropped": 10, "gap-s": 1}},
		"four uploads in a short satellite queue": {
			buildCalls(4, 4, properties{Rate: 2 * mbps, QueueBytes: 12_500, Delay: 260 * ms, Jitter: 58 * ms, Reorder: 0.02}),
			metrics{"%fresh": 80}, metrics{"stall-s": 0},
		},
		"large frames in a short satellite queue": {fastCall, metrics{"%use": 80}, metrics{"stall-s": 0}},
		"speech at 64 kbit/s":                     {narrowCall, metrics{"%speech": 95}, metrics{"%dropped": 2}},
		"a thumbnail at 100 kbit/s":               {thumbnailCall, metrics{"%speech": 95, "%fresh": 50}, metrics{"gap-s": 1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireBounds(t, test.site.measure, test.atLeast, test.atMost)
		})
	}
}
