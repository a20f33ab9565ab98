// Package control defines the protocol between a relay and a signaling node.
//
// The relay dials. It sends a [Report] periodically, and the signaling node sends
// a [Command] whenever reservations change. Each message is a protobuf preceded
// by its length as a big-endian uint32.
package control

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// ProtocolVersion changes only when old and new nodes cannot interoperate.
	ProtocolVersion = 1
	// Realm is the realm of all TURN credentials, and an input of each Path.Key.
	Realm = turnwire.Realm
	// MaxMessageSize holds a snapshot of about 100,000 paths, which is more than
	// a relay has ports.
	MaxMessageSize = 32 << 20

	// MinPathRate is the egress in bits per second that each active path must be able to get: minimal video.
	MinPathRate = 400_000

	// ReportInterval is the time between two reports. Four missed reports mark a
	// relay dead, so that its sessions get another relay after 1 s.
	ReportInterval = 250 * time.Millisecond
	// LoadInterval is the period over which a relay measures the load that it
	// reports. It spans several video frames at the lowest frame rate.
	LoadInterval = 2 * ReportInterval
	// RenewalInterval is the time between two lease renewals by a signaling node.
	RenewalInterval = 2 * time.Second
	// IdleTimeout ends a connection on which a read or write makes no progress.
	// Redialing recovers from a partition sooner than TCP's retransmission backoff.
	IdleTimeout = 3 * RenewalInterval
)

// ErrMessageTooLarge reports a message above [MaxMessageSize].
var ErrMessageTooLarge = errors.New("control: message exceeds MaxMessageSize")

// Message is a [Report] or a [Command].
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(buffer []byte) error
}

const headerSize = 4

// Conn frames messages on a stream. One reader and one writer may use it concurrently.
type Conn struct {
	stream net.Conn
	reader *bufio.Reader
}

// NewConn returns a Conn on stream, which the caller closes.
func NewConn(stream net.Conn) *Conn {
	return &Conn{stream: stream, reader: bufio.NewReader(stream)}
}

// Write sends message, and fails after [IdleTimeout].
func (c *Conn) Write(message Message) error {
	size := message.SizeVT()
	if size > MaxMessageSize {
		return fmt.Errorf("%w: %d bytes", ErrMessageTooLarge, size)
	}
	frame := make([]byte, headerSize+size)
	binary.BigEndian.PutUint32(frame, uint32(size))
	if _, err := message.MarshalToSizedBufferVT(frame[headerSize:]); err != nil {
		return err
	}
	if err := c.stream.SetWriteDeadline(time.Now().Add(IdleTimeout)); err != nil {
		return err
	}
	_, err := c.stream.Write(frame)
	return err
}

// Read decodes the next message into message, and fails after [IdleTimeout].
func (c *Conn) Read(message Message) error {
	if err := c.stream.SetReadDeadline(time.Now().Add(IdleTimeout)); err != nil {
		return err
	}
	var header [headerSize]byte
	if _, err := io.ReadFull(c.reader, header[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > MaxMessageSize {
		return fmt.Errorf("%w: %d bytes", ErrMessageTooLarge, size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c.reader, body); err != nil {
		return err
	}
	return message.UnmarshalVT(body)
}
