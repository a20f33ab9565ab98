package bandwidth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
)

func TestReportOnAnotherRouteRaisesAnAssumedRoundTrip(t *testing.T) {
	const sentAt, arrivedAt, reportDelay = time.Second, time.Hour, 310 * time.Millisecond
	estimator := bandwidth.NewEstimator(sentAt, 0, 20*time.Millisecond)
	estimator.HandleReport(sentAt+reportDelay, &bandwidth.Report{
		SentAt: arrivedAt, Samples: []bandwidth.Sample{{SentAt: sentAt, ArrivedAt: arrivedAt, Size: 100}},
	})
	require.Equal(t, reportDelay, estimator.GetRoundTrip())
}
