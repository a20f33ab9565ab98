package wire

import (
	"encoding/base64"
	"strings"
)

// An early hello travels in the WebSocket upgrade request, which saves a join one round trip. A page can set no
// header there but the list of subprotocols. It implies the request that NewJoinRequest returns.
const (
	// Subprotocol is what a node selects from that list.
	Subprotocol = "galewright"
	// JoinRequestID is the ID of the implied request.
	JoinRequestID = 1

	earlyHelloPrefix = "hello."
	// maxEarlyHelloSize keeps the header within the 8 KiB that proxies commonly allow.
	maxEarlyHelloSize = 5 << 10
)

// NewJoinRequest returns the first request of a new instance.
func NewJoinRequest() *Request {
	return &Request{Id: JoinRequestID, Operation: &Request_BeginAttempt{BeginAttempt: &BeginAttempt{
		Step: Step_REJOIN, Reason: Reason_JOINING, Evidence: Evidence_NEW_INSTANCE,
		TimeoutMs: uint32(MaxAttemptTimeout.Milliseconds()),
	}}}
}

// FormatSubprotocols returns the subprotocols that carry hello, or none if it is nil or too large.
func FormatSubprotocols(hello *Hello) []string {
	if hello == nil || hello.SizeVT() > maxEarlyHelloSize {
		return nil
	}
	encoded, _ := hello.MarshalVT() // Generated encoders have no failure case.
	return []string{Subprotocol, earlyHelloPrefix + base64.RawURLEncoding.EncodeToString(encoded)}
}

// ParseEarlyHello returns the hello in a Sec-WebSocket-Protocol header, or nil if it has no readable one.
func ParseEarlyHello(header string) *Hello {
	_, text, found := strings.Cut(header, earlyHelloPrefix)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	hello := new(Hello)
	if !found || err != nil || hello.UnmarshalVT(encoded) != nil {
		return nil
	}
	return hello
}
