package native

import (
	"net/netip"
	"slices"

	"github.com/galewright/galewright/internal/platform/network"
)

// uplinkRotation numbers the dials of one search for a node, so that successive dials use successive
// uplinks and each node is tried on each uplink, even if there are as many nodes as uplinks.
type uplinkRotation struct{ nextTurnByURL map[string]int }

func (r *uplinkRotation) takeTurn(nodeURL string, dialIndex int) int {
	if dialIndex == 0 || r.nextTurnByURL == nil {
		r.nextTurnByURL = map[string]int{}
	}
	turn, found := r.nextTurnByURL[nodeURL]
	if !found {
		turn = dialIndex
	}
	r.nextTurnByURL[nodeURL] = turn + 1
	return turn
}

// selectUplink takes uplinks in turn, starting with preferred. The first uplink usually has the
// zero local, with which the system's routes also reach a node on a LAN, a VPN or loopback.
func selectUplink(uplinks []network.Uplink, preferred string, turn int) (name string, local netip.Addr) {
	if len(uplinks) == 0 {
		return "", netip.Addr{}
	}
	start := max(slices.IndexFunc(uplinks, func(uplink network.Uplink) bool { return uplink.Name == preferred }), 0)
	index := (start + turn) % len(uplinks)
	uplink := uplinks[index]
	isEvenRound := turn/len(uplinks)%2 == 0
	if len(uplinks) == 1 || len(uplink.Addresses) == 0 || index == 0 && isEvenRound {
		return uplink.Name, netip.Addr{}
	}
	return uplink.Name, uplink.Addresses[0]
}
