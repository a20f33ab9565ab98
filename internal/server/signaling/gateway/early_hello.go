package gateway

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// HandleEarlyHello handles the hello of the upgrade request, and the join that it implies, before any message.
func (s *Socket) HandleEarlyHello(hello *wire.Hello) {
	payload, _ := (&wire.ClientMessage{Hello: hello, Requests: []*wire.Request{wire.NewJoinRequest()}}).MarshalVT()
	s.HandleMessage(payload)
	s.expectsRepeatedHello = true
}

// acceptRepeatedHello removes from message what the early hello has done, or closes the socket and returns
// false. A peer always repeats both, because a proxy or a custom dialer may have dropped the header.
func (s *Socket) acceptRepeatedHello(message *wire.ClientMessage) bool {
	s.expectsRepeatedHello = false
	if !message.Hello.Instance.EqualVT(s.identity.Instance) {
		s.closeWithError(newMalformedError("the hello and the upgrade request name different instances"))
		return false
	}
	message.Requests = slices.DeleteFunc(message.Requests, func(request *wire.Request) bool {
		return request.Id == wire.JoinRequestID
	})
	return true
}
