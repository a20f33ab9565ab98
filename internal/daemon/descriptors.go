package daemon

import (
	"crypto/tls"
	"net"

	"golang.org/x/net/netutil"
)

// maxReservedDescriptorCount covers the log's files and the mesh, relay and admin
// connections of a cluster with 48 nodes and 300 relays.
const maxReservedDescriptorCount = 1024

// openClientListener returns the peers' listener and the socket limit that fit the
// process's descriptor limit. One reserve is never given to peers, and a second
// one only for handshakes, so that a full node can still answer NODE_OVERLOADED.
// Further connections wait in the kernel's backlog.
func (p *process) openClientListener() (listener net.Listener, maxSocketCount int) {
	s, descriptorLimit := &p.initial.signaling, getDescriptorLimit()
	reservedCount := min(descriptorLimit/4, maxReservedDescriptorCount)
	maxSocketCount = min(s.node.MaxSocketCount, descriptorLimit-2*reservedCount)
	if maxSocketCount < s.node.MaxSocketCount {
		p.logger.Warn("the file descriptor limit lowers max-sockets", "descriptor_limit", descriptorLimit, "max_sockets", maxSocketCount)
	}
	if listener = p.openListener("listen", s.listen, nil); listener == nil {
		return nil, 0
	}
	listener = netutil.LimitListener(listener, descriptorLimit-reservedCount)
	if tlsConfig := p.buildPublicTLS(); tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, maxSocketCount
}
