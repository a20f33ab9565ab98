package wsloop

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/gobwas/ws"
)

const (
	// maxBacklogSize is the unwritten output, in bytes, beyond which a further message aborts the socket.
	// The largest message does not count, because one update can exceed this.
	maxBacklogSize = 1 << 20
	// writeTimeout aborts a socket whose peer does not read. It lets 8 MiB cross a 1 Mbit/s link.
	writeTimeout = 90 * time.Second
	// closeTimeout bounds the delivery of a closing socket's last messages: a
	// satellite round trip and one retransmission.
	closeTimeout = 2 * time.Second
)

// Conn is one WebSocket. Its exported methods are safe for concurrent use, and
// neither block nor call the handler.
type Conn struct {
	// upgradedAt is zero for a client.
	upgradedAt time.Time

	loop *loop
	// outbox is protected by loop.mutex. The other fields belong to the loop's goroutine.
	outbox outbox

	stream    stream
	transport *transport
	// secured converts between frames and the bytes in transport.
	secured io.ReadWriter
	buffers tlsBuffers
	decoder decoder
	open    OpenFunc
	handler Handler
	// largestPayloadSize is the largest since the output was last empty.
	largestPayloadSize int
	// writeTimer runs while transport has output that stream did not accept.
	writeTimer               *time.Timer
	hasSentClose, isReleased bool
	isGoingAway              bool
}

// outbox holds what other goroutines have requested since the last round.
type outbox struct {
	payloads                                   [][]byte
	isScheduled, isReady, isClosing, isAborted bool
}

// Send queues one binary message, and owns payload afterwards.
func (c *Conn) Send(payload []byte) {
	c.updateOutbox(func() { c.outbox.payloads = append(c.outbox.payloads, payload) })
}

// Close starts the closing handshake after the queued messages. Later input is discarded.
func (c *Conn) Close() { c.updateOutbox(func() { c.outbox.isClosing = true }) }

// Abort closes the socket without sending anything more.
func (c *Conn) Abort() { c.updateOutbox(func() { c.outbox.isAborted = true }) }

// IsGoingAway reports whether the other end has closed the socket with status 1001, as a browser does
// for a page that ends. Only the handler may call it.
func (c *Conn) IsGoingAway() bool { return c.isGoingAway }

// markReady replaces the poller for a stream that has no descriptor.
func (c *Conn) markReady() { c.updateOutbox(func() { c.outbox.isReady = true }) }

func (c *Conn) updateOutbox(change func()) {
	c.loop.mutex.Lock()
	defer c.loop.mutex.Unlock()
	change()
	if !c.outbox.isScheduled {
		c.outbox.isScheduled = true
		c.loop.scheduled = append(c.loop.scheduled, c)
	}
}

func (c *Conn) takeOutbox() (taken outbox) {
	c.loop.mutex.Lock()
	defer c.loop.mutex.Unlock()
	taken, c.outbox = c.outbox, outbox{}
	return taken
}

func (c *Conn) serveOutbox() {
	if c.handler == nil {
		c.loop.conns[c] = struct{}{}
		c.handler, c.open = c.open(c), nil
		if c.stream.start() != nil {
			c.release()
		}
	}
	requested := c.takeOutbox()
	if requested.isAborted {
		c.release()
	}
	for _, payload := range requested.payloads {
		c.appendFrame(ws.NewBinaryFrame(payload))
	}
	if requested.isClosing {
		c.appendCloseFrame(ws.StatusNormalClosure, "")
	}
	c.flushFrames()
	if requested.isReady {
		c.handleReadiness()
	}
}

// handleReadiness reads once, and writes what is pending.
func (c *Conn) handleReadiness() {
	if c.isReleased {
		return
	}
	length, err := c.stream.read(c.loop.input[:])
	c.transport.input = c.loop.input[:length]
	backlogSize, isBorrowed := len(c.transport.output), c.buffers.borrowMemory(c.loop.records[:])
	for err == nil {
		length, err = c.secured.Read(c.loop.plaintext[:])
		if err := c.decoder.decodeFrames(c.loop.plaintext[:length], c.handleFrame); err != nil {
			c.appendCloseFrame(ws.StatusProtocolError, err.Error())
		}
	}
	c.buffers.releaseMemory(isBorrowed)
	// TLS answers key updates by itself, which the check in appendFrame does not cover.
	hasOverflowed := len(c.transport.output) > max(backlogSize, maxBacklogSize)
	c.flushFrames()
	if hasOverflowed || !errors.Is(err, errNoInput) {
		c.release()
	}
}

func (c *Conn) handleFrame(opCode ws.OpCode, payload []byte) {
	switch {
	case opCode == ws.OpClose:
		status, _ := ws.ParseCloseFrameData(payload)
		c.isGoingAway = status == ws.StatusGoingAway
		c.appendCloseFrame(ws.StatusNormalClosure, "")
		c.flushFrames()
		c.release()
	case opCode == ws.OpPing:
		c.appendFrame(ws.NewPongFrame(payload))
	case opCode.IsData() && c.isOpen():
		c.handler.HandleMessage(payload)
	}
}

func (c *Conn) isOpen() bool { return !c.hasSentClose && !c.isReleased }

// appendCloseFrame leaves the stream open for the peer's answer, because closing it
// with unread input would reset the connection and discard the last messages.
func (c *Conn) appendCloseFrame(status ws.StatusCode, reason string) {
	if c.isOpen() {
		c.appendFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(status, reason)))
		c.hasSentClose = true
		time.AfterFunc(closeTimeout, c.Abort)
	}
}

// appendFrame uses the loop's buffer, so flushFrames must follow before another socket is served.
func (c *Conn) appendFrame(frame ws.Frame) {
	if len(c.transport.output)+c.loop.frames.Len()-c.largestPayloadSize > maxBacklogSize {
		c.release()
	}
	if !c.isOpen() {
		return
	}
	if c.decoder.state.ClientSide() {
		frame = ws.MaskFrameInPlace(frame)
	}
	c.largestPayloadSize = max(c.largestPayloadSize, len(frame.Payload))
	_ = ws.WriteFrame(&c.loop.frames, frame) // A bytes.Buffer has no failure case.
}

func (c *Conn) flushFrames() {
	defer c.loop.frames.Reset()
	if c.isReleased || c.loop.frames.Len()+len(c.transport.output) == 0 {
		return
	}
	isBorrowed := len(c.transport.output) == 0
	if isBorrowed {
		c.transport.output = c.loop.output[:0]
	}
	_, err := c.loop.frames.WriteTo(c.secured)
	if err == nil {
		err = c.writeOutput()
	}
	if isBorrowed {
		c.transport.output = bytes.Clone(c.transport.output)
	}
	if err != nil {
		c.release()
	}
}

func (c *Conn) writeOutput() error {
	length, err := c.stream.write(c.transport.output)
	c.loop.group.sentByteCount.Add(int64(length))
	if c.transport.output = c.transport.output[length:]; len(c.transport.output) == 0 {
		c.discardOutput()
	} else if c.writeTimer == nil {
		c.writeTimer = time.AfterFunc(writeTimeout, c.Abort)
	}
	return err
}

func (c *Conn) discardOutput() {
	if c.writeTimer != nil {
		c.writeTimer.Stop()
	}
	c.transport.output, c.writeTimer, c.largestPayloadSize = nil, nil, 0
}

// release closes the stream and tells the handler. It may be called repeatedly.
func (c *Conn) release() {
	if c.isReleased {
		return
	}
	c.isReleased = true
	c.discardOutput()
	c.stream.close()
	delete(c.loop.conns, c)
	c.handler.HandleClose()
	c.loop.group.openCount.Add(-1)
}
