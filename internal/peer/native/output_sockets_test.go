package native

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/network"
)

func TestRedialsRotateThroughInterfacesExceptLoopback(t *testing.T) {
	cellular, satellite, loopback := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("127.0.0.1")
	listSelections := func(interfaces ...netip.Addr) (selected []netip.Addr) {
		sockets := socketOutput{session: &Session{config: Config{Network: network.Host{Interfaces: interfaces}}}}
		for dialIndex := range 4 {
			selected = append(selected, sockets.selectInterface(dialIndex))
		}
		return selected
	}
	require.Equal(t, []netip.Addr{{}, {}, {}, {}}, listSelections(cellular, loopback))
	require.Equal(t, []netip.Addr{{}, satellite, {}, cellular}, listSelections(cellular, satellite, loopback))
}
