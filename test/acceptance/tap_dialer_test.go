package acceptance

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

// dialerTap records, drops and injects messages on real signaling sockets.
type dialerTap struct {
	dialer client.Dialer
	// pinnedURL, if set, replaces the node that the client chooses.
	pinnedURL string

	requestFilter dropFilter[*wire.Request]
	messageFilter dropFilter[*wire.ServerMessage]
	// requests and messages include the dropped ones.
	requests eventLog[*wire.Request]
	messages eventLog[*wire.ServerMessage]
	signals  eventLog[*wire.Signal]
	// sockets has those on which the client has sent a hello.
	sockets eventLog[*socketTap]
}

func (d *dialerTap) DialSocket(ctx context.Context, nodeURL string, local netip.Addr) (client.Socket, error) {
	inner, err := d.dialer.DialSocket(ctx, cmp.Or(d.pinnedURL, nodeURL), local)
	if err != nil {
		return nil, err
	}
	socket := &socketTap{Socket: inner, owner: d, incoming: make(chan *wire.ServerMessage), closed: make(chan struct{})}
	go socket.forwardMessages()
	return socket, nil
}

// listResults returns the final results that request has received.
func (d *dialerTap) listResults(request *wire.Request) (results []wire.Result) {
	for _, message := range d.messages.listAll() {
		if reply := message.Reply; reply.GetRequestId() == request.Id && reply.Result.IsFinal() {
			results = append(results, reply.Result)
		}
	}
	return results
}

type socketTap struct {
	client.Socket
	owner    *dialerTap
	incoming chan *wire.ServerMessage
	closed   chan struct{}
}

func (s *socketTap) forwardMessages() {
	defer close(s.closed)
	for {
		message, err := readServerMessage(s.Socket)
		if err != nil {
			return
		}
		s.owner.messages.record(message)
		if !s.owner.messageFilter.shouldDrop(message) {
			s.deliverMessage(message)
		}
	}
}

// deliverMessage passes message to the client as if the node had sent it.
func (s *socketTap) deliverMessage(message *wire.ServerMessage) {
	select {
	case s.incoming <- message:
	case <-s.closed:
	}
}

// sendRequest passes request to the node as if the client had sent it.
func (s *socketTap) sendRequest(request *wire.Request) error {
	return writeClientMessage(s.Socket, &wire.ClientMessage{Requests: []*wire.Request{request}})
}

func (s *socketTap) ReadMessage() ([]byte, error) {
	select {
	case message := <-s.incoming:
		return message.MarshalVT()
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *socketTap) WriteMessage(encoded []byte) error {
	message := new(wire.ClientMessage)
	if err := message.UnmarshalVT(encoded); err != nil {
		return err
	}
	if message.Hello != nil {
		s.owner.sockets.record(s)
	}
	if message.Signal != nil {
		s.owner.signals.record(message.Signal)
	}
	message.Requests = slices.DeleteFunc(message.Requests, func(request *wire.Request) bool {
		s.owner.requests.record(request)
		return s.owner.requestFilter.shouldDrop(request)
	})
	return writeClientMessage(s.Socket, message)
}

func readServerMessage(socket client.Socket) (*wire.ServerMessage, error) {
	encoded, err := socket.ReadMessage()
	if err != nil {
		return nil, err
	}
	message := new(wire.ServerMessage)
	return message, message.UnmarshalVT(encoded)
}

func writeClientMessage(socket client.Socket, message *wire.ClientMessage) error {
	encoded, err := message.MarshalVT()
	if err != nil {
		return err
	}
	return socket.WriteMessage(encoded)
}
