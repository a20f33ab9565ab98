package relay

import (
	"crypto/tls"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/rendezvous"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// softwareName is the value of SOFTWARE. It omits the version (RFC 8656 section 21.1.6).
const softwareName = "Galewright"

// Outcomes of a request besides STUN's error codes.
const (
	codeSuccess  stun.ErrorCode = 0
	codeDeferred stun.ErrorCode = -1 // no response yet
)

// knownAttributes are the comprehension-required attributes that the relay
// implements, or ignores where they are unexpected. DONT-FRAGMENT is absent on purpose:
// RFC 8656 section 7.2 has a server that does not support it answer 420.
var knownAttributes = []stun.AttrType{
	stun.AttrUsername, stun.AttrMessageIntegrity, stun.AttrRealm, stun.AttrNonce, stun.AttrChannelNumber,
	stun.AttrLifetime, stun.AttrXORPeerAddress, stun.AttrData, stun.AttrRequestedAddressFamily, stun.AttrEvenPort,
	stun.AttrRequestedTransport, stun.AttrReservationToken, stun.AttrPriority, stun.AttrUseCandidate,
	stun.AttrMappedAddress, stun.AttrXORMappedAddress, stun.AttrXORRelayedAddress, stun.AttrErrorCode,
	stun.AttrUnknownAttributes,
}

// requestMethods get a response. Other requests are discarded (RFC 8489 section 6.3).
var requestMethods = []stun.Method{
	stun.MethodBinding, stun.MethodAllocate, stun.MethodRefresh, stun.MethodCreatePermission, stun.MethodChannelBind,
}

// request is one STUN request while it is being handled.
type request struct {
	message *stun.Message
	client  endpoint
	now     time.Duration
	// resumed is true if the request has waited for its reservation already.
	resumed bool
	// path and nonceIssuedAt are set once the request is authenticated.
	path          *path
	nonceIssuedAt time.Duration
	// responseAttributes go into the response, successful or not.
	responseAttributes []stun.Setter
}

func (r *request) addToResponse(attributes ...stun.Setter) {
	r.responseAttributes = append(r.responseAttributes, attributes...)
}

func (s *Server) handleRequest(writer packetio.Writer, r *request) {
	var code stun.ErrorCode
	if r.message.Type.Method == stun.MethodBinding {
		if code = r.checkAttributes(); code == codeSuccess {
			r.addToResponse(turnwire.Address{Type: stun.AttrXORMappedAddress, Value: r.client.address})
		}
	} else {
		code = s.handleTURNRequest(r)
	}
	if code != codeDeferred && (r.path != nil || r.resumed || s.allowUnauthenticated(r)) {
		s.sendResponse(writer, r, code)
	}
}

// handleTURNRequest authenticates r (RFC 8489 section 9.2.4) and runs its method.
// The nonce is checked before the credentials, so only a source that receives
// replies can take Server.mutex or have a request deferred.
func (s *Server) handleTURNRequest(r *request) stun.ErrorCode {
	if !r.message.Contains(stun.AttrMessageIntegrity) {
		return stun.CodeUnauthorized
	}
	username, hasUsername := r.message.Attributes.Get(stun.AttrUsername)
	nonce, hasNonce := r.message.Attributes.Get(stun.AttrNonce)
	if !hasUsername || !hasNonce || !r.message.Contains(stun.AttrRealm) {
		return stun.CodeBadRequest
	}
	var isNonceValid bool
	if r.nonceIssuedAt, isNonceValid = s.verifyNonce(r, nonce.Value); !isNonceValid {
		return stun.CodeStaleNonce
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if code := s.checkCredentialsLocked(r, string(username.Value)); code != codeSuccess {
		return code
	}
	if code := r.checkAttributes(); code != codeSuccess {
		return code
	}
	return s.runMethodLocked(r)
}

func (s *Server) verifyNonce(r *request, nonce []byte) (issuedAt time.Duration, ok bool) {
	if connection := r.client.stream; connection != nil && string(nonce) == turnwire.TLSNonce {
		_, isTLS := connection.conn.(*tls.Conn)
		return connection.acceptedAt, isTLS
	}
	return s.nonces.verify(r.now, r.client.address, nonce)
}

// checkCredentialsLocked sets r.path. A path that the newest leader has omitted keeps its
// allocations, but gets no new one.
func (s *Server) checkCredentialsLocked(r *request, username string) stun.ErrorCode {
	if strings.HasPrefix(username, turnwire.CheckUsernamePrefix) {
		return s.checkPaths.authenticate(r, username, 100*s.allocationCount < checkCapacityPercent*s.config.MaxAllocations)
	}
	p := s.paths[username]
	if r.message.Type.Method == stun.MethodAllocate && !strings.HasPrefix(username, rendezvous.UsernamePrefix) &&
		!s.reservations.AllowsAllocation(username) {
		if s.deferRequestLocked(r, username) {
			return codeDeferred
		}
		p = nil
	}
	if p == nil || p.key.Check(r.message) != nil {
		s.stats.AuthenticationFailures++
		return stun.CodeUnauthorized
	}
	r.path = p
	return codeSuccess
}

func (r *request) checkAttributes() stun.ErrorCode {
	if unknown := listUnknownAttributes(r.message); len(unknown) > 0 {
		r.addToResponse(stun.RawAttribute{Type: stun.AttrUnknownAttributes, Value: unknown})
		return stun.CodeUnknownAttribute
	}
	return codeSuccess
}

// listUnknownAttributes returns the value of UNKNOWN-ATTRIBUTES for message.
func listUnknownAttributes(message *stun.Message) []byte {
	var unknown []byte
	for _, attribute := range message.Attributes {
		if attribute.Type.Required() && !slices.Contains(knownAttributes, attribute.Type) {
			unknown = binary.BigEndian.AppendUint16(unknown, attribute.Type.Value())
		}
	}
	return unknown
}

// allowUnauthenticated charges one reply to the source of r, which may be spoofed.
func (s *Server) allowUnauthenticated(r *request) bool {
	source := r.client.address.Addr()
	if r.client.stream != nil || s.isTrusted(source) || s.replyLimit.Allow(r.now, source) {
		return true
	}
	s.counters.replies.Add(1)
	return false
}

func (s *Server) sendResponse(writer packetio.Writer, r *request, code stun.ErrorCode) {
	class := stun.ClassSuccessResponse
	if code != codeSuccess {
		class = stun.ClassErrorResponse
		r.addToResponse(code)
	}
	if code == stun.CodeUnauthorized || code == stun.CodeStaleNonce {
		r.addToResponse(stun.Realm(turnwire.Realm), s.nonces.issue(r.now, r.client.address))
	} else if r.path != nil {
		r.addToResponse(stun.Software(softwareName), r.path.key)
	}
	if r.message.Contains(stun.AttrFingerprint) {
		r.addToResponse(stun.Fingerprint)
	}
	response := messagePool.Get().(*stun.Message)
	defer messagePool.Put(response)
	response.Type, response.TransactionID = stun.NewType(r.message.Type.Method, class), r.message.TransactionID
	if err := response.Build(r.responseAttributes...); err != nil {
		panic(err) // All attributes are the relay's own.
	}
	s.transmit(writer, r.client, response.Raw)
}
