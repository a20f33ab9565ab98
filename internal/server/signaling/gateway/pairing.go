package gateway

import (
	"slices"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// A session needs two sockets. Its first peer therefore counts twice against further first peers: otherwise
// those could take every socket, and each wait for a second peer that is refused.

// trackPairing follows the acceptance of the hello in message.
func (s *Socket) trackPairing(message *wire.ClientMessage) {
	c := s.gateway.capacity
	if !s.identity.SessionKnown && c.countUsedSockets()+c.unpairedCount > c.getNewSessionLimit() {
		s.identity.Shedding = max(s.identity.Shedding, nodewire.Shedding_SHED_FIRST_PEER)
	}
	if s.isUnpaired = message.Report.GetEpoch() == 0; s.isUnpaired {
		c.unpairedCount++
	}
}

// recordPairing takes each update of the socket.
func (s *Socket) recordPairing(update *wire.Update) {
	isOther := func(peer *wire.Peer) bool { return peer.Role != s.identity.Role }
	if update.Grant.GetEpoch() > 0 || update.EndReason != wire.Reason_NO_REASON || slices.ContainsFunc(update.Peers, isOther) {
		s.clearUnpaired()
	}
}

func (s *Socket) clearUnpaired() {
	if s.isUnpaired {
		s.isUnpaired = false
		s.gateway.capacity.unpairedCount--
	}
}
