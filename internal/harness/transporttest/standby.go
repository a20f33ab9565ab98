package transporttest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

// CheckStandbyConnection requires both ends of a relay path to get a working route on each of two connections.
// Its timeout starts after setupDelay.
func CheckStandbyConnection(t *testing.T, factory Factory, setupDelay time.Duration) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY})
	time.Sleep(setupDelay)
	for _, p := range []*peer{c.field, c.expert} {
		standby := p.waitForRoute(t, func(route transport.Route) bool { return route.HasRemoteStream })
		primary := p.waitForRoute(t, func(route transport.Route) bool { return !route.HasRemoteStream })
		require.NotEqual(t, primary.ID, standby.ID)
	}
}
