package ice

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"strconv"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// streamQueueLength is the number of messages that wait for a blocked stream.
	// It holds a full-rate keyframe; further messages are dropped, as a link would.
	streamQueueLength = 128
	// streamBufferSize holds the largest message that a path sends.
	streamBufferSize = 16 << 10
)

// stream is a TCP or TLS connection to a TURN server. Closing it deletes its allocation.
type stream struct {
	queue  chan []byte
	cancel context.CancelFunc
	// answered is set by the first message from the server.
	answered bool
}

func (s *stream) write(message []byte) {
	select {
	case s.queue <- turnwire.AppendFrame(nil, message):
	default:
	}
}

// dialStream uses the next interface after each pass through the server list.
func (a *Agent) dialStream(server *stun.URI) *stream {
	var local netip.Addr
	if index := a.relay.dialCount / len(a.relay.streamServers) % len(a.endpoints); index > 0 {
		local = a.endpoints[index].address.Addr()
	}
	ctx, cancel := context.WithCancel(context.Background())
	dialed := &stream{queue: make(chan []byte, streamQueueLength), cancel: cancel}
	go func() {
		defer cancel()
		err := a.runStream(ctx, dialed, local, server)
		if now, open := a.owner.Enter(); open {
			a.streamFailed(now, dialed, err)
			a.owner.Leave()
		}
	}()
	return dialed
}

// runStream connects and reads until the stream fails or ctx ends.
func (a *Agent) runStream(ctx context.Context, running *stream, local netip.Addr, server *stun.URI) error {
	socket, err := a.config.Network.DialTCP(ctx, local, net.JoinHostPort(server.Host, strconv.Itoa(server.Port)))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := socket
	if server.IsSecure() {
		conn = tls.Client(socket, a.buildTLSConfig(server.Host))
	}
	go running.writeQueue(ctx, conn)

	reader := bufio.NewReaderSize(conn, streamBufferSize)
	for {
		message, err := turnwire.ReadFrame(reader)
		if err != nil {
			return err
		}
		if now, open := a.owner.Enter(); open {
			a.handleStreamMessage(now, running, bytes.Clone(message))
			a.owner.Leave()
		}
	}
}

func (a *Agent) buildTLSConfig(host string) *tls.Config {
	config := a.config.TLS.Clone()
	if config == nil {
		config = &tls.Config{}
	}
	if config.ServerName == "" {
		config.ServerName = host
	}
	return config
}

func (s *stream) writeQueue(ctx context.Context, conn net.Conn) {
	defer s.cancel()
	for {
		select {
		case <-ctx.Done():
			return
		case frames := <-s.queue:
			for len(s.queue) > 0 && len(frames) < streamBufferSize {
				frames = append(frames, <-s.queue...)
			}
			if _, err := conn.Write(frames); err != nil {
				return
			}
		}
	}
}
