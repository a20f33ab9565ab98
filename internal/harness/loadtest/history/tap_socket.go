package history

import (
	"slices"
	"sync/atomic"

	"github.com/galewright/galewright/internal/wire"
)

// Socket records the messages of one signaling socket.
type Socket struct {
	instance *Instance
	number   int
	// unanswered has the IDs of rejoin requests without any reply. Only while there
	// is one are pings and all received messages recorded: they show that the request
	// was delivered and that its node keeps running.
	unanswered []uint64
	// hasEarlyHello makes the join in the first message a repetition, which the node discards.
	hasEarlyHello bool
	// isSecondary is true once the hello has named a secondary leg, whose messages are not recorded.
	isSecondary atomic.Bool
}

// OpenSocket returns the recorder of a new signaling socket.
func (i *Instance) OpenSocket() *Socket {
	return &Socket{instance: i, number: int(i.recorder.socketCount.Add(1))}
}

// RecordEarlyHello records the hello of an upgrade request, and the join that it implies. Call it
// before the dial, because the node may apply and answer that join before the peer writes any message.
func (s *Socket) RecordEarlyHello(hello *wire.Hello) {
	message := wire.ClientMessage{Hello: hello, Requests: []*wire.Request{wire.NewJoinRequest()}}
	encoded, _ := message.MarshalVT() // Generated encoders have no failure case.
	s.RecordSent(encoded)
	s.hasEarlyHello = true
}

// RecordSent records an encoded wire.ClientMessage. Call it before the write.
func (s *Socket) RecordSent(encoded []byte) {
	var message wire.ClientMessage
	if message.UnmarshalVT(encoded) != nil {
		s.recordMalformed(true, encoded)
		return
	}
	if message.Hello.GetLegSessionId() != "" {
		s.isSecondary.Store(true)
	}
	if s.isSecondary.Load() {
		return
	}
	message.Signal, message.Report = nil, nil
	if message.Hello != nil {
		message.Hello.Token = ""
		RemoveSecret(message.Hello.Instance)
		message.Requests = slices.DeleteFunc(message.Requests, func(request *wire.Request) bool {
			return s.hasEarlyHello && request.Id == wire.JoinRequestID
		})
	}
	s.instance.updateSession(func(session *Session, stamp Stamp) {
		for _, request := range message.Requests {
			if request.GetBeginAttempt().GetStep() == wire.Step_REJOIN && !slices.Contains(s.unanswered, request.Id) {
				s.unanswered = append(s.unanswered, request.Id)
			}
		}
		if message.Hello != nil || len(message.Requests) > 0 || len(s.unanswered) > 0 && message.Ping != 0 {
			stripped, _ := message.MarshalVT() // Encoding a decoded message cannot fail.
			session.Messages = append(session.Messages, Message{stamp, s.number, true, stripped})
		}
	})
}

// RecordReceived records an encoded wire.ServerMessage. Call it before the product sees the message.
func (s *Socket) RecordReceived(encoded []byte) {
	if s.isSecondary.Load() {
		return
	}
	var message wire.ServerMessage
	if message.UnmarshalVT(encoded) != nil {
		s.recordMalformed(false, encoded)
		return
	}
	message.Signal, message.Ticket = nil, nil
	if message.Welcome != nil {
		message.Welcome.NodeUrls = nil
	}
	removeCredentials(message.Update)
	s.instance.updateSession(func(session *Session, stamp Stamp) {
		if message.Welcome != nil || message.Update != nil || message.Reply != nil || message.Error != nil ||
			len(s.unanswered) > 0 {
			stripped, _ := message.MarshalVT() // Encoding a decoded message cannot fail.
			session.Messages = append(session.Messages, Message{stamp, s.number, false, stripped})
		}
		if reply := message.Reply; reply != nil {
			s.unanswered = slices.DeleteFunc(s.unanswered, func(id uint64) bool { return id == reply.RequestId })
		}
	})
}

// recordMalformed keeps a message that does not decode, for the checker to report.
func (s *Socket) recordMalformed(sent bool, encoded []byte) {
	s.instance.updateSession(func(session *Session, stamp Stamp) {
		session.Messages = append(session.Messages, Message{stamp, s.number, sent, slices.Clone(encoded)})
	})
}

func removeCredentials(update *wire.Update) {
	for _, config := range update.GetPathConfigs() {
		config.ServerUrls, config.Username, config.Password = nil, "", ""
	}
	for _, peer := range update.GetPeers() {
		RemoveSecret(peer.Instance)
	}
}

// RemoveSecret removes from instance, which may be nil, what a history must not hold.
func RemoveSecret(instance *wire.Instance) {
	if instance != nil {
		instance.RendezvousSecret = nil
	}
}
