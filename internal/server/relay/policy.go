package relay

import (
	"net/netip"
	"slices"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

var (
	// globalIPv6 excludes mapped, NAT64, unique local and site-local addresses.
	globalIPv6 = netip.MustParsePrefix("2000::/3")
	// specialNetworks are not public, although netip classifies them as such.
	specialNetworks = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),
		netip.MustParsePrefix("100.64.0.0/10"), // shared address space
		netip.MustParsePrefix("192.0.0.0/24"),  // protocol assignments
		netip.MustParsePrefix("198.18.0.0/15"), // benchmarking
		netip.MustParsePrefix("240.0.0.0/4"),
	}
	// tunnelNetworks are Teredo and 6to4.
	tunnelNetworks = []netip.Prefix{netip.MustParsePrefix("2001::/32"), netip.MustParsePrefix("2002::/16")}
	// localNetworks reach the relay's own host or link, or many hosts at once.
	localNetworks = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"),
		netip.MustParsePrefix("127.0.0.0/8"),
		netip.MustParsePrefix("169.254.0.0/16"),
		netip.MustParsePrefix("224.0.0.0/3"),
		netip.MustParsePrefix("::/64"),
		netip.MustParsePrefix("fe80::/10"),
		netip.MustParsePrefix("ff00::/8"),
	}
)

// OverlapsLocalNetworks reports whether network includes loopback, link-local or
// multicast addresses, which a production relay must never trust.
func OverlapsLocalNetworks(network netip.Prefix) bool {
	return slices.ContainsFunc(localNetworks, network.Overlaps)
}

func containsAddress(networks []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(address) })
}

// isTunneled reports whether RFC 8656 section 21.4 forbids address as a client or peer.
func isTunneled(address netip.Addr) bool { return containsAddress(tunnelNetworks, address) }

// isPublicUnicast reports whether address can belong to one host on the Internet.
func isPublicUnicast(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !containsAddress(specialNetworks, address) &&
		(address.Is4() || globalIPv6.Contains(address) && !isTunneled(address))
}

func (s *Server) isTrusted(address netip.Addr) bool {
	return containsAddress(s.config.TrustedNetworks, address)
}

// isAllowedPeer reports whether a client may have a permission for address. The
// relay's own address is always allowed, for sessions with both peers on it.
func (s *Server) isAllowedPeer(address netip.Addr) bool {
	return isPublicUnicast(address) || s.isTrusted(address) || s.findOwnListener(address) != nil
}

// findOwnListener returns the listener that is bound to or advertises address, or nil.
func (s *Server) findOwnListener(address netip.Addr) *udpListener {
	listener := s.findListener(turnwire.GetFamily(address))
	if listener == nil || listener.advertised.Addr() != address && (listener.bound != address || address.IsUnspecified()) {
		return nil
	}
	return listener
}
