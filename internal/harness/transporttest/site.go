package transporttest

import (
	"net/netip"
	"sync/atomic"

	"github.com/galewright/galewright/internal/platform/network"
)

// packetFilter reports whether a firewall passes a UDP packet to or from remote.
type packetFilter func(packet []byte, remote netip.AddrPort, isOutgoing bool) bool

// site is the network of a peer, with a firewall and uplinks that a test can change.
type site struct {
	network.Network
	uplinks atomic.Pointer[[]network.Uplink]
	filter  atomic.Pointer[packetFilter]
}

func newSite(sockets network.Network, uplinks []network.Uplink) *site {
	s := &site{Network: sockets}
	s.setUplinks(uplinks)
	s.setFilter(func([]byte, netip.AddrPort, bool) bool { return true })
	return s
}

// newLoopbackSite returns the host's network, restricted to one loopback address.
func newLoopbackSite(address string) *site {
	addresses := []netip.Addr{netip.MustParseAddr(address)}
	return newSite(network.Host{Interfaces: addresses}, []network.Uplink{{
		Name: "loopback", Addresses: addresses,
		Prefixes: []netip.Prefix{netip.PrefixFrom(addresses[0], addresses[0].BitLen())},
	}})
}

// NewLoopback returns the host's network, restricted to IPv4 loopback.
func NewLoopback() network.Network { return newLoopbackSite("127.0.0.1") }

func (s *site) setUplinks(uplinks []network.Uplink) { s.uplinks.Store(&uplinks) }
func (s *site) setFilter(filter packetFilter)       { s.filter.Store(&filter) }

func (s *site) ListUplinks() ([]network.Uplink, error) { return *s.uplinks.Load(), nil }

func (s *site) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	socket, err := s.Network.ListenUDP(local, func(packet []byte, source netip.AddrPort) {
		if (*s.filter.Load())(packet, source, false) {
			receive(packet, source)
		}
	})
	return filteredSocket{socket, s}, err
}

type filteredSocket struct {
	network.Socket
	site *site
}

func (s filteredSocket) WriteTo(packet []byte, destination netip.AddrPort) error {
	if !(*s.site.filter.Load())(packet, destination, true) {
		return nil
	}
	return s.Socket.WriteTo(packet, destination)
}
