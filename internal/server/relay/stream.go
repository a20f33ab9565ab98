package relay

import (
	"bufio"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/relay/bridge"
	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/wire/ticket"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// unallocatedTimeout closes a connection that has no allocation. It covers the TLS
	// and TURN handshakes on a satellite link with several retransmissions.
	unallocatedTimeout = 30 * time.Second
	// maxStreamQueueSize limits the bytes that wait behind a blocked write. Forwarded
	// packets above it are dropped, as a router would drop them.
	maxStreamQueueSize = 128 << 10
	// responseReserve is additional queue space for responses, because clients do
	// not retransmit requests on a stream.
	responseReserve = 8 << 10
)

// stream is a client's TCP or TLS connection.
type stream struct {
	conn       net.Conn
	wakeup     wakeup.Signal
	acceptedAt time.Duration
	// closed needs Server.mutex.
	closed bool

	mutex sync.Mutex // protects queue
	queue []byte
}

// serveStream handles one connection until it ends, then deletes its allocation.
func (s *Server) serveStream(ctx context.Context, conn net.Conn) {
	address, err := netip.ParseAddrPort(conn.RemoteAddr().String())
	if err != nil {
		return
	}
	client := endpoint{address: address}
	client.stream = &stream{conn: conn, wakeup: wakeup.NewSignal(), acceptedAt: s.clock.Now()}
	client.stream.setAllocated(false)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.goroutines.Go(func() { client.stream.writeQueue(ctx) })

	s.readStream(client)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	client.stream.closed = true
	if a := s.byClient.get(client.getFiveTuple()); a != nil {
		s.deleteAllocationLocked(a)
	}
}

func (s *Server) readStream(client endpoint) {
	writer := s.engine.NewWriter()
	defer writer.Flush()
	reader := bufio.NewReaderSize(flushingReader{client.stream.conn, writer}, packetio.MaxPacketSize)
	if bridge.IsUpgradeRequest(reader) {
		bridge.ServeWebSocket(client.stream.conn, reader, ticket.MaxPacketSize, s.handleRendezvousMessage)
		return
	}
	for {
		frame, err := turnwire.ReadFrame(reader)
		if err != nil {
			return
		}
		s.handleClientMessage(writer, client, frame)
	}
}

// flushingReader flushes writer before each read, which may block.
type flushingReader struct {
	conn   net.Conn
	writer packetio.Writer
}

func (r flushingReader) Read(buffer []byte) (int, error) {
	r.writer.Flush()
	return r.conn.Read(buffer)
}

// setAllocated stops or starts the unallocatedTimeout.
func (c *stream) setAllocated(isAllocated bool) {
	var deadline time.Time
	if !isAllocated {
		deadline = time.Now().Add(unallocatedTimeout)
	}
	_ = c.conn.SetDeadline(deadline) // It fails only on a closed connection.
}

// enqueue copies message into the queue without blocking, and reports whether it fits.
func (c *stream) enqueue(message []byte) bool {
	limit := maxStreamQueueSize
	if turnwire.IsResponse(message) {
		limit += responseReserve
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue)+len(message) > limit {
		return false
	}
	c.queue = turnwire.AppendFrame(c.queue, message)
	c.wakeup.Notify()
	return true
}

func (c *stream) writeQueue(ctx context.Context) {
	var batch []byte
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeup:
		}
		c.mutex.Lock()
		batch, c.queue = c.queue, batch[:0]
		c.mutex.Unlock()
		if _, err := c.conn.Write(batch); err != nil {
			c.conn.Close()
			return
		}
	}
}
