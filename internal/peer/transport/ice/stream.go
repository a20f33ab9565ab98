package ice

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// streamQueueLength is the number of messages that wait for a blocked stream.
	// It holds a full-rate keyframe; further messages are dropped, as a link would.
	streamQueueLength = 128
	// streamBufferSize holds the largest message that a path sends.
	streamBufferSize = 16 << 10
	// dialTimeout covers DNS, a proxy, TCP and TLS at a round trip of 3 s, with losses.
	dialTimeout = 40 * time.Second
)

// stream is a TCP or TLS connection to a TURN server. Closing it deletes its allocation.
type stream struct {
	target                 dialTarget
	queue                  chan []byte
	cancel                 context.CancelFunc
	dialedAt, dialDuration time.Duration
}

func (s *stream) write(message []byte) {
	select {
	case s.queue <- turnwire.AppendFrame(nil, message):
	default:
	}
}

func (a *Agent) dialStream(now time.Duration, client *relayClient, target dialTarget) *stream {
	ctx, cancel := context.WithCancel(network.WithUplinkName(a.ctx, client.uplink.Name))
	if client.streams.current != nil || now > client.streams.schedule.PendingSince {
		// A small MTU may have stalled the previous stream.
		ctx = network.WithTCPPacketSize(ctx, network.SignalingPacketSize)
	}
	dialed := &stream{target: target, queue: make(chan []byte, streamQueueLength), cancel: cancel, dialedAt: now}
	go func() {
		defer cancel()
		err := a.runStream(ctx, client, dialed)
		a.runLocked(func(now time.Duration) { a.streamFailed(now, client, dialed, err) })
	}()
	return dialed
}

// runStream connects and reads until the stream fails or ctx ends.
func (a *Agent) runStream(ctx context.Context, client *relayClient, running *stream) error {
	conn, err := a.connectStream(ctx, running.target)
	if err != nil {
		return err
	}
	go running.writeQueue(ctx, conn)
	server, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	a.runLocked(func(now time.Duration) { a.streamConnected(now, client, running, server) })

	reader := bufio.NewReaderSize(conn, streamBufferSize)
	for {
		message, err := turnwire.ReadFrame(reader)
		if err != nil {
			return fmt.Errorf("the connection ended: %w", err)
		}
		a.runLocked(func(now time.Duration) { a.handleStreamMessage(now, client, running, bytes.Clone(message)) })
	}
}

// connectStream returns a connection that is closed when ctx ends.
func (a *Agent) connectStream(ctx context.Context, target dialTarget) (net.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := a.config.Access.DialTCP(dialContext, target.local, target.formatAddress())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if !target.server.IsSecure() {
		return conn, nil
	}
	encrypted := a.config.TLS.NewClient(conn, target.server.Host)
	return encrypted, encrypted.HandshakeContext(dialContext)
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
