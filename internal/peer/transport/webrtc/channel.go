package webrtc

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/sctp"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// channelOverhead is a DTLS record with AES-GCM, the SCTP header, a DATA chunk's header and its padding.
	channelOverhead = 37 + sctpHeaderSize + 16 + 3
	// sctpWindow is both the receive window and the floor of the congestion window,
	// so that only the engine limits the rate. It covers 200 Mbit/s at 600 ms.
	sctpWindow = 16 << 20
	// sctpMaxRTO equals pion's minimum, which disables exponential backoff.
	sctpMaxRTO = time.Second
	// channelQueueLength bounds the datagrams that wait for SCTP. Further ones are dropped.
	channelQueueLength = 512
	// flushTimeout bounds the wait for SCTP to send one datagram. It passes only
	// if the other peer's receive window is full or the CPU is overloaded.
	flushTimeout = 20 * time.Millisecond
)

type queuedDatagram struct {
	route transport.RouteID
	bytes []byte
}

// dataChannel is SCTP stream 0, unordered and without retransmission.
type dataChannel struct {
	queue chan queuedDatagram
	// outgoingRoute is the route of the datagram that SCTP is sending, or 0.
	outgoingRoute atomic.Uint32
	dataWritten   wakeup.Signal
}

func newDataChannel() *dataChannel {
	return &dataChannel{queue: make(chan queuedDatagram, channelQueueLength), dataWritten: wakeup.NewSignal()}
}

func (c *dataChannel) getOutgoingRoute() transport.RouteID {
	return transport.RouteID(c.outgoingRoute.Load())
}

func (c *dataChannel) enqueueDatagram(route transport.RouteID, datagram []byte) {
	select {
	case c.queue <- queuedDatagram{route, bytes.Clone(datagram)}:
	default:
	}
}

// run calls receive for each message until conn is closed or a message exceeds wire.MaxDatagramSize.
func (c *dataChannel) run(ctx context.Context, conn net.Conn, receive func(datagram []byte)) error {
	// A browser always sends INIT. Unlike a client, a server has no handshake timeout that an outage could exceed.
	association, err := sctp.ServerWithOptions(
		sctp.WithNetConn(&chunkFilter{Conn: conn, dataWritten: c.dataWritten}), sctp.WithLoggerFactory(silentLoggers),
		sctp.WithMinCwnd(sctpWindow), sctp.WithMaxReceiveBufferSize(sctpWindow), sctp.WithEnableInterleaving(false),
		sctp.WithRTOMax(float64(sctpMaxRTO.Milliseconds())), sctp.WithEnableZeroChecksum(true))
	if err != nil {
		return fmt.Errorf("SCTP handshake: %w", err)
	}
	defer association.Close()
	stream, err := association.OpenStream(0, sctp.PayloadTypeWebRTCBinary)
	if err != nil {
		return fmt.Errorf("open the data channel: %w", err)
	}
	stream.SetReliabilityParams(true, sctp.ReliabilityTypeRexmit, 0)
	go c.writeQueue(ctx, stream)
	buffer := make([]byte, wire.MaxDatagramSize)
	for {
		length, err := stream.Read(buffer)
		if err != nil {
			return fmt.Errorf("read the data channel: %w", err)
		}
		receive(bytes.Clone(buffer[:length]))
	}
}

// writeQueue writes one datagram at a time, so that each leaves on its own route. That also avoids a stall: after
// any timeout, pion sends as little as one packet each time its write loop wakes. See journal/sctp-datagrams.md.
func (c *dataChannel) writeQueue(ctx context.Context, stream *sctp.Stream) {
	for {
		select {
		case <-ctx.Done():
			return
		case datagram := <-c.queue:
			c.outgoingRoute.Store(uint32(datagram.route))
			// Write would use the default payload type, which pion clears when a message arrives.
			if _, err := stream.WriteSCTP(datagram.bytes, sctp.PayloadTypeWebRTCBinary); err != nil {
				return
			}
			select {
			case <-c.dataWritten:
			case <-time.After(flushTimeout):
			}
			c.outgoingRoute.Store(0)
		}
	}
}
