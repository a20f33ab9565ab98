package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

const fullRetryAfter = 10 * time.Second

// refuseDials refuses every dial for at least duration, and returns the URLs dialed within it.
func (f *fixture) refuseDials(duration time.Duration, mayTryOtherNodes bool) (nodeURLs []string) {
	for end := f.now + duration; ; {
		nodeURL := f.advanceUntilDial()
		if f.now >= end {
			return nodeURLs
		}
		nodeURLs = append(nodeURLs, nodeURL)
		id := f.getLastDialID()
		f.HandleSocketOpen(f.now, id, "wifi")
		f.HandleMessage(f.now, id, &wire.ServerMessage{Error: &wire.SocketError{
			Code: wire.ErrorCode_NODE_OVERLOADED, RetryAfterMs: uint32(fullRetryAfter.Milliseconds()), MayTryOtherNodes: mayTryOtherNodes,
		}})
	}
}

func TestRetryAfterOfAFullNodeDoesNotDelayOtherNodes(t *testing.T) {
	nodeURLs := []string{"ws://a", "ws://b", "ws://c", "ws://d", "ws://e"}
	require.ElementsMatch(t, nodeURLs, newUnconnectedFixture(nodeURLs...).refuseDials(time.Second, true))
}

func TestPeerWaitsAfterEachNodeHasRefusedIt(t *testing.T) {
	for _, nodeURLs := range [][]string{{"ws://balancer"}, {"ws://a", "ws://b", "ws://c"}} {
		require.Len(t, newUnconnectedFixture(nodeURLs...).refuseDials(fullRetryAfter, true), 3)
		require.Len(t, newUnconnectedFixture(nodeURLs...).refuseDials(2*fullRetryAfter, true), 6)
	}
}

func TestRetryAfterOfAFullClusterDelaysAllNodes(t *testing.T) {
	require.Len(t, newUnconnectedFixture("ws://a", "ws://b", "ws://c").refuseDials(fullRetryAfter, false), 1)
}
