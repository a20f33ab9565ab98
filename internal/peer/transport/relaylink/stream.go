package relaylink

import (
	"bufio"
	"context"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// stream is a TCP or TLS connection, or its dial.
type stream struct {
	// queue is nil until the dial has completed.
	queue  chan []byte
	cancel context.CancelFunc
}

func (s *stream) enqueue(packet []byte) {
	select {
	case s.queue <- turnwire.BuildRendezvousIndication(nil, packet):
	default:
	}
}

// dialIfUnansweredLocked dials from each uplink. The previous round continues beside it, so that a slow link completes one.
func (l *Link) dialIfUnansweredLocked() {
	if l.unansweredSince == clock.Never {
		return
	}
	uplinks := l.config.Access.ListInternetUplinks()
	if len(uplinks) == 0 {
		uplinks = []network.Uplink{{Addresses: []netip.Addr{{}}}}
	}
	for len(l.streams) > len(uplinks) {
		l.streams[0].cancel()
		l.streams = l.streams[1:]
	}
	for _, uplink := range uplinks {
		ctx, cancel := context.WithCancel(network.WithUplinkName(l.ctx, uplink.Name))
		dialed := &stream{cancel: cancel}
		l.streams = append(l.streams, dialed)
		go func() {
			defer cancel()
			l.runStream(ctx, dialed, uplink.Addresses[0])
			l.runLocked(func() { l.streams = slices.DeleteFunc(l.streams, func(s *stream) bool { return s == dialed }) })
		}()
	}
	l.scheduleDialLocked(min(max(2*(l.config.Clock.Now()-l.unansweredSince), minRedialDelay), maxRedialDelay))
}

// runStream connects and reads until the stream fails or ctx ends. The engine notices a failure as silence.
func (l *Link) runStream(ctx context.Context, running *stream, local netip.Addr) {
	server := l.streamServer
	conn, err := l.config.Access.DialTCP(ctx, local, net.JoinHostPort(server.Host, strconv.Itoa(server.Port)))
	if err != nil {
		return
	}
	socket := conn
	context.AfterFunc(ctx, func() { socket.Close() })
	if server.IsSecure() {
		conn = l.config.TLS.NewClient(conn, server.Host)
	}
	queue := make(chan []byte, streamQueueLength)
	l.runLocked(func() {
		running.queue = queue
		running.enqueue(l.newest)
	})
	go writeQueue(ctx, conn, queue)
	for reader := bufio.NewReader(conn); ; {
		frame, err := turnwire.ReadFrame(reader)
		if err != nil {
			return
		}
		if _, packet := parseIndication(frame); packet != nil && ctx.Err() == nil {
			l.runLocked(func() { l.recordAnswerLocked(running) })
			l.config.Receive(packet)
		}
	}
}

func writeQueue(ctx context.Context, conn net.Conn, queue <-chan []byte) {
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-queue:
			if _, err := conn.Write(frame); err != nil {
				return
			}
		}
	}
}
