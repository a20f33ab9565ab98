package relay

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
)

// ListUDPAddresses returns the advertised STUN and TURN address of each entry of
// [Config.Addresses].
func (s *Server) ListUDPAddresses() []netip.AddrPort {
	var addresses []netip.AddrPort
	for _, listener := range s.listeners {
		addresses = append(addresses, listener.advertised)
	}
	return addresses
}

// ListSTUNURLs returns the relay's STUN URLs (RFC 7064).
func (s *Server) ListSTUNURLs() []string { return s.formatUDPURLs("stun:%s") }

// ListTURNURLs returns the relay's TURN URLs (RFC 7065): UDP, then TCP, then TLS.
func (s *Server) ListTURNURLs() []string {
	return slices.Concat(s.formatUDPURLs("turn:%s?transport=udp"),
		s.formatStreamURLs("turn:%s?transport=tcp", s.config.TCPListener, ""),
		s.formatStreamURLs("turns:%s?transport=tcp", s.config.TLSListener, s.config.TLSHostname))
}

func (s *Server) formatUDPURLs(format string) (urls []string) {
	for index, address := range s.config.Addresses {
		urls = appendURLs(urls, format, s.config.listHosts(address), s.listeners[index].advertised.Port())
	}
	return urls
}

// formatStreamURLs joins the port of listener with hostname or, if that is
// empty, with the hosts of each address of a family that listener accepts.
func (s *Server) formatStreamURLs(format string, listener net.Listener, hostname string) (urls []string) {
	if listener == nil {
		return nil
	}
	bound, err := netip.ParseAddrPort(listener.Addr().String())
	if err != nil {
		return nil
	}
	if hostname != "" {
		return appendURLs(nil, format, []string{hostname}, bound.Port())
	}
	for _, address := range s.config.Addresses {
		if bound.Addr() == netip.IPv6Unspecified() || bound.Addr().Is4() == address.Advertised.Is4() {
			urls = appendURLs(urls, format, s.config.listHosts(address), bound.Port())
		}
	}
	return urls
}

// appendURLs omits a URL that urls has already, since both address families may have the same name.
func appendURLs(urls []string, format string, hosts []string, port uint16) []string {
	for _, host := range hosts {
		if url := fmt.Sprintf(format, net.JoinHostPort(host, fmt.Sprint(port))); !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	return urls
}
