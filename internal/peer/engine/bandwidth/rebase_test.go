package bandwidth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateFirstReportLeavesNoQueueDelay(t *testing.T) {
	const oneWayDelay, interval = 300 * time.Millisecond, 20 * time.Millisecond
	allocator := NewAllocator(NewEstimator(0, 0, 2*oneWayDelay), 400_000, 400_000)
	// Video at its minimum bitrate ignores the estimate, so a drain lowers no delivery rate.
	for sentAt := interval; sentAt < 10*time.Second; sentAt += interval {
		sample := Sample{Departure: allocator.FrameSent(sentAt, 1000, false), ArrivedAt: sentAt + oneWayDelay}
		reportedAt := max(sample.ArrivedAt+oneWayDelay, 850*time.Millisecond)
		allocator.ReportReceived(reportedAt, Report{SentAt: sample.ArrivedAt, Samples: []Sample{sample}})
	}
	require.InDelta(t, 2*oneWayDelay, allocator.GetRoundTrip(), float64(flatDelayRange))
}
