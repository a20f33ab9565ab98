package acceptance

import (
	"context"
	"testing"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

func TestRelayedCallsJoinAndRejoinWhileEveryRelayShutsDown(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		cluster := startCluster(t, localcluster.Settings{})
		options.cluster, options.prepareInstance = cluster, blockDirectRoute
		resident := connectCall(t, options)
		resident.waitForHealthyPath(client.PathRelay)
		for _, relay := range cluster.Relays {
			// The resident call holds the drain, which continues after this timeout.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_ = relay.Drain(ctx)
			cancel()
		}
		waitUntil(t, "the relay paths are retired", func() bool {
			return resident.inspectSession().State.Grant.CountUsablePaths(wire.PathKind_RELAY) == 0
		})

		joining := connectCall(t, options)
		resident.field.restart()
		for _, c := range []*call{joining, resident} {
			c.waitForHealthyPath(client.PathRelay)
			c.waitForFrames(30)
		}
	})
}
