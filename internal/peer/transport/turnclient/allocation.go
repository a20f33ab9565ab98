// Package turnclient holds one TURN allocation (RFC 8656) with its permissions
// and channels. It allocates again whenever the server has lost the allocation.
//
// Unlike pion's client it has no goroutines, timers or blocking calls, so that a
// process can hold thousands of allocations and answer a new peer address at once.
package turnclient

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// defaultLifetimeSeconds applies to a response without LIFETIME (RFC 8656 section 3.2).
const defaultLifetimeSeconds = 600

// ErrRefused reports an error response. The request is repeated later.
var ErrRefused = errors.New("turnclient: request refused")

// Config describes an allocation.
type Config struct {
	Username, Password string
	// IsTLS authenticates the first request with turnwire.TLSNonce, which saves the round trip of a challenge.
	IsTLS bool
	// RetryInterval is the shortest time between two transmissions of a request.
	RetryInterval time.Duration
	// Write sends one message to the server and must not retain it.
	Write func(message []byte)
}

// Allocation is the client side of one allocation. It is not safe for concurrent use.
type Allocation struct {
	config Config
	realm  stun.Realm
	nonce  stun.Nonce
	// integrity is nil until the server's first challenge.
	integrity stun.MessageIntegrity

	// request is the Allocate request until relayed is valid, and a Refresh afterwards.
	request       transaction
	requestSentAt time.Duration
	confirmed     bool
	relayed       netip.AddrPort
	// unansweredSince is when the first request after the server's newest response was sent, or clock.Never.
	unansweredSince time.Duration

	channels    []*channel
	nextChannel turnwire.Channel
	buffer      []byte
}

// New returns an allocation whose first request is due at now.
func New(now time.Duration, config Config) *Allocation {
	a := &Allocation{
		config: config, request: newTransaction(now), unansweredSince: clock.Never, nextChannel: turnwire.MinChannel,
	}
	if config.IsTLS {
		a.acceptChallenge(stun.MustBuild(stun.NewRealm(turnwire.Realm), stun.NewNonce(turnwire.TLSNonce)))
	}
	return a
}

// GetRelayedAddress returns an invalid address while the server holds no allocation.
func (a *Allocation) GetRelayedAddress() netip.AddrPort { return a.relayed }

// IsConfirmed reports whether the server has granted the newest Allocate or Refresh request.
func (a *Allocation) IsConfirmed() bool { return a.confirmed }

// GetUnansweredSince returns since when the server has left all requests unanswered, or clock.Never.
func (a *Allocation) GetUnansweredSince() time.Duration { return a.unansweredSince }

// GetDeadline returns when Advance must be called next.
func (a *Allocation) GetDeadline() time.Duration {
	deadline := a.request.DueAt
	for _, channel := range a.channels {
		deadline = min(deadline, channel.request.DueAt)
	}
	return deadline
}

// Advance sends the requests that are due.
func (a *Allocation) Advance(now time.Duration) {
	if a.request.TakeDue(now, a.config.RetryInterval) {
		a.requestSentAt, a.confirmed = now, false
		a.unansweredSince = min(a.unansweredSince, now)
		if a.relayed.IsValid() {
			a.sendRequest(stun.MethodRefresh, a.request.id, a.encodeRelayedAddress()...)
		} else {
			a.sendRequest(stun.MethodAllocate, a.request.id,
				turnwire.Uint32{Type: stun.AttrRequestedTransport, Value: turnwire.ProtocolUDP << 24})
		}
	}
	for _, channel := range a.channels {
		a.sendDueChannelBind(now, channel)
	}
}

// encodeRelayedAddress names the allocation, so that the relay finds it after this client's address has changed.
func (a *Allocation) encodeRelayedAddress() []stun.Setter {
	if !a.relayed.IsValid() {
		return nil
	}
	return []stun.Setter{turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: a.relayed}}
}

// Verify schedules a request as early as the retry interval allows. A Refresh moves the allocation
// to this client's current address, or reveals that the server has lost it.
func (a *Allocation) Verify() {
	a.request.DueAt = min(a.request.DueAt, a.requestSentAt+a.config.RetryInterval)
}

// ConnectionChanged makes a request due at once, because Write now uses a new connection.
func (a *Allocation) ConnectionChanged(now time.Duration) {
	a.request, a.unansweredSince = newTransaction(now), clock.Never
}

// Close asks the server to delete the allocation, without waiting for a response.
func (a *Allocation) Close() {
	if a.integrity != nil {
		attributes := append(a.encodeRelayedAddress(), turnwire.Uint32{Type: stun.AttrLifetime})
		a.sendRequest(stun.MethodRefresh, stun.NewTransactionID(), attributes...)
	}
}

func (a *Allocation) sendRequest(method stun.Method, id [stun.TransactionIDSize]byte, attributes ...stun.Setter) {
	setters := []stun.Setter{stun.NewTransactionIDSetter(id), stun.NewType(method, stun.ClassRequest)}
	setters = append(setters, attributes...)
	if a.integrity != nil {
		setters = append(setters, stun.NewUsername(a.config.Username), a.realm, a.nonce, a.integrity)
	}
	// Building fails only for an oversized username, realm or nonce. The request then counts as unanswered.
	if message, err := stun.Build(append(setters, stun.Fingerprint)...); err == nil {
		a.config.Write(message.Raw)
	}
}

// HandleMessage processes one message from the server. If it carries data from
// a peer, payload aliases packet. An error only explains why there is no allocation yet.
func (a *Allocation) HandleMessage(now time.Duration, packet []byte) (payload []byte, peer netip.AddrPort, err error) {
	if number, data, isChannelData := turnwire.ParseChannelData(packet); isChannelData {
		for _, channel := range a.channels {
			if channel.number == number {
				channel.lastUsedAt = now
				return data, channel.peer, nil
			}
		}
		return nil, peer, nil
	}
	var message stun.Message
	switch {
	case turnwire.DecodeMessage(packet, &message) != nil:
	case message.Type == stun.NewType(stun.MethodData, stun.ClassIndication):
		// A malformed indication yields no payload.
		if peer, _ = turnwire.GetAddress(&message, stun.AttrXORPeerAddress); peer.IsValid() {
			payload, _ = message.Get(stun.AttrData)
		}
	case message.Type == turnwire.RefreshPrompt:
		a.Verify()
	case turnwire.IsResponse(packet):
		err = a.handleResponse(now, &message)
	}
	return payload, peer, err
}

func (a *Allocation) handleResponse(now time.Duration, response *stun.Message) error {
	request, channel := a.findTransaction(response.TransactionID)
	if request == nil {
		return nil
	}
	a.unansweredSince = clock.Never
	switch {
	case response.Type.Class == stun.ClassErrorResponse:
		return a.handleError(now, request, response)
	case a.integrity == nil || a.integrity.Check(response) != nil:
	case channel != nil:
		channel.bound, channel.request = true, newTransaction(now+channelRefreshInterval)
	default:
		a.lifetimeGranted(now, response)
	}
	return nil
}

func (a *Allocation) findTransaction(id [stun.TransactionIDSize]byte) (*transaction, *channel) {
	if a.request.id == id {
		return &a.request, nil
	}
	for _, channel := range a.channels {
		if channel.request.id == id {
			return &channel.request, channel
		}
	}
	return nil, nil
}

func (a *Allocation) lifetimeGranted(now time.Duration, response *stun.Message) {
	seconds, err := turnwire.GetUint32(response, stun.AttrLifetime, defaultLifetimeSeconds)
	if err == nil && !a.relayed.IsValid() {
		a.relayed, err = turnwire.GetAddress(response, stun.AttrXORRelayedAddress)
	}
	if err == nil {
		a.request = newTransaction(now + max(time.Duration(seconds)*time.Second/2, a.config.RetryInterval))
		a.confirmed = true
	}
}

func (a *Allocation) handleError(now time.Duration, request *transaction, response *stun.Message) error {
	var status stun.ErrorCodeAttribute
	if status.GetFrom(response) != nil {
		return nil
	}
	wasChallenged := request.challenged
	request.id = stun.NewTransactionID()
	request.challenged = (status.Code == stun.CodeUnauthorized || status.Code == stun.CodeStaleNonce) &&
		a.acceptChallenge(response)
	switch {
	case request.challenged && !wasChallenged:
		request.Schedule = NewSchedule(now)
	case status.Code == stun.CodeStaleNonce:
	case request != &a.request:
		if status.Code == stun.CodeAllocMismatch {
			a.Verify()
		}
	case status.Code == stun.CodeAllocMismatch && a.relayed.IsValid():
		a.relayed, a.channels, a.request = netip.AddrPort{}, nil, newTransaction(now)
	case status.Code == stun.CodeAllocMismatch:
		// With a new nonce, the request replaces the allocation that occupies this address.
		a.integrity = nil
	default:
		return fmt.Errorf("%w: %v: %v", ErrRefused, response.Type.Method, status)
	}
	return nil
}

func (a *Allocation) acceptChallenge(response *stun.Message) bool {
	if response.Parse(&a.realm, &a.nonce) != nil {
		return false
	}
	a.integrity = stun.NewLongTermIntegrity(a.config.Username, a.realm.String(), a.config.Password)
	return true
}
