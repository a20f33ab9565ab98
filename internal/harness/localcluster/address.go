package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// All ports are below the ephemeral range of every operating system, so no
// client socket can take a port while its node is down.
const (
	firstBlockPort = 10000
	portBlockSize  = 8
	portBlockCount = 750

	firstRelayedPort = 16384
	relayedPortCount = 12000
)

// portOffset selects a port in a node's block.
type portOffset uint16

const (
	// lockPort is held by the node's supervisor, which reserves the block across restarts.
	lockPort portOffset = iota
	// clientPort serves WebSockets at a signaling node and TURN at a relay.
	clientPort
	meshPort
	relayControlPort
	adminPort
)

// Endpoint holds the addresses of one node. They do not change when it restarts.
type Endpoint struct {
	// Base is the first address of the node's block of ports.
	Base netip.AddrPort
	// MinRelayedPort and MaxRelayedPort bound a relay's allocations, inclusively.
	MinRelayedPort, MaxRelayedPort uint16
}

func (e Endpoint) getAddress(offset portOffset) netip.AddrPort {
	return netip.AddrPortFrom(e.Base.Addr(), e.Base.Port()+uint16(offset))
}

// GetNetwork returns the prefix that holds only the node's IP address.
func (e Endpoint) GetNetwork() netip.Prefix {
	return netip.PrefixFrom(e.Base.Addr(), e.Base.Addr().BitLen())
}

// Contains reports whether address belongs to the node.
func (e Endpoint) Contains(address netip.AddrPort) bool {
	port := address.Port()
	return address.Addr() == e.Base.Addr() &&
		(port-e.Base.Port() < portBlockSize || e.MinRelayedPort <= port && port <= e.MaxRelayedPort)
}

// HasLoopbackNetwork reports whether all of 127.0.0.0/8 is local. On macOS only 127.0.0.1 is.
func HasLoopbackNetwork() bool {
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	return err == nil && listener.Close() == nil
}

// listLoopbackAddresses returns count addresses in 127.0.0.0/16, distinct if the system allows it.
func listLoopbackAddresses(count int) []netip.Addr {
	distinct := HasLoopbackNetwork()
	address := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if distinct {
		address = netip.AddrFrom4([4]byte{127, 0, 1 + rand.N[byte](250), 1})
	}
	addresses := make([]netip.Addr, count)
	for index := range addresses {
		addresses[index] = address
		if distinct {
			address = address.Next()
		}
	}
	return addresses
}

// lockPortBlock listens on base or, if its port is 0, on the first port of a free block.
func lockPortBlock(base netip.AddrPort) (lock net.Listener, err error) {
	if base.Port() != 0 {
		return net.Listen("tcp", base.String())
	}
	for _, block := range rand.Perm(portBlockCount) {
		candidate := Endpoint{Base: netip.AddrPortFrom(base.Addr(), uint16(firstBlockPort+block*portBlockSize))}
		var listeners []net.Listener
		if listeners, err = candidate.listenTCP(
			lockPort,
			clientPort,
			meshPort,
			relayControlPort,
			adminPort,
		); err == nil {
			closeListeners(listeners[1:])
			return listeners[0], nil
		}
	}
	return nil, fmt.Errorf("no free block of ports on %s: %w", base.Addr(), err)
}

// listenTCP opens a listener for each offset, or none.
func (e Endpoint) listenTCP(offsets ...portOffset) ([]net.Listener, error) {
	var listeners []net.Listener
	for _, offset := range offsets {
		listener, err := net.Listen("tcp", e.getAddress(offset).String())
		if err != nil {
			closeListeners(listeners)
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

func closeListeners(listeners []net.Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}

// assignRelayedPorts divides the relayed ports of each IP address among the relays that share it.
func assignRelayedPorts(relays []Endpoint) {
	byAddress := map[netip.Addr][]*Endpoint{}
	for index, relay := range relays {
		byAddress[relay.Base.Addr()] = append(byAddress[relay.Base.Addr()], &relays[index])
	}
	for _, sharing := range byAddress {
		portCount := relayedPortCount / len(sharing)
		for index, relay := range sharing {
			relay.MinRelayedPort = uint16(firstRelayedPort + index*portCount)
			relay.MaxRelayedPort = relay.MinRelayedPort + uint16(portCount-1)
		}
	}
}
