package client

import (
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
)

// Transport opens the paths of one peer. Both peers must use the same kind.
type Transport interface {
	// OpenPath returns without waiting for the network. The expert offers and
	// allocates the relay; the field peer answers. Silence never ends a path.
	OpenPath(role Role, config *PathConfig, handler PathHandler) (Path, error)
}

// Path holds the keys of one granted path and its routes. Calls to its methods do
// not overlap and must not block. The path owns the byte slices that it is given.
type Path interface {
	// SetRemoteDescription passes the other peer's newest description. Earlier
	// ones may have been skipped.
	SetRemoteDescription(payload []byte)
	// SendDatagrams sends at once and unreliably. It ignores a closed route, and
	// does not retain the outer slice.
	SendDatagrams(route RouteID, datagrams []Datagram)
	// CheckRoute precedes each probe of a route that has stopped answering. The path verifies the
	// route's addresses. If the calls continue, it looks for other routes, at a rate that it limits itself.
	CheckRoute(route RouteID)
	// Close releases sockets and relay allocations, possibly after it returns.
	Close()
}

// RouteID identifies a route at one end of one path. It is not 0 and is never reused.
type RouteID uint32

// Protocol is what a route uses on this peer's uplink.
type Protocol string

// Route protocols.
const (
	ProtocolUDP = Protocol(transport.UDP)
	ProtocolTCP = Protocol(transport.TCP)
	ProtocolTLS = Protocol(transport.TLS)
)

// Route leads from one uplink to one remote address.
type Route struct {
	ID RouteID
	// Uplink names the local network interface. Routes with equal names share its capacity.
	Uplink string
	// Cost applies unless the application sets another for Uplink.
	Cost     UplinkCost
	Protocol Protocol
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

// PathDescription is the complete state of one end of a path.
type PathDescription struct {
	Payload []byte
	// ICEUfrag and ICEPassword let a relay authenticate the other peer's new address.
	ICEUfrag, ICEPassword string
}

// PathHandler receives the events of one path and owns the byte slices in them.
//
// Its methods may be called from any goroutine, from inside a Path method and
// after Close. They may call Path methods before they return, so the caller must
// hold no lock that those methods take.
type PathHandler interface {
	// DescriptionChanged is called again whenever the candidates change.
	DescriptionChanged(description PathDescription)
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
	DatagramsReceived(route RouteID, datagrams []Datagram)
}

// PathConfig is what a Transport needs to open a Path.
type PathConfig struct {
	// ID is the same at both peers.
	ID   uint32
	Kind PathKind
	// ServerURLs are stun: URLs for a direct path, and the turn: and turns: URLs of one relay for a relay path.
	ServerURLs []string
	// Username and Password are the TURN credentials of a relay path.
	Username, Password string
}

// Datagram is one unreliable, unordered message on a route.
type Datagram struct{ Bytes []byte }
