package relay

import (
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

var refreshPrompt = stun.MustBuild(stun.TransactionID, turnwire.RefreshPrompt).Raw

// handleMovedRefreshLocked moves the allocation that a Refresh names in XOR-RELAYED-ADDRESS to the request's
// source. This is the mobility of RFC 8016 without its ticket, which a credential for a single path does not need.
// The nonce proves that the source receives packets, and its age keeps a late request from moving the allocation back.
func (s *Server) handleMovedRefreshLocked(r *request) stun.ErrorCode {
	relayed, _ := turnwire.GetAddress(r.message, stun.AttrXORRelayedAddress)
	a := s.byRelayedAddress.get(relayed)
	switch {
	case a == nil || a.path != r.path:
		return stun.CodeAllocMismatch
	case r.nonceIssuedAt <= a.nonceIssuedAt:
		return stun.CodeStaleNonce
	}
	s.detachClientLocked(a)
	a.client.Store(new(r.client))
	a.nonceIssuedAt = r.nonceIssuedAt
	s.attachClientLocked(a)
	s.counters.migrations.Add(1)
	return s.handleRefreshLocked(r, a)
}

// promptRefresh tells a client that its address has no allocation, which it would otherwise learn only from the
// other peer's silence. The prompt is smaller than the packet that causes it, so it amplifies nothing.
func (s *Server) promptRefresh(writer packetio.Writer, now time.Duration, client endpoint, payloadSize int) {
	if payloadSize >= len(refreshPrompt) && s.promptLimit.Allow(now, client.address.Addr()) {
		s.transmit(writer, client, refreshPrompt)
	}
}
