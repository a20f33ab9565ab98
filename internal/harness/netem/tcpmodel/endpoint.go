// Package tcpmodel models the timing of a Linux TCP connection on a lossy link:
// the handshake, congestion control, retransmission with exponential backoff,
// fast retransmit, in-order delivery and MTU black hole detection. It does no I/O
// and takes time as an input.
package tcpmodel

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
)

// HeaderSize is the size of the IPv4 and TCP headers with the timestamp option.
const HeaderSize = 52

const (
	// sendBufferSize limits the bytes that were written but not yet sent.
	sendBufferSize = 128 << 10
	// receiveWindowSize limits the bytes that were sent but not yet read. It
	// covers 10 Mbit/s at an RTT of 800 ms.
	receiveWindowSize = 1 << 20
)

type segmentKind uint8

const (
	kindACK segmentKind = iota
	kindSYN
	kindData
	kindFIN
	kindRST
)

// span is a part of the sequence space: some data, a SYN or a FIN.
type span struct {
	kind     segmentKind
	sequence int64
	data     []byte
}

func (s span) getEnd() int64 { return s.sequence + int64(max(1, len(s.data))) }

// transmission identifies one sending of a span. An acknowledgement echoes it,
// which gives the sender what the SACK and timestamp options would.
type transmission struct {
	// number counts an endpoint's transmissions from 1.
	number int64
	sentAt time.Duration
}

// Segment is one packet between the two endpoints.
type Segment struct {
	span
	transmission  transmission
	cumulativeAck int64
	echo          transmission
}

// GetSize returns the size of the IP packet.
func (s *Segment) GetSize() int { return HeaderSize + len(s.data) }

// Wire carries the segments of one endpoint to the other.
type Wire interface {
	// SendSegment must not call an endpoint before it returns.
	SendSegment(now time.Duration, segment *Segment)
	GetMTU() int
}

// Endpoint is one end of a connection. Calls on both ends must be serialized.
type Endpoint struct {
	wire Wire
	// remote is read only for its receive window: window updates are not modelled as packets.
	remote *Endpoint
	err    error
	sender

	expectedSequence int64
	outOfOrder       []span // ascending by sequence
	unread           bytes.Buffer
	receivedFIN      bool
}

// NewPair returns the two ends of a connection that has not been opened.
func NewPair(clientWire, serverWire Wire, packetSize int) (client, server *Endpoint) {
	client = &Endpoint{wire: clientWire, sender: newSender(packetSize)}
	server = &Endpoint{wire: serverWire, sender: newSender(packetSize), remote: client}
	client.remote = server
	return client, server
}

// Open sends the client's SYN, or the server's SYN-ACK. A server acknowledges
// nothing before Open.
func (e *Endpoint) Open(now time.Duration) {
	if e.err == nil {
		e.sendNewSpan(now, kindSYN, nil)
	}
}

// Refuse answers the client's SYN with a reset.
func (e *Endpoint) Refuse(now time.Duration) {
	e.wire.SendSegment(now, &Segment{span: span{kind: kindRST}})
}

// Abort ends the endpoint with err, without sending anything.
func (e *Endpoint) Abort(err error) {
	e.err = cmp.Or(e.err, err)
	e.deadline = clock.Never
}

// Err returns the error that ended the endpoint, or nil.
func (e *Endpoint) Err() error { return e.err }

// HasReceivedSYN reports whether the other end's SYN has arrived.
func (e *Endpoint) HasReceivedSYN() bool { return e.expectedSequence > 0 }

// Write buffers as much of data as fits, sends what the windows allow and returns
// the number of bytes buffered.
func (e *Endpoint) Write(now time.Duration, data []byte) (int, error) {
	if e.err != nil {
		return 0, e.err
	}
	length := min(len(data), sendBufferSize-e.unsent.Len())
	e.unsent.Write(data[:length])
	e.Flush(now)
	return length, nil
}

// Read returns 0 and nil if no data is available yet. Reading opens the receive
// window, so the caller then calls Flush on the other end.
func (e *Endpoint) Read(buffer []byte) (int, error) {
	switch {
	case e.err != nil:
		return 0, e.err
	case e.unread.Len() > 0:
		return e.unread.Read(buffer)
	case e.receivedFIN:
		return 0, io.EOF
	default:
		return 0, nil
	}
}

// Close sends a FIN after the buffered data, and discards incoming data from now on.
func (e *Endpoint) Close(now time.Duration) {
	e.closed = true
	e.unread.Reset()
	e.Flush(now)
}

// HandleSegment processes a segment from the other end.
func (e *Endpoint) HandleSegment(now time.Duration, segment *Segment) {
	if segment.kind == kindRST {
		e.Abort(syscall.ECONNREFUSED)
	}
	if e.err != nil {
		return
	}
	if segment.kind != kindACK {
		e.reassembleSpan(segment.span)
		if e.isOpen() {
			e.wire.SendSegment(now, &Segment{cumulativeAck: e.expectedSequence, echo: segment.transmission})
		}
	}
	e.handleAcknowledgement(now, segment)
	e.Flush(now)
}

func (e *Endpoint) reassembleSpan(arrived span) {
	index, _ := slices.BinarySearchFunc(e.outOfOrder, arrived, func(a, b span) int {
		return cmp.Compare(a.sequence, b.sequence)
	})
	e.outOfOrder = slices.Insert(e.outOfOrder, index, arrived)
	consumedCount := 0
	for _, next := range e.outOfOrder {
		if next.sequence > e.expectedSequence {
			break
		}
		consumedCount++
		if next.getEnd() <= e.expectedSequence {
			continue
		}
		if !e.closed {
			e.unread.Write(next.data[e.expectedSequence-next.sequence:])
		}
		e.expectedSequence = next.getEnd()
		e.receivedFIN = next.kind == kindFIN
	}
	e.outOfOrder = slices.Delete(e.outOfOrder, 0, consumedCount)
}
