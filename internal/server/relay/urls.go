package relay

import (
	"fmt"
	"net"
	"net/netip"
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
func (s *Server) ListSTUNURLs() []string {
	var urls []string
	for _, address := range s.ListUDPAddresses() {
		urls = append(urls, "stun:"+address.String())
	}
	return urls
}

// ListTURNURLs returns the relay's TURN URLs (RFC 7065): UDP, then TCP, then TLS.
func (s *Server) ListTURNURLs() []string {
	var urls []string
	for _, address := range s.ListUDPAddresses() {
		urls = append(urls, fmt.Sprintf("turn:%s?transport=udp", address))
	}
	for _, address := range s.listStreamAddresses(s.config.TCPListener, "") {
		urls = append(urls, fmt.Sprintf("turn:%s?transport=tcp", address))
	}
	for _, address := range s.listStreamAddresses(s.config.TLSListener, s.config.TLSHostname) {
		urls = append(urls, fmt.Sprintf("turns:%s?transport=tcp", address))
	}
	return urls
}

// listStreamAddresses joins the port of listener with hostname or, if that is
// empty, with each advertised address of a family that listener accepts.
func (s *Server) listStreamAddresses(listener net.Listener, hostname string) []string {
	if listener == nil {
		return nil
	}
	bound, err := netip.ParseAddrPort(listener.Addr().String())
	if err != nil {
		return nil
	}
	if hostname != "" {
		return []string{net.JoinHostPort(hostname, fmt.Sprint(bound.Port()))}
	}
	var addresses []string
	for _, address := range s.ListUDPAddresses() {
		if bound.Addr() == netip.IPv6Unspecified() || bound.Addr().Is4() == address.Addr().Is4() {
			addresses = append(addresses, netip.AddrPortFrom(address.Addr(), bound.Port()).String())
		}
	}
	return addresses
}
