package bridge

import (
	"cmp"
	"net/netip"
)

// protectedConnectionCount is how many established connections one network keeps on a full bridge.
const protectedConnectionCount = maxConnectionCount / 8

// getNetwork returns the addresses that one client can use: an IPv4 address or an IPv6 /64.
func getNetwork(source netip.AddrPort) netip.Prefix {
	address := source.Addr().Unmap()
	network, _ := address.Prefix(min(address.BitLen(), 64)) // The length is valid for address.
	return network
}

// evictConnectionLocked ends one connection in favour of a new one from requester, and reports whether it has. The network
// with the most connections loses its oldest, an unfinished handshake first, so a flood displaces only its own.
func (s *Server) evictConnectionLocked(requester netip.Prefix) bool {
	counts := map[netip.Prefix]int{}
	for _, c := range s.byUsername {
		counts[c.network]++
	}
	var victim *connection
	for _, isEstablished := range []bool{false, true} {
		minCount := counts[requester]
		if isEstablished {
			minCount = max(minCount+1, protectedConnectionCount) + 1
		}
		if victim != nil {
			minCount = max(minCount, counts[victim.network]+1)
		}
		for _, c := range s.byUsername {
			if c.isEstablished.Load() != isEstablished || counts[c.network] < minCount {
				continue
			}
			if victim == nil || cmp.Or(cmp.Compare(counts[c.network], counts[victim.network]), cmp.Compare(victim.sequence, c.sequence)) > 0 {
				victim = c
			}
		}
	}
	if victim != nil {
		s.removeConnectionLocked(victim)
	}
	return victim != nil
}
