package simulation

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// minRetransmissionTimeout is added to one round trip, and the sum doubles with each loss, as in TCP.
	minRetransmissionTimeout = 200 * time.Millisecond
	segmentOverhead          = 60
	// maxSegmentSize fits the packets of 576 bytes that signaling uses.
	maxSegmentSize = 576 - segmentOverhead
)

// socket is a model of one WebSocket. Its server side implements gateway.Conn.
type socket struct {
	instance *instance
	id       channel.SocketID
	server   *server
	record   *history.Socket
	// address is the peer's address at the dial. The socket is silent once that changes.
	address  address
	up, down stream
	// process and accepted are nil until the node has accepted the socket.
	process  *nodeProcess
	accepted *gateway.Socket
}

// stream is one direction of a TCP connection: reliable and ordered, with exponential backoff.
type stream struct {
	socket   *socket
	transmit func(through *uplink, traffic trafficSet, size int, arrive func()) bool
	// unsent starts with the segment that waits for its retransmission.
	unsent, inFlight []*streamSegment
	lossCount        int
}

type streamSegment struct {
	size       int
	deliver    func()
	hasArrived bool
}

func (s *stream) sendSegment(size int, deliver func()) {
	if s.unsent = append(s.unsent, &streamSegment{size: size, deliver: deliver}); len(s.unsent) == 1 {
		s.transmitSegments()
	}
}

func (s *stream) transmitSegments() {
	sim, through := s.socket.instance.simulator, s.socket.address.uplink
	for ; len(s.unsent) > 0 && s.socket.address.isCurrent(); s.unsent = s.unsent[1:] {
		segment := s.unsent[0]
		arrive := func() { s.segmentArrived(segment) }
		if delay := s.socket.server.peerDelay; delay > 0 {
			arrive = func() { sim.Schedule(delay, func() { s.segmentArrived(segment) }) }
		}
		if sim.drawBool(s.socket.server.peerLoss) || !s.transmit(through, signalingTraffic, segment.size+segmentOverhead, arrive) {
			sim.Schedule((minRetransmissionTimeout+2*through.getDelay())<<s.lossCount, s.transmitSegments)
			s.lossCount++
			return
		}
		s.lossCount, s.inFlight = 0, append(s.inFlight, segment)
	}
}

func (s *stream) segmentArrived(segment *streamSegment) {
	for segment.hasArrived = true; len(s.inFlight) > 0 && s.inFlight[0].hasArrived; {
		first := s.inFlight[0]
		s.inFlight = s.inFlight[1:]
		first.deliver()
	}
}

// sendMessage calls deliver once all segments of a message of size bytes have arrived.
func (s *stream) sendMessage(size int, deliver func()) {
	for ; size > maxSegmentSize; size -= maxSegmentSize {
		s.sendSegment(maxSegmentSize, func() {})
	}
	s.sendSegment(size, deliver)
}

// DialSocket takes one round trip for TCP and one for the upgrade.
func (i *instance) DialSocket(id channel.SocketID, nodeURL, uplinkName string, dialIndex int) {
	c, uplinks := i.simulator.cluster, i.peer.uplinks
	preferred := max(0, slices.IndexFunc(uplinks, func(u *uplink) bool { return u.name == uplinkName }))
	s := &socket{
		instance: i, id: id, server: c.servers[slices.Index(c.listURLs(), nodeURL)],
		address: uplinks[(preferred+dialIndex)%len(uplinks)].getAddress(),
	}
	s.up, s.down = stream{socket: s, transmit: i.peer.transmitUp}, stream{socket: s, transmit: i.peer.transmitDown}
	i.sockets[id] = s
	i.loops.dials.countEvent(i)
	s.up.sendSegment(0, func() { s.down.sendSegment(0, func() { s.up.sendSegment(0, s.acceptSocket) }) })
}

func (s *socket) acceptSocket() {
	i := s.instance
	if i.sockets[s.id] == nil {
		return
	}
	if s.process = s.server.process; s.process == nil {
		// A stopped process refuses the connection, and a stopped machine is silent.
		if i.simulator.drawBool(0.5) {
			s.Close()
		}
		return
	}
	s.process.sockets = append(s.process.sockets, s)
	s.server.Execute(func() {
		s.sendToClient(0, func(now time.Duration) {
			i.logf("opened socket %d to %s", s.id, s.server.Address)
			s.record = i.record.OpenSocket()
			i.engine.HandleSocketOpen(now, s.id, s.address.uplink.name)
		})
		s.accepted = s.process.Gateway.OpenSocket(s)
	})
}

func (i *instance) CloseSocket(id channel.SocketID) {
	if s := i.sockets[id]; s != nil {
		delete(i.sockets, id)
		s.sendToServer(0, func() { s.accepted.HandleClose() })
	}
}

func (i *instance) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	if i.isUploadBlocked {
		return
	}
	s := i.sockets[id]
	encoded, err := message.MarshalVT()
	checkError(err)
	s.record.RecordSent(encoded)
	i.loops.messages.countEvent(i)
	for _, request := range message.Requests {
		i.peer.session.requestedAt = i.simulator.Now()
		i.loops.sentID = max(i.loops.sentID, request.Id)
		i.logf("sent %s", analysis.FormatRequest(request))
	}
	s.sendToServer(len(encoded), func() { s.accepted.HandleMessage(encoded) })
}

// sendToServer runs handle in the process that accepted the socket. A later process resets the socket.
func (s *socket) sendToServer(size int, handle func()) {
	s.up.sendMessage(size, func() {
		switch s.server.process {
		case nil:
		case s.process:
			s.server.Execute(handle)
		default:
			s.Close()
		}
	})
}

// sendToClient delivers event even after the engine has closed the socket, as a late callback.
func (s *socket) sendToClient(size int, event func(now time.Duration)) {
	s.down.sendMessage(size, func() { s.instance.handleEvent(event) })
}

func (s *socket) Send(payload []byte) {
	i := s.instance
	if i.isSignalingBlocked {
		return
	}
	s.sendToClient(len(payload), func(now time.Duration) {
		message := new(wire.ServerMessage)
		checkError(message.UnmarshalVT(payload))
		if i.sockets[s.id] != nil {
			s.record.RecordReceived(payload)
			i.observeMessage(message)
		}
		i.engine.HandleMessage(now, s.id, message)
	})
}

func (s *socket) Close() {
	s.sendToClient(0, func(now time.Duration) {
		delete(s.instance.sockets, s.id)
		s.instance.engine.HandleSocketClose(now, s.id, "")
	})
}

func (i *instance) observeMessage(message *wire.ServerMessage) {
	i.nodeHeardAt = i.simulator.Now()
	if update := message.Update; update != nil {
		i.logf("received the update from version %d to %d", update.BaseVersion, update.Version)
		i.receivedVersion = max(i.receivedVersion, update.Version)
	}
	if reply := message.Reply; reply != nil {
		i.logf("request %d is %v %s", reply.RequestId, reply.Result, reply.Message)
		i.simulator.result.Coverage["reply "+reply.Result.String()]++
		i.countRejection(reply, message.Update)
	}
	if refusal := message.Error; refusal != nil {
		i.logf("socket error %v: %s", refusal.Code, refusal.Message)
	}
}
