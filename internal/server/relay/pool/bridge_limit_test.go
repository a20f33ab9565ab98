package pool

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
)

func TestBridgesLeaveConnectionsForRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var servedCount atomic.Int32
		p := &Pool{config: Config{ServeBridge: func(ctx context.Context, _ *control.Conn, _ []byte) {
			servedCount.Add(1)
			<-ctx.Done()
		}}}
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			for range maxConnections {
				go p.serveBridge(ctx, nil, nil)
			}
			synctest.Wait()
			cancel()
			synctest.Wait()
			require.EqualValues(t, maxBridgeCount, servedCount.Swap(0))
		}
	})
}
