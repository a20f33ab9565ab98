package signaling

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/coder/websocket"
)

const (
	// maxBacklogSize is the unwritten output, in bytes, beyond which a socket is
	// aborted. The peer loses nothing: its next socket starts with one update.
	maxBacklogSize = 1 << 20
	// writeTimeout aborts a socket whose peer does not read. It lets the largest
	// message cross a 1 Mbit/s link.
	writeTimeout = 90 * time.Second
	// closeTimeout bounds the delivery of a closing socket's last messages: a
	// satellite round trip and one retransmission.
	closeTimeout = 2 * time.Second
)

// socketConn is the write side of a socket. It implements [gateway.Conn], and has
// a goroutine only while there is something to write.
type socketConn struct {
	webSocket *websocket.Conn
	transport net.Conn
	// closed is closed once the transport is.
	closed chan struct{}

	mutex       sync.Mutex // protects the fields below
	backlog     [][]byte
	backlogSize int
	isWriting   bool
	isClosing   bool
}

func (c *socketConn) Send(payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.backlogSize > maxBacklogSize {
		c.abort()
		return
	}
	c.backlog = append(c.backlog, payload)
	c.backlogSize += len(payload)
	c.startWriterLocked()
}

func (c *socketConn) Close() {
	time.AfterFunc(closeTimeout, c.abort)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosing = true
	c.startWriterLocked()
}

// abort makes pending and later reads and writes fail. It does not block.
func (c *socketConn) abort() {
	transport := c.transport
	if secured, isTLS := transport.(*tls.Conn); isTLS {
		transport = secured.NetConn() // Closing the TLS layer would write an alert first.
	}
	transport.Close()
}

func (c *socketConn) startWriterLocked() {
	if !c.isWriting {
		c.isWriting = true
		go c.writeBacklog()
	}
}

func (c *socketConn) writeBacklog() {
	for {
		payloads, isClosing := c.takeBacklog()
		for _, payload := range payloads {
			if c.writeMessage(payload) != nil {
				c.abort()
			}
		}
		if isClosing {
			_ = c.webSocket.Close(websocket.StatusNormalClosure, "") // The transport is closed on failure too.
			close(c.closed)
		}
		if isClosing || len(payloads) == 0 {
			return
		}
	}
}

func (c *socketConn) takeBacklog() (payloads [][]byte, isClosing bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payloads, c.backlog, c.backlogSize = c.backlog, nil, 0
	c.isWriting = c.isClosing || len(payloads) > 0
	return payloads, c.isClosing
}

func (c *socketConn) writeMessage(payload []byte) error {
	timeout := time.AfterFunc(writeTimeout, c.abort)
	defer timeout.Stop()
	return c.webSocket.Write(context.Background(), websocket.MessageBinary, payload)
}
