// Package transport defines how a peer reaches the other peer. A transport opens
// the routes of a path, and moves an encrypted datagram on the route that the
// engine names. It selects no route, and neither paces nor repairs.
package transport

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// Transport opens the paths of one peer. Both peers must use the same kind.
type Transport interface {
	// OpenPath returns without waiting for the network. The expert offers and
	// allocates the relay; the field peer answers. Silence never ends a path.
	OpenPath(role wire.Role, config *wire.PathConfig, handler Handler) (Path, error)
}

// Path holds the keys of one granted path and its routes. Calls to its methods do
// not overlap and must not block. The path owns the byte slices that it is given.
type Path interface {
	// SetRemoteDescription passes the other peer's newest description. Earlier
	// ones may have been skipped.
	SetRemoteDescription(payload []byte)
	// SendDatagrams sends at once and unreliably. It ignores a closed route, and
	// does not retain the outer slice.
	SendDatagrams(route RouteID, datagrams []wire.Datagram)
	// CheckRoute precedes each probe of a route that has stopped answering. The path verifies the
	// route's addresses. If the calls continue, it looks for other routes, at a rate that it limits itself.
	CheckRoute(route RouteID)
	// Close releases sockets and relay allocations, possibly after it returns.
	Close()
}

// StreamOpener is optional for a Path.
type StreamOpener interface {
	// RequestStreams opens routes over TCP and TLS on uplink, although its UDP routes answer.
	// The path gives up after some seconds unless the call is repeated, and closes the routes that stay unused.
	RequestStreams(uplink string)
}

// RendezvousOpener is optional for a Transport. Without it, a call heals only while a signaling node runs.
type RendezvousOpener interface {
	// OpenRendezvous connects to the relay with the turn: and turns: URLs urls, and returns without waiting for the network.
	// receive owns its argument. It may be called from any goroutine and after Close, but not from inside a method of the link.
	OpenRendezvous(urls []string, receive func(packet []byte)) RendezvousLink
}

// RendezvousLink carries opaque packets to one relay. Its methods must not block.
type RendezvousLink interface {
	// SendPacket sends unreliably, and owns packet. Until the link is connected, it keeps the newest packet.
	SendPacket(packet []byte)
	Close()
}

// RouteID identifies a route at one end of one path. It is not 0 and is never reused.
type RouteID uint32

// Protocol is what a route uses on this peer's uplink.
type Protocol string

// Route protocols.
const (
	UDP Protocol = "udp"
	TCP Protocol = "tcp"
	TLS Protocol = "tls"
)

// Route leads from one uplink to one remote address.
type Route struct {
	ID RouteID
	// Uplink names the local network interface. Routes with equal names share its capacity.
	Uplink string
	// Cost applies unless the application sets another for Uplink.
	Cost     wire.UplinkCost
	Protocol Protocol
	// HasRemoteStream is true if the other peer is known to use TCP or TLS on its uplink.
	HasRemoteStream bool
	// Overhead is the number of bytes that the transport and IP add to each datagram.
	Overhead int
	// RoundTrip is that of a connectivity check; 0 if unknown.
	RoundTrip time.Duration
}

// RouteFailure explains why a route could not be opened.
type RouteFailure struct {
	Uplink   string
	Protocol Protocol
	// Remote is the server or candidate that was tried.
	Remote string
	Cause  string
}

// LocalDescription is the complete state of one end of a path.
type LocalDescription struct {
	Payload []byte
	// ICEUfrag and ICEPassword let a relay authenticate the other peer's new address.
	ICEUfrag, ICEPassword string
}

// Handler receives the events of one path and owns the byte slices in them.
//
// Its methods may be called from any goroutine, from inside a Path method and
// after Close. They may call Path methods before they return, so the caller must
// hold no lock that those methods take.
type Handler interface {
	// DescriptionChanged is called again whenever the candidates change.
	DescriptionChanged(description LocalDescription)
	// RouteOpened reports that the path has its keys and that route is authenticated.
	// It precedes the route's first datagram.
	RouteOpened(route Route)
	// RouteClosed reports that a route's socket, stream or address is gone. Silence closes no route.
	RouteClosed(route RouteID)
	// RouteFailed only informs the user. The path keeps trying.
	RouteFailed(failure RouteFailure)
	// PathFailed is final: the path can never have a route.
	PathFailed(err error)
	// DatagramsReceived does not retain the outer slice.
	DatagramsReceived(route RouteID, datagrams []wire.Datagram)
}
