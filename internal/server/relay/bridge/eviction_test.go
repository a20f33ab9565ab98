package bridge

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneNetworkCannotTakeAllConnections(t *testing.T) {
	for _, isEstablished := range []bool{false, true} {
		f := newFixture(t)
		sendFlood := func(firstPort int) {
			for port := firstPort; port < firstPort+maxConnectionCount; port++ {
				f.sendCheck(port, fmt.Sprint("bridge:", port), f.password)
			}
		}
		sendFlood(0)
		for _, c := range f.byUsername {
			c.isEstablished.Store(isEstablished)
		}
		other := netip.MustParseAddrPort("192.0.2.2:1")
		require.True(t, f.registerAddress("bridge:other", other))
		sendFlood(maxConnectionCount)
		require.True(t, f.HandleRecord(other, handshakeRecord))
	}
}
