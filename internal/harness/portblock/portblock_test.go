package portblock

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockCoversClosedPorts(t *testing.T) {
	listeners, err := Singles.Lock(netip.MustParseAddr("127.0.0.1"))
	require.NoError(t, err)
	defer CloseAll(listeners)
	CloseAll(listeners[1:])

	lock := netip.MustParseAddrPort(listeners[0].Addr().String())
	_, err = Range{FirstPort: lock.Port(), BlockSize: Singles.BlockSize, BlockCount: 1}.Lock(lock.Addr())
	require.ErrorContains(t, err, "no free block")
}

func TestRangesAreDisjointAndNotEphemeral(t *testing.T) {
	const firstEphemeralPort = 32768 // On Linux; other systems start higher.
	getEndPort := func(r Range) int { return int(r.FirstPort) + int(r.BlockSize)*int(r.BlockCount) }
	require.LessOrEqual(t, getEndPort(Nodes), FirstRelayedPort)
	require.LessOrEqual(t, getEndPort(Singles), firstEphemeralPort)
}
