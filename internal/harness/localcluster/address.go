package localcluster

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/harness/portblock"
)

// portOffset selects a port in a node's block. The node's supervisor holds offset 0, the lock, across restarts.
type portOffset uint16

const (
	// clientPort serves WebSockets at a signaling node and TURN at a relay.
	clientPort portOffset = iota + 1
	meshPort
	relayControlPort
	adminPort
	sfuControlPort
)

// Endpoint holds the addresses of one node. They do not change when it restarts.
type Endpoint struct {
	// Base is the first address of the node's block of ports.
	Base netip.AddrPort
	// MinRelayedPort and MaxRelayedPort bound a relay's allocations or the sockets of an SFU's legs, inclusively.
	MinRelayedPort, MaxRelayedPort uint16
	// Region is 0 in a cluster without regions.
	Region int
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
		(port-e.Base.Port() < portblock.Nodes.BlockSize || e.MinRelayedPort <= port && port <= e.MaxRelayedPort)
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
func lockPortBlock(base netip.AddrPort) (net.Listener, error) {
	if base.Port() != 0 {
		// Except on Linux, a child process that is being started holds copies of closed listeners until its exec.
		for deadline := time.Now().Add(time.Second); ; time.Sleep(10 * time.Millisecond) {
			if listener, err := net.Listen("tcp", base.String()); err == nil || time.Now().After(deadline) {
				return listener, err
			}
		}
	}
	listeners, err := portblock.Nodes.Lock(base.Addr())
	if err != nil {
		return nil, err
	}
	portblock.ReleasePorts(listeners[1:]...)
	return listeners[0], nil
}

// listenTCP opens a listener for each offset, or none.
func (e Endpoint) listenTCP(offsets ...portOffset) ([]net.Listener, error) {
	var addresses []netip.AddrPort
	for _, offset := range offsets {
		addresses = append(addresses, e.getAddress(offset))
	}
	return portblock.ListenAll(addresses...)
}

// assignRelayedPorts divides the relayed ports of each IP address among the relays that share it.
func assignRelayedPorts(relays []Endpoint) {
	byAddress := map[netip.Addr][]*Endpoint{}
	for index, relay := range relays {
		byAddress[relay.Base.Addr()] = append(byAddress[relay.Base.Addr()], &relays[index])
	}
	for _, sharing := range byAddress {
		portCount := portblock.RelayedPortCount / len(sharing)
		for index, relay := range sharing {
			relay.MinRelayedPort = uint16(portblock.FirstRelayedPort + index*portCount)
			relay.MaxRelayedPort = relay.MinRelayedPort + uint16(portCount-1)
		}
	}
}
