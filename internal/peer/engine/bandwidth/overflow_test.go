package bandwidth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyLossThatRisesWithQueueingIsAnOverflow(t *testing.T) {
	var detector overflowDetector
	randomLoss := lossCounter{packetCount: 100, lostCount: 5}
	require.Equal(t, 1.0, detector.addReport(randomLoss, 0))
	require.Greater(t, detector.addReport(randomLoss, fullRelayDelay), 1.0)
	require.Less(t, detector.addReport(lossCounter{packetCount: 100, lostCount: 10}, fullRelayDelay), 1.0)
}
