package relay

import (
	"crypto/rand"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/bridge"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/rendezvous"
	"github.com/galewright/galewright/internal/wire/ticket"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// ticketService connects the rendezvous to the relay's sockets and control connections. Server.mutex protects it.
type ticketService struct {
	pathOwner
	secret []byte
	table  *rendezvous.Table
	writer packetio.Writer
}

func newTicketService(s *Server) *ticketService {
	seed := s.config.TicketSeed
	if len(seed) == 0 {
		seed = []byte(rand.Text())
	}
	secret := ticket.DeriveKey(seed, []byte("relay tickets "+s.config.ID))
	service := &ticketService{pathOwner: pathOwner{s}, secret: secret[:], writer: s.engine.NewWriter()}
	config := rendezvous.Config{Secret: service.secret, Owner: service, GetWallTime: time.Now}
	origin := time.Now().Add(-s.clock.Now())
	if onGrant := s.config.Simulation.OnTicketGrant; onGrant != nil {
		config.OnGrant = func(now time.Duration) { onGrant(origin.Add(now)) }
	}
	service.table = rendezvous.NewTable(s.clock.Now(), config)
	return service
}

// AcceptsPath implements rendezvous.Owner.
func (t *ticketService) AcceptsPath() bool {
	s := t.server
	return !s.draining && s.allocationCount-int(s.load.DormantAllocationCount) < s.config.MaxAllocations &&
		int64(s.load.ActivePathCount+1)*control.MinPathRate <= s.config.EgressLimit
}

func (t *ticketService) advance(now time.Duration) {
	dueTickets := t.table.Advance(now)
	for link := range t.server.links {
		link.tickets = append(link.tickets, dueTickets...)
	}
	t.writer.Flush()
}

func (t *ticketService) fillReport(report *control.Report, link *controlLink) {
	report.Tickets, link.tickets = link.tickets, nil
	t.table.FillReport(t.server.clock.Now(), report)
}

func (t *ticketService) applyCommand(now time.Duration, command *control.Command, link *controlLink) {
	if command.Share != nil {
		link.share = command.Share
		// A node that has not heard of all relays yet names too large a share.
		share := *command.Share
		for other := range t.server.links {
			if other.share != nil {
				share = min(share, *other.share)
			}
		}
		t.table.SetShare(share)
	}
	if len(command.Updates) > 0 && t.table.RecordLeader(now) {
		t.server.sendReportsLocked()
	}
	for _, claims := range command.RevokedTickets {
		t.table.Revoke(now, claims)
	}
	t.writer.Flush()
}

// stunClient is a rendezvous.Client on a TURN port.
type stunClient struct {
	server *Server
	endpoint
}

func (c stunClient) SendPacket(packet []byte) {
	c.server.transmit(c.server.tickets.writer, c.endpoint, turnwire.BuildRendezvousIndication(nil, packet))
}

// handleRendezvousIndication serves only a source that receives the relay's packets, so that none can be aimed at a third party.
func (s *Server) handleRendezvousIndication(writer packetio.Writer, now time.Duration, client endpoint, message *stun.Message) {
	if client.stream == nil {
		nonce, _ := message.Get(stun.AttrNonce)
		if _, isValid := s.nonces.verify(now, client.address, nonce); !isValid {
			if len(nonce) >= turnwire.NonceSize && s.allowUnauthenticated(&request{client: client, now: now}) {
				s.transmit(writer, client, turnwire.BuildRendezvousIndication(s.nonces.issue(now, client.address), nil))
			}
			return
		}
	}
	packet, _ := message.Get(stun.AttrData)
	authentic, refusal := s.tickets.table.Authenticate(packet)
	if refusal != nil && s.allowUnauthenticated(&request{client: client, now: now}) {
		s.transmit(writer, client, turnwire.BuildRendezvousIndication(nil, refusal))
	}
	if s.handleRendezvousRequest(stunClient{s, client}, authentic) && client.stream != nil && s.byClient.get(client.getFiveTuple()) == nil {
		client.stream.setAllocated(false) // It restarts the timeout.
	}
}

// handleRendezvousMessage serves a browser. It does not retain packet.
func (s *Server) handleRendezvousMessage(socket *bridge.WebSocket, packet []byte) (hasValidTicket bool) {
	authentic, refusal := s.tickets.table.Authenticate(packet)
	if refusal != nil {
		socket.SendPacket(refusal)
	}
	return s.handleRendezvousRequest(socket, authentic)
}

// handleRendezvousRequest ignores a nil request, so that only the holder of a ticket can take Server.mutex.
func (s *Server) handleRendezvousRequest(client rendezvous.Client, authentic *rendezvous.Request) (hasValidTicket bool) {
	if authentic == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.tickets.writer.Flush()
	return s.tickets.table.HandleRequest(s.clock.Now(), client, authentic)
}
