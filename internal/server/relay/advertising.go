package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/platform/network"
)

// privateNetworks are those in which a deployment without public addresses has its peers.
var privateNetworks = []netip.Prefix{
	netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"),
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("fc00::/7"),
}

// applyHostname keeps Hostname only if peers may resolve it to another address than Advertised, as they do when the relay's
// own resolver gives an internal answer. Relayed addresses then only name allocations, but browsers drop those on loopback.
func (a Address) applyHostname() Address {
	name, listen := strings.ToLower(strings.TrimSuffix(a.Hostname, ".")), a.Listen.Addr()
	isOneMachine := listen.IsLoopback() || name == "localhost" || strings.HasSuffix(name, ".localhost")
	switch {
	case name == "" || isOneMachine || isPublicUnicast(a.Advertised):
		a.Hostname = ""
	case a.Advertised.IsGlobalUnicast():
	case listen.IsGlobalUnicast():
		a.Advertised = listen
	default:
		for _, source := range network.ListDefaultSources() {
			if source.Is4() == listen.Is4() {
				a.Advertised = source
			}
		}
	}
	return a
}

func (c *Config) hasPrivatePeers() bool {
	return slices.ContainsFunc(c.TrustedNetworks, func(trusted netip.Prefix) bool {
		return slices.ContainsFunc(privateNetworks, trusted.Overlaps)
	})
}

// listHosts returns the hosts of the URLs of address. Private peers also get the IP address, since they may not know the name.
func (c *Config) listHosts(address Address) []string {
	switch {
	case address.Hostname == "":
		return []string{address.Advertised.String()}
	case c.hasPrivatePeers():
		return []string{address.Hostname, address.Advertised.String()}
	default:
		return []string{address.Hostname}
	}
}

// CheckReachability returns the cause if the configuration shows that peers can reach none of the advertised addresses.
func (s *Server) CheckReachability() error {
	var causes []error
	for _, address := range s.config.Addresses {
		cause := s.config.checkReachability(address)
		if cause == nil {
			return nil
		}
		causes = append(causes, cause)
	}
	return errors.Join(causes...)
}

func (c *Config) checkReachability(address Address) error {
	advertised, listen := address.Advertised, address.Listen.Addr()
	switch {
	case address.Hostname != "":
	case containsAddress(privateNetworks, advertised) && !c.hasPrivatePeers():
		return fmt.Errorf("the advertised address %s is private, but the relay accepts only public peers: "+
			"set advertise to its public address, or trusted-network to the peers' private network", advertised)
	case !advertised.IsGlobalUnicast() && (listen.IsGlobalUnicast() || c.hasPublicSignalingNode()):
		return fmt.Errorf("the advertised address %s is local to the relay's machine or link: "+
			"set advertise to the address at which peers reach the relay", advertised)
	}
	return nil
}

// hasPublicSignalingNode tells a deployment from containers on one machine, whose ports are mapped to its loopback.
func (c *Config) hasPublicSignalingNode() bool {
	return slices.ContainsFunc(c.SignalingAddresses, func(text string) bool {
		address, err := netip.ParseAddrPort(text)
		return err == nil && isPublicUnicast(address.Addr())
	})
}
