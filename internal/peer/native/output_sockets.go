package native

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/wire"
)

// tokenTimeout bounds one call of Config.Token after the first.
const tokenTimeout = 30 * time.Second

// socketOutput performs the engine's signaling I/O.
type socketOutput struct {
	session *Session
	open    map[channel.SocketID]*socketState
}

type socketState struct {
	cancel context.CancelFunc
	// socket is nil until the dial completes.
	socket Socket
	writes taskQueue
}

func (o *socketOutput) DialSocket(id channel.SocketID, nodeURL string, dialIndex int) {
	s := o.session
	ctx, cancel := context.WithCancel(s.ctx)
	state := &socketState{cancel: cancel}
	if o.open == nil {
		o.open = map[channel.SocketID]*socketState{}
	}
	o.open[id] = state
	go func() {
		if socket, err := s.config.Dialer.DialSocket(ctx, nodeURL, o.selectInterface(dialIndex)); err == nil {
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			s.handleEvent(func(now time.Duration) {
				state.socket = socket
				s.engine.SocketOpened(now, id)
			})
			o.readMessages(id, socket)
		}
		s.handleEvent(func(now time.Duration) {
			o.CloseSocket(id)
			s.engine.SocketClosed(now, id)
		})
	}()
}

// selectInterface alternates between the default route and each interface in turn.
func (o *socketOutput) selectInterface(dialIndex int) netip.Addr {
	interfaces, err := o.session.config.Network.ListInterfaces()
	// No remote node can be reached from loopback, and the default route reaches a local one.
	interfaces = slices.DeleteFunc(slices.Clone(interfaces), netip.Addr.IsLoopback)
	if err != nil || len(interfaces) < 2 || dialIndex%2 == 0 {
		return netip.Addr{}
	}
	return interfaces[(1+dialIndex/2)%len(interfaces)]
}

func (o *socketOutput) readMessages(id channel.SocketID, socket Socket) {
	for {
		encoded, err := socket.ReadMessage()
		message := &wire.ServerMessage{}
		if err != nil || message.UnmarshalVT(encoded) != nil {
			return
		}
		o.session.handleEvent(func(now time.Duration) { o.session.engine.MessageReceived(now, id, message) })
	}
}

func (o *socketOutput) CloseSocket(id channel.SocketID) {
	if state := o.open[id]; state != nil {
		state.cancel()
		delete(o.open, id)
	}
}

func (o *socketOutput) SendMessage(id channel.SocketID, message *wire.ClientMessage) {
	state := o.open[id]
	encoded, err := message.MarshalVT()
	state.writes.post(func() {
		if err != nil || state.socket.WriteMessage(encoded) != nil {
			state.cancel()
		}
	})
}

func (o *socketOutput) FetchToken() {
	s := o.session
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, tokenTimeout)
		defer cancel()
		if token, err := s.config.Token(ctx); err == nil {
			s.handleEvent(func(time.Duration) { s.engine.TokenFetched(token) })
		}
	}()
}
