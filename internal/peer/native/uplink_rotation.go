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

// socketOrigin is the uplink of a socket as of its dial. local is zero if the system's routes chose it.
type socketOrigin struct {
	uplink network.Uplink
	local  netip.Addr
}

// isRoutable is false once the uplink has lost an address, or once the system
// would send the packets of an unbound socket through another uplink.
func (o socketOrigin) isRoutable(uplinks []network.Uplink) bool {
	index := slices.IndexFunc(uplinks, func(uplink network.Uplink) bool {
		isGone := func(address netip.Addr) bool { return !slices.Contains(uplink.Addresses, address) }
		return uplink.IsSameDevice(o.uplink) && !slices.ContainsFunc(o.uplink.Addresses, isGone)
	})
	return o.uplink.Name == "" || index == 0 || index > 0 && o.local.IsValid()
}

// selectUplink takes uplinks in turn, starting with preferred. The first uplink usually has the
// zero local, with which the system's routes also reach a node on a LAN, a VPN or loopback.
func selectUplink(uplinks []network.Uplink, preferred string, turn int) socketOrigin {
	if len(uplinks) == 0 {
		return socketOrigin{}
	}
	start := max(slices.IndexFunc(uplinks, func(uplink network.Uplink) bool { return uplink.Name == preferred }), 0)
	index := (start + turn) % len(uplinks)
	uplink := uplinks[index]
	isEvenRound := turn/len(uplinks)%2 == 0
	if len(uplinks) == 1 || len(uplink.Addresses) == 0 || index == 0 && isEvenRound {
		return socketOrigin{uplink: uplink}
	}
	return socketOrigin{uplink: uplink, local: uplink.Addresses[0]}
}
