package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	relayticket "github.com/galewright/galewright/internal/wire/ticket"
)

const (
	// relayTicketFormat is the first in which a ticket path can complete an attempt.
	relayTicketFormat = 5
	// minUnknownTicketAge keeps a deposed leader from revoking the ticket of a session that only its successor has.
	minUnknownTicketAge = 10 * time.Second
)

// RelayTickets is the node's view of the relays' tickets and shares, as [pool.Pool] provides it.
type RelayTickets interface {
	IssueTicket(claims *wire.TicketClaims) *wire.RelayTicket
	CountUnlentShares() int
	ListShares() []*nodewire.RelayShare
	AddShares(shares []*nodewire.RelayShare)
}

// sendRelayTicket answers the request of role, unless an instance awaits its admission.
func sendRelayTicket(s *session, role wire.Role) {
	config, grant := s.shard.config, s.state.Grant
	claims := &wire.TicketClaims{
		SessionId: s.state.Id, SessionCreatedAtMs: s.state.CreatedAtMs, Role: role,
		FieldGeneration: grant.FieldGeneration, ExpertGeneration: grant.ExpertGeneration,
		ExpiresAt: config.Clock.GetWallTime().Add(relayticket.Lifetime).Unix(),
	}
	if config.RelayTickets == nil || s.shard.leader.formatVersion < relayTicketFormat || grant.Epoch == 0 || isRevoked(s.state, claims) {
		return
	}
	if issued := config.RelayTickets.IssueTicket(claims); issued != nil {
		s.sendMessage(s.getPeer(role).socket, &wire.ServerMessage{Ticket: issued})
	}
}

// isRevoked reports whether state has ended or outlived the instances of claims.
func isRevoked(state *registry.Session, claims *wire.TicketClaims) bool {
	return state.HasEnded() || state.CreatedAtMs != claims.SessionCreatedAtMs ||
		state.GetPeer(wire.Role_FIELD).GetGeneration() > claims.FieldGeneration ||
		state.GetPeer(wire.Role_EXPERT).GetGeneration() > claims.ExpertGeneration
}

// ListRevokedTickets returns those of tickets, which are encoded wire.TicketClaims, that a led shard has revoked.
func (l *Leader) ListRevokedTickets(tickets [][]byte) (revoked [][]byte) {
	for _, encoded := range tickets {
		var claims wire.TicketClaims
		if claims.UnmarshalVT(encoded) != nil {
			continue
		}
		led := l.replicas[l.getShardID(claims.SessionId)].led
		if led == nil {
			continue
		}
		state := led.registry.GetSessionWithoutTransfers(claims.SessionId)
		age := l.config.Clock.GetWallTime().Sub(time.Unix(claims.ExpiresAt, 0).Add(-relayticket.Lifetime))
		if state == nil && age >= minUnknownTicketAge && !led.mayAwaitRestore() || state != nil && isRevoked(state, &claims) {
			revoked = append(revoked, encoded)
		}
	}
	return revoked
}
