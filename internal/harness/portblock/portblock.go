// Package portblock reserves ports against other tests and processes on the machine.
//
// A listener on the first port of a block locks the other ports, for TCP and UDP, also while nothing is bound to
// them. All ranges are below the ephemeral range of every operating system, so no client socket takes their ports.
package portblock

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// Range is a sequence of equal blocks of ports.
type Range struct{ FirstPort, BlockSize, BlockCount uint16 }

// The ranges and the relayed ports are disjoint.
var (
	// Nodes has a block for each node of a local cluster.
	Nodes = Range{FirstPort: 10000, BlockSize: 8, BlockCount: 750}
	// Singles has blocks of one usable port.
	Singles = Range{FirstPort: FirstRelayedPort + RelayedPortCount, BlockSize: 2, BlockCount: 2100}
)

// The relayed ports of a local cluster need no lock, because a relay skips those that are in use.
const (
	FirstRelayedPort = 16384
	RelayedPortCount = 12000
)

// Lock opens a TCP listener on every port of a random free block. The first listener is the lock.
func (r Range) Lock(host netip.Addr) (listeners []net.Listener, err error) {
	addresses := make([]netip.AddrPort, r.BlockSize)
	for _, block := range rand.Perm(int(r.BlockCount)) {
		for offset := range r.BlockSize {
			addresses[offset] = netip.AddrPortFrom(host, r.FirstPort+uint16(block)*r.BlockSize+offset)
		}
		if listeners, err = ListenAll(addresses...); err == nil {
			return listeners, nil
		}
	}
	return nil, fmt.Errorf("no free block of ports on %s: %w", host, err)
}

// ListenAll opens a TCP listener on each address in turn, or none.
func ListenAll(addresses ...netip.AddrPort) ([]net.Listener, error) {
	var listeners []net.Listener
	for _, address := range addresses {
		listener, err := net.Listen("tcp", address.String())
		if err != nil {
			CloseAll(listeners)
			return nil, err
		}
		listeners = append(listeners, listener)
	}
	return listeners, nil
}

// CloseAll closes each listener.
func CloseAll(listeners []net.Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}

// ReleasePorts closes TCP listeners on which nothing calls Accept. On Linux, their ports are free at once, even
// while a child process that another goroutine is starting holds copies of the descriptors until its exec.
func ReleasePorts(listeners ...net.Listener) {
	for _, listener := range listeners {
		shutDownSocket(listener.(*net.TCPListener))
	}
	CloseAll(listeners)
}
