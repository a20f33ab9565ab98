package relay

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

// Bounds of an allocation's lifetime, from RFC 8656 sections 6 and 7.2. An allocation
// usually ends earlier, with its path.
const (
	defaultLifetime = 10 * time.Minute
	maxLifetime     = time.Hour
)

// runMethodLocked executes an authenticated request.
func (s *Server) runMethodLocked(r *request) stun.ErrorCode {
	a := s.byClient.get(r.client.getFiveTuple())
	method := r.message.Type.Method
	switch {
	case isTunneled(r.client.address.Addr()):
		return stun.CodeForbidden
	case slices.Contains(r.path.retired, r.message.TransactionID):
		// For a repeated deletion, 437 means success (RFC 8656 section 8.3).
		return stun.CodeAllocMismatch
	case method == stun.MethodAllocate:
		return s.handleAllocateLocked(r, a)
	case a == nil && method == stun.MethodRefresh:
		return s.handleMovedRefreshLocked(r)
	case a == nil:
		return stun.CodeAllocMismatch
	case a.path != r.path:
		return stun.CodeWrongCredentials
	case r.nonceIssuedAt < a.nonceIssuedAt:
		// A late request of the previous client on this address.
		return stun.CodeStaleNonce
	case method == stun.MethodRefresh:
		return s.handleRefreshLocked(r, a)
	case method == stun.MethodCreatePermission:
		return s.handleCreatePermission(r, a)
	default:
		return s.handleChannelBind(r, a)
	}
}

// allocateOptions are the validated attributes of an Allocate request.
type allocateOptions struct {
	listener *udpListener
	lifetime time.Duration
	evenPort bool
}

func (o allocateOptions) acceptsPort(port uint16) bool { return !o.evenPort || port%2 == 0 }

// handleAllocateLocked implements RFC 8656 section 7.2, with one exception. A request
// with a newer nonce than the existing allocation's comes from a client that restarted
// on the same address, and replaces the allocation instead of getting 437 for ten minutes.
func (s *Server) handleAllocateLocked(r *request, existing *allocation) stun.ErrorCode {
	options, code := s.parseAllocateOptions(r.message)
	switch {
	case existing != nil && existing.path == r.path && existing.transactionID == r.message.TransactionID:
		r.addAllocationToResponse(existing)
		return codeSuccess
	case existing != nil && r.nonceIssuedAt <= existing.nonceIssuedAt:
		return stun.CodeAllocMismatch
	case r.client.stream != nil && r.client.stream.closed:
		return stun.CodeAllocMismatch // The connection ended while r was deferred.
	case code != codeSuccess:
		return code
	case existing != nil:
		s.deleteAllocationLocked(existing)
	}
	if len(r.path.allocations) == maxPathAllocations && !s.deleteAbandonedAllocationLocked(r.now, r.path) {
		s.stats.AllocationsRefused++
		return stun.CodeAllocQuotaReached
	}
	if s.allocationCount < s.config.MaxAllocations || s.deleteDormantAllocationLocked(r.now) {
		if a := s.createAllocationLocked(r, options); a != nil {
			r.path.abandonedAt = r.now + abandonedPathTimeout
			r.addAllocationToResponse(a)
			return codeSuccess
		}
	}
	s.stats.AllocationsRefused++
	return stun.CodeInsufficientCapacity
}

func (s *Server) parseAllocateOptions(message *stun.Message) (allocateOptions, stun.ErrorCode) {
	transport, transportErr := turnwire.GetUint32(message, stun.AttrRequestedTransport, 0)
	family, familyErr := getFamily(message, stun.AttrRequestedAddressFamily, s.getDefaultFamily())
	additionalFamily, additionalErr := getFamily(message, turnwire.AttrAdditionalAddressFamily, turnwire.FamilyIPv6)
	lifetime, lifetimeErr := getRequestedLifetime(message)
	evenPort, hasEvenPort := message.Attributes.Get(stun.AttrEvenPort)
	hasFamily := message.Contains(stun.AttrRequestedAddressFamily)
	hasAdditionalFamily := message.Contains(turnwire.AttrAdditionalAddressFamily)
	hasToken := message.Contains(stun.AttrReservationToken)
	reservesNextPort := len(evenPort.Value) > 0 && evenPort.Value[0]&0x80 != 0

	options := allocateOptions{listener: s.findListener(family), lifetime: max(lifetime, defaultLifetime), evenPort: hasEvenPort}
	switch {
	case errors.Join(transportErr, familyErr, additionalErr, lifetimeErr) != nil || !message.Contains(stun.AttrRequestedTransport):
		return options, stun.CodeBadRequest
	case transport>>24 != turnwire.ProtocolUDP:
		return options, stun.CodeUnsupportedTransProto
	case hasToken && (hasEvenPort || hasFamily || hasAdditionalFamily),
		hasAdditionalFamily && (hasFamily || reservesNextPort || additionalFamily != turnwire.FamilyIPv6):
		return options, stun.CodeBadRequest
	case options.listener == nil:
		return options, stun.CodeAddrFamilyNotSupported
	case hasToken || reservesNextPort:
		// Port pairs serve RTP without RTCP multiplexing, which WebRTC forbids.
		return options, stun.CodeInsufficientCapacity
	}
	return options, codeSuccess
}

// getDefaultFamily returns IPv6 on a relay without IPv4, because browsers never request a family.
func (s *Server) getDefaultFamily() turnwire.Family {
	if s.findListener(turnwire.FamilyIPv4) == nil {
		return turnwire.FamilyIPv6
	}
	return turnwire.FamilyIPv4
}

func (r *request) addAllocationToResponse(a *allocation) {
	r.addToResponse(
		turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: a.relayedAddress},
		turnwire.Address{Type: stun.AttrXORMappedAddress, Value: r.client.address},
		encodeLifetime(a.expiresAt-r.now),
	)
	if r.message.Contains(turnwire.AttrAdditionalAddressFamily) {
		// An allocation has one relayed address, so a dual request gets IPv4 only.
		const code = uint32(stun.CodeInsufficientCapacity)
		value := uint32(turnwire.FamilyIPv6)<<24 | code/100<<8 | code%100
		r.addToResponse(turnwire.Uint32{Type: turnwire.AttrAddressErrorCode, Value: value})
	}
}

func (s *Server) handleRefreshLocked(r *request, a *allocation) stun.ErrorCode {
	relayedFamily := turnwire.GetFamily(a.relayedAddress.Addr())
	family, familyErr := getFamily(r.message, stun.AttrRequestedAddressFamily, relayedFamily)
	lifetime, lifetimeErr := getRequestedLifetime(r.message)
	switch {
	case familyErr != nil || lifetimeErr != nil:
		return stun.CodeBadRequest
	case family != relayedFamily:
		return stun.CodePeerAddrFamilyMismatch
	case lifetime == 0:
		s.deleteAllocationLocked(a)
		r.path.retireTransaction(r.message.TransactionID)
	default:
		lifetime = max(lifetime, defaultLifetime)
		a.expiresAt = r.now + lifetime
	}
	r.addToResponse(encodeLifetime(lifetime))
	return codeSuccess
}

// handleCreatePermission reports success for a forbidden peer, as handleChannelBind does, but installs nothing.
// After a 403 for the other peer's private host candidate, Chromium may fail the whole connection.
func (s *Server) handleCreatePermission(r *request, a *allocation) stun.ErrorCode {
	var addresses []netip.Addr
	for _, attribute := range r.message.Attributes {
		if attribute.Type == stun.AttrXORPeerAddress {
			peer, code := parsePeerAddress(r.message, attribute.Value, a)
			if code != codeSuccess {
				return code
			}
			addresses = append(addresses, peer.Addr())
		}
	}
	if len(addresses) == 0 {
		return stun.CodeBadRequest
	}
	isForbidden := func(address netip.Addr) bool { return !s.isAllowedPeer(address) }
	return a.peers.permit(r.now, slices.DeleteFunc(addresses, isForbidden)...)
}

func (s *Server) handleChannelBind(r *request, a *allocation) stun.ErrorCode {
	value, err := turnwire.GetUint32(r.message, stun.AttrChannelNumber, 0)
	channel := turnwire.Channel(value >> 16)
	if err != nil || !channel.IsValid() {
		return stun.CodeBadRequest
	}
	attribute, _ := r.message.Attributes.Get(stun.AttrXORPeerAddress)
	peer, code := parsePeerAddress(r.message, attribute.Value, a)
	if code != codeSuccess || !s.isAllowedPeer(peer.Addr()) {
		return code
	}
	return a.peers.bindChannel(r.now, channel, peer)
}

// parsePeerAddress decodes an XOR-PEER-ADDRESS value and checks that it has the family of a.
func parsePeerAddress(message *stun.Message, value []byte, a *allocation) (netip.AddrPort, stun.ErrorCode) {
	peer, err := turnwire.ParseAddress(message, value)
	switch {
	case err != nil:
		return peer, stun.CodeBadRequest
	case peer.Addr().Is4() != a.relayedAddress.Addr().Is4():
		return peer, stun.CodePeerAddrFamilyMismatch
	}
	return peer, codeSuccess
}

func getFamily(message *stun.Message, attributeType stun.AttrType, defaultFamily turnwire.Family) (turnwire.Family, error) {
	value, err := turnwire.GetUint32(message, attributeType, uint32(defaultFamily)<<24)
	return turnwire.Family(value >> 24), err
}

// getRequestedLifetime returns the LIFETIME of message, limited to maxLifetime.
func getRequestedLifetime(message *stun.Message) (time.Duration, error) {
	seconds, err := turnwire.GetUint32(message, stun.AttrLifetime, uint32(defaultLifetime/time.Second))
	return min(time.Duration(seconds)*time.Second, maxLifetime), err
}

func encodeLifetime(lifetime time.Duration) turnwire.Uint32 {
	return turnwire.Uint32{Type: stun.AttrLifetime, Value: uint32(max(lifetime, 0) / time.Second)}
}
