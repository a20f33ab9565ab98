package signaling

import (
	"cmp"
	"encoding/json"
	"math"
	"time"

	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/wsloop"
	"github.com/galewright/galewright/internal/wire"
)

// endpointRelayCount is enough to tell a site's firewall from the failure of one relay.
const endpointRelayCount = 3

// servePeers accepts any origin: the credential is the token in the hello, never a cookie.
func (n *Node) servePeers() {
	n.sockets.Serve(n.ctx, wsloop.ServerConfig{
		Listener: n.config.ClientListener, TLS: n.config.ClientTLS, Path: wire.SocketPath,
		Documents:          map[string]func() []byte{wire.EndpointsPath: n.encodeEndpoints},
		MaxConnectionCount: cmp.Or(n.config.MaxConnectionCount, math.MaxInt), Open: n.openSocket, Logger: n.config.Logger,
	})
}

func (n *Node) encodeEndpoints() []byte {
	endpoints := wire.Endpoints{NodeURLs: n.listClientURLs(), Relays: []wire.RelayEndpoint{}, UnixMs: time.Now().UnixMilli()}
	for _, urls := range n.relays.SampleURLs(endpointRelayCount) {
		endpoints.Relays = append(endpoints.Relays, wire.RelayEndpoint{URLs: urls})
	}
	encoded, _ := json.Marshal(endpoints) // Strings and integers have no failure case.
	return encoded
}

// GetPeerSentByteCount returns the bytes that the node has written to the peers' sockets.
func (n *Node) GetPeerSentByteCount() int64 { return n.sockets.GetSentByteCount() }

// socketHandler passes one socket's input to the gateway.
type socketHandler struct {
	node *Node
	// socket belongs to node.gatewayCalls.
	socket *gateway.Socket
}

func (n *Node) openSocket(conn *wsloop.Conn) wsloop.Handler {
	h := &socketHandler{node: n}
	h.postCall(func() { h.socket = n.gateway.OpenSocket(conn) })
	return h
}

func (h *socketHandler) HandleMessage(payload []byte) {
	h.postCall(func() { h.socket.HandleMessage(payload) })
}

func (h *socketHandler) HandleClose() { h.postCall(func() { h.socket.Close() }) }

func (h *socketHandler) postCall(call func()) { h.node.gatewayCalls.post(h.node.socketLane, call) }
