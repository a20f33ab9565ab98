package wsloop

import (
	"bytes"
	"io"
	"net"
	"time"
)

// stream is a connection whose methods never block. Its socket is served again
// when there is input, or when an incomplete write can continue.
type stream interface {
	start() error
	// read returns 0 and nil if there is no input.
	read(buffer []byte) (int, error)
	// write returns how much of data it took, and does not retain data.
	write(data []byte) (int, error)
	close()
}

const (
	// portableReadSize is the buffer that each portableStream keeps. It holds a typical message.
	portableReadSize = 4 << 10
	// lastWriteTimeout lets a portableStream's writer be scheduled and pass a close frame to the kernel.
	lastWriteTimeout = 250 * time.Millisecond
)

// portableStream serves any connection on any platform, at the cost of two goroutines.
type portableStream struct {
	conn          net.Conn
	markReady     func()
	input, output chan []byte
	// closed is closed once conn is.
	closed chan struct{}
}

func newPortableStream(conn net.Conn, owner *Conn) *portableStream {
	return &portableStream{
		conn:      conn,
		markReady: owner.markReady,
		input:     make(chan []byte, 1),
		output:    make(chan []byte, 1),
		closed:    make(chan struct{}),
	}
}

func (s *portableStream) start() error {
	go s.runReader()
	go s.runWriter()
	return nil
}

func (s *portableStream) runReader() {
	buffer := make([]byte, portableReadSize)
	for {
		length, err := s.conn.Read(buffer)
		if length > 0 {
			s.deliverInput(bytes.Clone(buffer[:length]))
		}
		if err != nil {
			s.deliverInput(nil)
			return
		}
	}
}

// deliverInput passes nil for the end of the stream.
func (s *portableStream) deliverInput(data []byte) {
	select {
	case s.input <- data:
		s.markReady()
	case <-s.closed:
	}
}

func (s *portableStream) runWriter() {
	defer close(s.closed)
	defer s.conn.Close()
	for data := range s.output {
		s.markReady()
		if _, err := s.conn.Write(data); err != nil {
			return
		}
	}
}

func (s *portableStream) read(buffer []byte) (int, error) {
	select {
	case data := <-s.input:
		if data == nil {
			return 0, io.EOF
		}
		return copy(buffer, data), nil
	default:
		return 0, nil
	}
}

func (s *portableStream) write(data []byte) (int, error) {
	if len(s.output) == cap(s.output) {
		return 0, nil
	}
	s.output <- bytes.Clone(data)
	return len(data), nil
}

func (s *portableStream) close() {
	_ = s.conn.SetWriteDeadline(time.Now().Add(lastWriteTimeout)) // It fails only if conn is closed.
	close(s.output)
}
