package bridge

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

const (
	// RendezvousPath is the URL path of the rendezvous on a relay's TCP and TLS ports.
	// The other half is web/src/worker/rendezvous-link.ts.
	RendezvousPath = "/v1/rendezvous"
	// webSocketIdleTimeout closes a WebSocket on which no authentic message arrives. It covers two lost refreshes.
	webSocketIdleTimeout = 30 * time.Second
	// maxUpgradeSize leaves room for the cookies that a browser adds.
	maxUpgradeSize = 32 << 10
	// maxQueuedPacketCount packets hold the largest signal.
	maxQueuedPacketCount = 64
)

// WebSocket carries one packet of the rendezvous in each message, for a browser, which has no datagram socket.
type WebSocket struct{ queue chan ws.Frame }

// PacketHandler reports whether packet is authentic.
type PacketHandler func(socket *WebSocket, packet []byte) bool

// SendPacket queues packet, which must not be modified afterwards. It drops it if the queue is full.
func (w *WebSocket) SendPacket(packet []byte) { w.queueFrame(ws.NewBinaryFrame(packet)) }

func (w *WebSocket) queueFrame(frame ws.Frame) {
	select {
	case w.queue <- frame:
	default:
	}
}

// IsUpgradeRequest blocks until a connection's first bytes show whether it speaks HTTP. TURN starts with a STUN request.
func IsUpgradeRequest(reader *bufio.Reader) bool {
	const prefix = http.MethodGet + " "
	start, _ := reader.Peek(len(prefix))
	return string(start) == prefix
}

// ServeWebSocket upgrades conn, which reader buffers, and passes each of its messages to handlePacket. It closes conn
// after a message of more than maxPacketSize bytes. Any origin may connect, because the packets authenticate themselves.
func ServeWebSocket(conn net.Conn, reader io.Reader, maxPacketSize int, handlePacket PacketHandler) {
	upgrader := ws.Upgrader{OnRequest: func(uri []byte) error {
		if string(uri) != RendezvousPath {
			return ws.RejectConnectionError(ws.RejectionStatus(http.StatusNotFound))
		}
		return nil
	}}
	request := struct {
		io.Reader
		io.Writer
	}{io.LimitReader(reader, maxUpgradeSize), conn}
	if _, err := upgrader.Upgrade(request); err != nil {
		return
	}
	socket := &WebSocket{queue: make(chan ws.Frame, maxQueuedPacketCount)}
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { socket.writeFrames(ctx, conn) })
	socket.readMessages(conn, reader, maxPacketSize, handlePacket)
	cancel()
	conn.Close()
	writer.Wait()
}

func (w *WebSocket) readMessages(conn net.Conn, source io.Reader, maxPacketSize int, handlePacket PacketHandler) {
	reader := wsutil.NewServerSideReader(source)
	for deadline := time.Now().Add(webSocketIdleTimeout); conn.SetDeadline(deadline) == nil; {
		header, err := reader.NextFrame()
		if err != nil || header.OpCode == ws.OpClose {
			return
		}
		payload, err := io.ReadAll(io.LimitReader(reader, int64(maxPacketSize)+1))
		if err != nil || len(payload) > maxPacketSize {
			return
		}
		if header.OpCode == ws.OpPing {
			w.queueFrame(ws.NewPongFrame(payload))
		}
		if header.OpCode == ws.OpBinary && handlePacket(w, payload) {
			deadline = time.Now().Add(webSocketIdleTimeout)
		}
	}
}

func (w *WebSocket) writeFrames(ctx context.Context, conn net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-w.queue:
			if _, err := conn.Write(ws.MustCompileFrame(frame)); err != nil {
				conn.Close()
				return
			}
		}
	}
}
