package mesh

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/tcp"
)

// queueEntryBytes is charged per queued message, so that empty ones are bounded too.
const queueEntryBytes = 32

var errAddressChanged = errors.New("mesh: the address of the destination has changed")

type queuedMessage struct {
	// channel matters only on a shared connection.
	channel Channel
	payload []byte
}

// sender owns the queue and the outbound connection of one route.
type sender struct {
	mesh   *Mesh
	route  route
	link   *link
	wakeup wakeup.Signal
	// fixedAddress, if set, replaces the address of route.to.
	fixedAddress string
	// failureLogged limits logging to one line per outage.
	failureLogged bool

	mutex      sync.Mutex // protects queue and queueBytes
	queue      []queuedMessage
	queueBytes int
}

func (s *sender) enqueue(message queuedMessage) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queueBytes >= maxQueueBytes {
		return false
	}
	s.queue = append(s.queue, message)
	s.queueBytes += len(message.payload) + queueEntryBytes
	s.wakeup.Notify()
	return true
}

func (s *sender) takeQueue() []queuedMessage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queue
	s.queue, s.queueBytes = nil, 0
	// A notification for these messages would cause a round without any.
	select {
	case <-s.wakeup:
	default:
	}
	return queue
}

func (s *sender) run() {
	m := s.mesh
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-s.wakeup:
		}
		if s.route.to == m.config.ID {
			for _, message := range s.takeQueue() {
				m.deliver(m.config.ID, s.route.channel, bytes.Clone(message.payload))
			}
			continue
		}
		err := s.connectAndSend()
		for errors.Is(err, errAddressChanged) {
			err = s.connectAndSend()
		}
		s.link.isBroken.Store(true)
		if !s.failureLogged && m.ctx.Err() == nil {
			s.failureLogged = true
			m.config.Logger.Warn("mesh connection failed", "peer", s.route.to, "channel", s.route.channel, "error", err)
		}
		// Callers retry with current data; a backlog would only deliver stale messages.
		m.droppedMessages.Add(uint64(len(s.takeQueue())))
		select {
		case <-m.ctx.Done():
		case <-time.After(redialInterval):
		}
	}
}

func (s *sender) getAddress() string { return cmp.Or(s.fixedAddress, s.mesh.getAddress(s.route.to)) }

// connectAndSend opens one connection and sends on it until it fails.
func (s *sender) connectAndSend() error {
	m := s.mesh
	address := s.getAddress()
	ctx, cancel := context.WithTimeout(m.ctx, dialTimeout)
	socket, err := m.config.Dial(ctx, address)
	cancel()
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(m.ctx, func() { socket.Close() })()
	conn := tcp.SecureClient(socket, m.config.TLS, address)
	if err := sendHello(conn, m.newHello(s.route), m.getResponseTimeout()); err != nil {
		return err
	}
	m.openedConnections.Add(1)
	s.failureLogged = false
	return s.sendMessages(conn, address)
}

func sendHello(conn net.Conn, local hello, timeout time.Duration) error {
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if err := binary.Write(conn, binary.BigEndian, local); err != nil {
		return err
	}
	var answer handshakeStatus
	if err := binary.Read(conn, binary.BigEndian, &answer); err != nil {
		return err
	}
	if answer != accepted {
		return answer
	}
	return conn.SetDeadline(time.Time{})
}

func (s *sender) sendMessages(conn net.Conn, address string) error {
	monitor := &pingMonitor{conn: conn, link: s.link}
	readFailure := make(chan error, 1)
	s.mesh.workers.Go(func() { readFailure <- monitor.readPongs() })
	writer := bufio.NewWriterSize(deadlineWriter{conn}, bufferBytes)
	for {
		if err := monitor.writePingIfDue(writer, s.mesh.getResponseTimeout()); err != nil {
			return err
		}
		for _, message := range s.takeQueue() {
			var prefix []byte
			if s.route.channel == sharedChannel {
				prefix = []byte{byte(message.channel)}
			}
			if err := writeFrame(writer, prefix, message.payload); err != nil {
				return err
			}
			s.mesh.sentMessages.Add(1)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		select {
		case err := <-readFailure:
			return err
		case <-s.wakeup:
		}
		s.waitForSchedule()
		if s.getAddress() != address {
			return errAddressChanged
		}
	}
}

// pingMonitor detects a connection that accepts writes and delivers nothing.
type pingMonitor struct {
	conn         net.Conn
	link         *link
	lastPing     time.Time
	awaitingPong atomic.Bool
}

func (p *pingMonitor) writePingIfDue(writer *bufio.Writer, timeout time.Duration) error {
	sinceLastPing, linkPingedAt := time.Since(p.lastPing), p.link.pingedAt.Load()
	isLinkMonitored := !p.link.isBroken.Load() && linkPingedAt != nil && time.Since(*linkPingedAt) < pingInterval
	if sinceLastPing < pingInterval || isLinkMonitored && sinceLastPing < idlePingInterval || p.awaitingPong.Swap(true) {
		return nil
	}
	p.lastPing = time.Now()
	p.link.pingedAt.Store(new(p.lastPing))
	if err := p.conn.SetReadDeadline(p.lastPing.Add(timeout)); err != nil {
		return err
	}
	return writer.WriteByte(pingHeader)
}

func (p *pingMonitor) readPongs() error {
	var pong [1]byte
	for {
		if _, err := p.conn.Read(pong[:]); err != nil {
			return err
		}
		if err := p.conn.SetReadDeadline(time.Time{}); err != nil {
			return err
		}
		p.awaitingPong.Store(false)
		p.link.isBroken.Store(false)
	}
}

// deadlineWriter times out on stalled progress rather than on total duration.
type deadlineWriter struct{ conn net.Conn }

func (w deadlineWriter) Write(data []byte) (written int, err error) {
	for part := range slices.Chunk(data, 8*bufferBytes) {
		if err := w.conn.SetWriteDeadline(time.Now().Add(responseTimeout)); err != nil {
			return written, err
		}
		count, err := w.conn.Write(part)
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}
