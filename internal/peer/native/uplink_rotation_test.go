package native

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/network"
)

func buildUplinks(count int) []network.Uplink {
	var uplinks []network.Uplink
	for index := range count {
		address := netip.AddrFrom4([4]byte{192, 0, 2, byte(index + 1)})
		uplinks = append(uplinks, network.Uplink{Name: fmt.Sprint("eth", index), Addresses: []netip.Addr{address}})
	}
	return uplinks
}

func TestEveryNodeIsDialedOnEveryUplink(t *testing.T) {
	for nodeCount := 1; nodeCount <= 4; nodeCount++ {
		for uplinkCount := 1; uplinkCount <= 4; uplinkCount++ {
			var rotation uplinkRotation
			pairs := map[[2]string]bool{}
			for dialIndex := range nodeCount * uplinkCount {
				nodeURL := fmt.Sprint("ws://", dialIndex%nodeCount)
				name, _ := selectUplink(buildUplinks(uplinkCount), "", rotation.takeTurn(nodeURL, dialIndex))
				pairs[[2]string{nodeURL, name}] = true
			}
			require.Len(t, pairs, nodeCount*uplinkCount)
		}
	}
}

func TestDialsStartWithThePreferredUplinkAndIncludeTheSystemRoute(t *testing.T) {
	var selected []string
	for turn := range 4 {
		name, local := selectUplink(buildUplinks(2), "eth1", turn)
		selected = append(selected, name+" "+local.String())
	}
	require.Equal(t, []string{"eth1 192.0.2.2", "eth0 invalid IP", "eth1 192.0.2.2", "eth0 192.0.2.1"}, selected)
}
