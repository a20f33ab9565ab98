// Package turnclient holds one TURN allocation (RFC 8656) with its permissions
// and channels.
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

	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// initialRetryInterval is the first wait for a response. A spurious
	// retransmission on a long path is cheaper than a late one on a short path.
	initialRetryInterval = 150 * time.Millisecond
	// maxRetryInterval bounds the delay after the end of an outage.
	maxRetryInterval = time.Second
	// allocateTimeout bounds the Allocate request. Refusals are retried until
	// then, because the reservation can reach the relay after the request does.
	allocateTimeout = 15 * time.Second
	// verifyInterval is the least time from one granted Refresh to the next that Verify causes.
	verifyInterval = time.Second
	// defaultLifetimeSeconds applies to a response without LIFETIME (RFC 8656 section 3.2).
	defaultLifetimeSeconds = 600
)

// Errors that end an allocation.
var (
	ErrTimeout = errors.New("turnclient: no response from the relay")
	ErrRefused = errors.New("turnclient: request refused")
)

// Allocation is the client side of one allocation. It is not safe for concurrent use.
type Allocation struct {
	write              func(message []byte)
	username, password string
	realm              stun.Realm
	nonce              stun.Nonce
	// integrity is nil until the server's first challenge.
	integrity stun.MessageIntegrity

	// request is the Allocate request until relayed is valid, and a Refresh afterwards.
	request   transaction
	relayed   netip.AddrPort
	expiresAt time.Duration
	// verifiableAt is the earliest time to which Verify moves the next Refresh.
	verifiableAt time.Duration
	// expiryError is the cause to report if expiresAt passes.
	expiryError error

	channels    []*channel
	nextChannel turnwire.Channel
	buffer      []byte
}

// transaction schedules a request and its retransmissions.
type transaction struct {
	id       [stun.TransactionIDSize]byte
	dueAt    time.Duration
	interval time.Duration
	// challenged is set if the previous transaction ended in an authentication challenge.
	challenged bool
}

func newTransaction(dueAt time.Duration) transaction {
	return transaction{id: stun.NewTransactionID(), dueAt: dueAt, interval: initialRetryInterval}
}

// takeDue reports whether the request must be sent now, and schedules its retransmission.
func (t *transaction) takeDue(now time.Duration) bool {
	if now < t.dueAt {
		return false
	}
	t.dueAt, t.interval = now+t.interval, min(2*t.interval, maxRetryInterval)
	return true
}

// New returns an allocation whose first request is due at now. write sends one
// message to the server and must not retain it.
func New(now time.Duration, username, password string, write func(message []byte)) *Allocation {
	return &Allocation{
		write: write, username: username, password: password,
		request: newTransaction(now), expiresAt: now + allocateTimeout, expiryError: ErrTimeout,
		nextChannel: turnwire.MinChannel,
	}
}

// GetRelayedAddress returns an invalid address until the server has granted the allocation.
func (a *Allocation) GetRelayedAddress() netip.AddrPort { return a.relayed }

// GetDeadline returns when Advance must be called next.
func (a *Allocation) GetDeadline() time.Duration {
	deadline := min(a.request.dueAt, a.expiresAt)
	for _, channel := range a.channels {
		deadline = min(deadline, channel.request.dueAt)
	}
	return deadline
}

// Advance sends the requests that are due. An error ends the allocation.
func (a *Allocation) Advance(now time.Duration) error {
	if now >= a.expiresAt {
		return a.expiryError
	}
	if a.request.takeDue(now) {
		if a.relayed.IsValid() {
			a.verifiableAt = now + initialRetryInterval
			a.sendRequest(stun.MethodRefresh, a.request.id)
		} else {
			a.sendRequest(stun.MethodAllocate, a.request.id,
				turnwire.Uint32{Type: stun.AttrRequestedTransport, Value: turnwire.ProtocolUDP << 24})
		}
	}
	for _, channel := range a.channels {
		a.sendDueChannelBind(now, channel)
	}
	return nil
}

// Verify schedules an early Refresh. The server refuses it, which ends the allocation,
// if this client's address has changed or the server has restarted.
func (a *Allocation) Verify() {
	if a.relayed.IsValid() {
		a.request.dueAt = min(a.request.dueAt, a.verifiableAt)
	}
}

// Close asks the server to delete the allocation, without waiting for a response.
func (a *Allocation) Close() {
	if a.integrity != nil {
		a.sendRequest(stun.MethodRefresh, stun.NewTransactionID(), turnwire.Uint32{Type: stun.AttrLifetime})
	}
}

func (a *Allocation) sendRequest(method stun.Method, id [stun.TransactionIDSize]byte, attributes ...stun.Setter) {
	setters := append([]stun.Setter{stun.NewTransactionIDSetter(id), stun.NewType(method, stun.ClassRequest)}, attributes...)
	if a.integrity != nil {
		setters = append(setters, stun.NewUsername(a.username), a.realm, a.nonce, a.integrity)
	}
	message, err := stun.Build(append(setters, stun.Fingerprint)...)
	if err != nil {
		a.expiryError = fmt.Errorf("turnclient: build %v request: %w", method, err)
		return
	}
	a.write(message.Raw)
}

// HandleMessage processes one message from the server. If it carries data from
// a peer, payload aliases packet. An error ends the allocation.
func (a *Allocation) HandleMessage(now time.Duration, packet []byte) (payload []byte, peer netip.AddrPort, err error) {
	if number, data, isChannelData := turnwire.ParseChannelData(packet); isChannelData {
		for _, channel := range a.channels {
			if channel.number == number {
				return data, channel.peer, nil
			}
		}
		return nil, peer, nil
	}
	var message stun.Message
	if turnwire.DecodeMessage(packet, &message) != nil {
		return nil, peer, nil
	}
	if message.Type == stun.NewType(stun.MethodData, stun.ClassIndication) {
		// A malformed indication yields no payload.
		if peer, _ = turnwire.GetAddress(&message, stun.AttrXORPeerAddress); peer.IsValid() {
			payload, _ = message.Get(stun.AttrData)
		}
		return payload, peer, nil
	}
	if turnwire.IsResponse(packet) {
		err = a.handleResponse(now, &message)
	}
	return nil, peer, err
}

func (a *Allocation) handleResponse(now time.Duration, response *stun.Message) error {
	request, channel := a.findTransaction(response.TransactionID)
	switch {
	case request == nil:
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
		lifetime := time.Duration(seconds) * time.Second
		a.request, a.expiresAt, a.expiryError = newTransaction(now+lifetime/2), now+lifetime, ErrTimeout
		a.verifiableAt = now + verifyInterval
	}
}

func (a *Allocation) handleError(now time.Duration, request *transaction, response *stun.Message) error {
	var status stun.ErrorCodeAttribute
	if status.GetFrom(response) != nil {
		return nil
	}
	refusal := fmt.Errorf("%w: %v: %v", ErrRefused, response.Type.Method, status)
	challenged := (status.Code == stun.CodeUnauthorized || status.Code == stun.CodeStaleNonce) && a.acceptChallenge(response)
	retryAt := now + initialRetryInterval
	switch {
	case challenged && !request.challenged:
		retryAt = now
	case !a.relayed.IsValid():
		a.expiryError = refusal
	case request == &a.request, challenged, status.Code == stun.CodeAllocMismatch:
		return refusal
	default:
		// The relay denies this one peer address, for example a private one.
		retryAt = now + channelRefreshInterval
	}
	*request = newTransaction(retryAt)
	request.challenged = challenged
	return a.Advance(now)
}

func (a *Allocation) acceptChallenge(response *stun.Message) bool {
	if response.Parse(&a.realm, &a.nonce) != nil {
		return false
	}
	a.integrity = stun.NewLongTermIntegrity(a.username, a.realm.String(), a.password)
	return true
}
