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
				origin := selectUplink(buildUplinks(uplinkCount), "", rotation.takeTurn(nodeURL, dialIndex))
				pairs[[2]string{nodeURL, origin.uplink.Name}] = true
			}
			require.Len(t, pairs, nodeCount*uplinkCount)
		}
	}
}

func TestDialsStartWithThePreferredUplinkAndIncludeTheSystemRoute(t *testing.T) {
	var selected []string
	for turn := range 4 {
		origin := selectUplink(buildUplinks(2), "eth1", turn)
		selected = append(selected, origin.uplink.Name+" "+origin.local.String())
	}
	require.Equal(t, []string{"eth1 192.0.2.2", "eth0 invalid IP", "eth1 192.0.2.2", "eth0 192.0.2.1"}, selected)
}

func TestSocketIsUnroutableWithoutItsAddressOrItsDefaultRoute(t *testing.T) {
	uplinks := buildUplinks(2)
	unbound, bound := selectUplink(uplinks, "", 0), selectUplink(uplinks, "", 2)
	reordered := []network.Uplink{uplinks[1], uplinks[0]}
	require.True(t, unbound.isRoutable(uplinks[:1]))
	require.False(t, unbound.isRoutable(reordered))
	require.True(t, bound.isRoutable(reordered))
	require.False(t, bound.isRoutable([]network.Uplink{{Name: "eth0", Addresses: uplinks[1].Addresses}}))
}
