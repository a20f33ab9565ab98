package signaling

import (
	"context"

	"github.com/galewright/galewright/internal/server/relay/control"
)

const (
	// bridgeRelayCount is how many relays a browser learns as bridges, so that it outlasts the restart of some.
	bridgeRelayCount = 3
	// bridgeQueueLength bounds the messages that wait for a relay that does not read.
	bridgeQueueLength = 256
)

// bridgedConn is the gateway.Conn of a browser whose messages a relay forwards. See package bridge.
type bridgedConn struct {
	queue chan []byte
	// cancel ends the connection once the queue is written.
	cancel context.CancelFunc
}

func (c bridgedConn) Send(payload []byte) {
	select {
	case c.queue <- payload:
	default:
		c.cancel()
	}
}

func (c bridgedConn) Close() { c.cancel() }

func (n *Node) listBridgeURLs() []string { return n.relays.SampleBridgeURLs(bridgeRelayCount) }

// serveBridge serves a bridged socket until it ends. The caller then closes relay, which ends the reading.
func (n *Node) serveBridge(ctx context.Context, relay *control.Conn, firstMessage []byte) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, h := bridgedConn{queue: make(chan []byte, bridgeQueueLength), cancel: cancel}, &socketHandler{node: n}
	h.postCall(func() { h.socket = n.gateway.OpenBridgedSocket(conn) })
	// A bridge also ends when its browser is cut off, so the end does not show that the browser has closed.
	defer h.postCall(func() { h.socket.Close() })
	h.HandleMessage(firstMessage)
	go func() {
		defer cancel()
		for {
			var report control.Report
			if relay.Read(&report) != nil {
				return
			}
			h.HandleMessage(report.BridgedMessage)
		}
	}()
	for ctx.Err() == nil || len(conn.queue) > 0 {
		select {
		case payload := <-conn.queue:
			if relay.Write(&control.Command{BridgedMessage: payload}) != nil {
				return
			}
		case <-ctx.Done():
		}
	}
}
