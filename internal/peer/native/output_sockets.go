package native

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/channel"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// tokenTimeout bounds one call of Config.Token after the first.
	tokenTimeout                   = 30 * time.Second
	firstSocketID channel.SocketID = 1
	// firstDialMargin covers the jitter between two handshakes that began together.
	firstDialMargin = 50 * time.Millisecond
	// farewellTimeout bounds the write of the last message, which blocks only on a full send buffer.
	farewellTimeout = 250 * time.Millisecond
)

// socketOutput performs the engine's signaling I/O.
type socketOutput struct {
	session  *Session
	open     map[channel.SocketID]*socketState
	rotation uplinkRotation
	// farewell counts the write that must precede the closing of the last socket.
	farewell sync.WaitGroup
}

type socketState struct {
	cancel context.CancelFunc
	// socket is nil until the dial completes.
	socket Socket
	origin socketOrigin
	writes taskQueue
}

func (o *socketOutput) DialSocket(id channel.SocketID, nodeURL, preferredUplink string, dialIndex int) {
	s := o.session
	ctx, cancel := context.WithCancel(s.ctx)
	state := &socketState{cancel: cancel}
	if o.open == nil {
		o.open = map[channel.SocketID]*socketState{}
	}
	o.open[id] = state
	turn := o.rotation.takeTurn(nodeURL, dialIndex)
	followsFirstDial := id != firstSocketID && o.open[firstSocketID] != nil && o.open[firstSocketID].socket == nil
	go func() {
		origin := selectUplink(s.config.Access.ListInternetUplinks(), preferredUplink, turn)
		uplink := origin.uplink.Name
		dialContext := network.WithUplinkName(o.attachEngineState(ctx, id), uplink)
		dialContext = context.WithValue(dialContext, connectCallbackKey{}, func() {
			s.handleEvent(func(now time.Duration) { s.engine.HandleSocketConnect(now, id) })
		})
		socket, err := s.config.Dialer.DialSocket(dialContext, nodeURL, origin.local)
		if err == nil {
			s.config.Logger.Debug("signaling socket opened", "node", nodeURL, "uplink", uplink)
			context.AfterFunc(ctx, func() { _ = socket.Close() })
			if followsFirstDial {
				o.yieldToFirstDial(ctx)
			}
			s.handleEvent(func(now time.Duration) {
				state.socket, state.origin = socket, origin
				s.engine.HandleSocketOpen(now, id, uplink)
			})
			err = o.readMessages(id, socket)
		}
		if ctx.Err() == nil {
			s.config.Logger.Warn("signaling socket failed", "node", nodeURL, "uplink", uplink, "error", err)
		}
		s.handleEvent(func(now time.Duration) {
			o.CloseSocket(id)
			s.engine.HandleSocketClose(now, id, network.DescribeError(err))
		})
	}()
}

func (o *socketOutput) attachEngineState(ctx context.Context, id channel.SocketID) context.Context {
	o.session.mutex.Lock()
	defer o.session.mutex.Unlock()
	ctx = context.WithValue(ctx, deferrableKey{}, o.session.engine.IsDialDeferrable())
	return context.WithValue(ctx, earlyHelloKey{}, o.session.engine.BuildEarlyHello(id))
}

// yieldToFirstDial lets the dial with the early hello win a tie, as after a name lookup that both have waited for.
func (o *socketOutput) yieldToFirstDial(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer o.session.config.Clock.AfterFunc(firstDialMargin, cancel).Stop()
	<-ctx.Done()
}

func (o *socketOutput) readMessages(id channel.SocketID, socket Socket) error {
	for {
		encoded, err := socket.ReadMessage()
		if err != nil {
			return err
		}
		message := &wire.ServerMessage{}
		if err := message.UnmarshalVT(encoded); err != nil {
			return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
		}
		if nodeURLs := message.Welcome.GetNodeUrls(); len(nodeURLs) > 0 {
			if dialer, isDefault := o.session.config.Dialer.(webSocketDialer); isDefault {
				go dialer.lookupNodes(o.session.ctx, nodeURLs)
			}
		}
		o.session.handleEvent(func(now time.Duration) { o.session.engine.HandleMessage(now, id, message) })
	}
}

// closeUnroutable spares the wait for a pong that cannot come. The reader reports each closure to the engine.
func (o *socketOutput) closeUnroutable(uplinks []network.Uplink) {
	for _, state := range o.open {
		if !state.origin.isRoutable(uplinks) {
			state.cancel()
		}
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
	if message.Farewell {
		delete(o.open, id)
		o.farewell.Go(func() { o.closeAfterWrites(state) })
	}
}

func (o *socketOutput) closeAfterWrites(state *socketState) {
	defer state.cancel()
	defer o.session.config.Clock.AfterFunc(farewellTimeout, state.cancel).Stop()
	state.writes.waitForTasks()
}

func (o *socketOutput) FetchToken() {
	s := o.session
	go func() {
		ctx, cancel := context.WithTimeout(s.ctx, tokenTimeout)
		defer cancel()
		if token, err := s.config.Token(ctx); err == nil {
			s.handleEvent(func(time.Duration) { s.engine.SetToken(token) })
		} else if s.ctx.Err() == nil {
			s.config.Logger.Warn("token refresh failed", "error", err)
		}
	}()
}
