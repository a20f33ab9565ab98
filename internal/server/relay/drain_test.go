package relay_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
)

func TestPathWithoutTrafficDoesNotHoldDrain(t *testing.T) {
	t.Parallel()
	clock := new(manualClock)
	r := relaytest.Start(t, clock.install)
	r.Reserve()
	waitForStats(t, r, "the path is reserved", func(stats relay.Stats) bool { return stats.PathCount == 1 })
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	clock.advance(14 * time.Second)
	require.Error(t, r.Server.Drain(expired))
	clock.advance(time.Second)
	require.NoError(t, r.Server.Drain(expired))
	testsupport.WaitUntil(t, "the relay reports no path", func() bool {
		status, _ := r.Pool.GetStatus(r.Config.ID)
		return status.Draining && status.ActivePathCount == 0
	})
}
