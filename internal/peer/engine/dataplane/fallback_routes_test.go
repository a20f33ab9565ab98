package dataplane_test

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/netem/tcpmodel"
	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/timerqueue"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// streamSetupRoundCount round trips connect a stream, allocate on it and check its routes.
	streamSetupRoundCount = 5
	// streamFramingSize is the part of headerSize that a stream carries too.
	streamFramingSize = headerSize - 28
)

// tcpEnd is one end of a modelled TCP connection across the field peer's uplink.
type tcpEnd struct {
	simulation *simulation
	endpoint   *tcpmodel.Endpoint
	link       *linkmodel.Link
	other      *tcpEnd
	timer      timerqueue.Timer
	// pending lists the written datagrams that the other end has not read.
	pending               []streamDatagram
	writtenSize, readSize int
}

type streamDatagram struct {
	endOffset int
	deliver   func()
}

// connectTCP returns the ends of a new connection across shared, by the role of the peer that writes to each.
func (s *simulation) connectTCP(shared *uplink) map[wire.Role]*tcpEnd {
	client, server := &tcpEnd{simulation: s, link: shared.up}, &tcpEnd{simulation: s, link: shared.down}
	client.other, server.other = server, client
	client.endpoint, server.endpoint = tcpmodel.NewPair(client, server, client.GetMTU())
	for _, end := range []*tcpEnd{client, server} {
		end.timer.Fire = func(now time.Duration) {
			end.endpoint.HandleTimeout(now)
			end.armTimer()
		}
		end.endpoint.Open(s.Now())
		end.armTimer()
	}
	return map[wire.Role]*tcpEnd{wire.Role_FIELD: client, wire.Role_EXPERT: server}
}

func (*tcpEnd) GetMTU() int { return 1500 }

func (e *tcpEnd) armTimer() { e.simulation.SetTimer(&e.timer, e.endpoint.GetDeadline()) }

func (e *tcpEnd) SendSegment(_ time.Duration, segment *tcpmodel.Segment) {
	e.link.SendPacket(segment.GetSize(), func() {
		e.other.endpoint.HandleSegment(e.simulation.Now(), segment)
		e.other.armTimer()
		size, _ := e.other.endpoint.Read(make([]byte, e.writtenSize-e.readSize))
		for e.readSize += size; len(e.pending) > 0 && e.pending[0].endOffset <= e.readSize; {
			deliver := e.pending[0].deliver
			e.pending = e.pending[1:]
			deliver()
		}
	})
}

// writeDatagram takes a size that includes headerSize.
func (e *tcpEnd) writeDatagram(size int, deliver func()) {
	size, err := e.endpoint.Write(e.simulation.Now(), make([]byte, size-headerSize+streamFramingSize))
	e.simulation.requireNoError(err)
	e.writtenSize += size
	e.pending = append(e.pending, streamDatagram{e.writtenSize, deliver})
	e.armTimer()
}

// fallbackModel adds the routes that the transport opens over TCP and TLS on the relay paths of a session with one uplink.
// Each pair of the two peers' protocols is a route. Only the streams of streamRole are modelled; the other link is ample.
type fallbackModel struct {
	session *session
	// streamUplink carries the streams. It differs from that of the session if only UDP is shaped.
	streamUplink *uplink
	streamRole   wire.Role
	isRequested  map[wire.Role]bool
	protocols    map[wire.Role][]transport.Protocol
	// connections holds the streams of streamRole, and routeEnds that of each open fallback route, which is nil for UDP.
	connections map[streamKey]map[wire.Role]*tcpEnd
	routeEnds   map[dataplane.RouteKey]map[wire.Role]*tcpEnd
}

type streamKey struct {
	path     uint32
	protocol transport.Protocol
}

var fallbackProtocols = []transport.Protocol{transport.UDP, transport.TCP, transport.TLS}

func newFallbackModel(session *session) *fallbackModel {
	return &fallbackModel{
		session: session, streamUplink: session.uplinks[0], streamRole: wire.Role_FIELD, isRequested: map[wire.Role]bool{},
		protocols:   map[wire.Role][]transport.Protocol{wire.Role_FIELD: fallbackProtocols[:1], wire.Role_EXPERT: fallbackProtocols[:1]},
		connections: map[streamKey]map[wire.Role]*tcpEnd{},
		routeEnds:   map[dataplane.RouteKey]map[wire.Role]*tcpEnd{},
	}
}

// requestStreams opens the streams of role, which then stay open.
func (m *fallbackModel) requestStreams(role wire.Role) {
	if m.isRequested[role] {
		return
	}
	m.isRequested[role] = true
	s := m.session
	for _, path := range s.paths {
		for _, protocol := range fallbackProtocols[1:] {
			if role == m.streamRole && path.Kind == wire.PathKind_RELAY {
				m.connections[streamKey{path.Id, protocol}] = s.connectTCP(m.streamUplink)
			}
		}
	}
	s.Schedule(streamSetupRoundCount*2*s.baseDelay, func() {
		m.protocols[role] = fallbackProtocols
		for _, path := range s.paths {
			for _, fieldProtocol := range m.protocols[wire.Role_FIELD] {
				for _, expertProtocol := range m.protocols[wire.Role_EXPERT] {
					m.openRoute(path, fieldProtocol, expertProtocol)
				}
			}
		}
	})
}

func (m *fallbackModel) openRoute(path *wire.Path, fieldProtocol, expertProtocol transport.Protocol) {
	s := m.session
	index := slices.Index(fallbackProtocols, fieldProtocol)*len(fallbackProtocols) + slices.Index(fallbackProtocols, expertProtocol)
	key := dataplane.RouteKey{Path: wire.PathID(path.Id), Route: transport.RouteID(index + 1)}
	if _, isOpen := m.routeEnds[key]; isOpen || index == 0 || path.Kind != wire.PathKind_RELAY {
		return
	}
	protocols := map[wire.Role]transport.Protocol{wire.Role_FIELD: fieldProtocol, wire.Role_EXPERT: expertProtocol}
	m.routeEnds[key] = m.connections[streamKey{path.Id, protocols[m.streamRole]}]
	for _, peer := range s.listPeers() {
		route, protocol := peer.describeRoute(0), protocols[peer.role]
		if route.ID, route.Protocol = key.Route, protocol; protocol != transport.UDP {
			route.Overhead = streamFramingSize + tcpmodel.HeaderSize
		}
		peer.plane.HandleRouteOpen(peer.getTime(), key.Path, route)
		peer.pollPlane()
	}
}
