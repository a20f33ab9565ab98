package signaling

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/wsloop"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// endpointRelayCount is enough to tell a site's firewall from the failure of one relay.
const endpointRelayCount = 3

// servePeers accepts any origin: the credential is the token in the hello, never a cookie.
func (n *Node) servePeers() {
	n.startup.waitUntilOver()
	n.sockets.Serve(n.ctx, wsloop.ServerConfig{
		Listener:           n.config.ClientListener,
		TLS:                n.config.ClientTLS,
		Path:               wire.SocketPath,
		Subprotocol:        wire.Subprotocol,
		DeferrableProtocol: wire.DeferrableProtocol,
		IsBacklogged:       n.load.isBacklogged.Load,
		StartedAt:          time.Now(),
		Documents:          map[string]func(*http.Request) []byte{wire.EndpointsPath: n.encodeEndpoints},
		Subtree:            wsloop.Subtree{Path: files.ParticipantPath, Handler: n.files.NewParticipantHandler()},
		MaxConnectionCount: n.maxConnectionCount,
		Open:               n.openSocket,
		Logger:             n.config.Logger,
	})
}

func (n *Node) encodeEndpoints(request *http.Request) []byte {
	endpoints := wire.Endpoints{
		NodeURLs: n.listClientURLs(), Relays: []wire.RelayEndpoint{}, UnixMs: n.GetClusterTime().UnixMilli(),
		RegistryAvailable: new(n.isRegistryAvailable()),
	}
	endpoints.Relays = append(endpoints.Relays, n.relays.SampleEndpoints(endpointRelayCount)...)
	if endpoints.NodeRegions = n.describeRegions().OfNodes; endpoints.NodeRegions != nil {
		endpoints.LacksRegionRedundancy = len(n.ListRegionProblems()) > 0
	}
	if bearer, hasToken := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer "); hasToken {
		endpoints.TokenStatus = n.getTokenStatus(bearer)
	}
	encoded, _ := json.Marshal(endpoints) // Strings and integers have no failure case.
	return encoded
}

// isRegistryAvailable relies on a leader stepping down when it loses its majority.
func (n *Node) isRegistryAvailable() bool {
	shards := n.replication.GetStatus().Shards
	return len(shards) > 0 && !slices.ContainsFunc(shards, func(shard core.ShardStatus) bool { return shard.Leader == 0 })
}

func (n *Node) getTokenStatus(bearer string) string {
	switch _, err := n.config.Keys.Verify(bearer, n.GetClusterTime()); {
	case err == nil:
		return "valid"
	case errors.Is(err, token.ErrExpired):
		return "expired"
	case errors.Is(err, token.ErrNotYetValid):
		return "not_yet_valid"
	default:
		return "invalid"
	}
}

// GetPeerSentByteCount returns the bytes that the node has written to the peers' sockets.
func (n *Node) GetPeerSentByteCount() int64 { return n.sockets.GetSentByteCount() }

// socketHandler passes one socket's input to the gateway.
type socketHandler struct {
	node *Node
	conn *wsloop.Conn
	// socket belongs to node.gatewayCalls.
	socket *gateway.Socket
}

func (n *Node) openSocket(conn *wsloop.Conn) wsloop.Handler {
	h := &socketHandler{node: n, conn: conn}
	h.postCall(func() {
		h.socket = n.gateway.OpenSocket(conn)
		h.socket.AddOpeningDelay(time.Since(conn.GetUpgradeTime()))
	})
	return h
}

func (h *socketHandler) HandleSubprotocols(header string) {
	if hello := wire.ParseEarlyHello(header); hello != nil {
		h.postCall(func() { h.socket.HandleEarlyHello(hello) })
	}
}

func (h *socketHandler) HandleMessage(payload []byte) {
	h.postCall(func() { h.socket.HandleMessage(payload) })
}

// HandleClose takes a browser's close frame for the farewell that a terminated worker cannot send.
func (h *socketHandler) HandleClose() {
	if h.conn.IsGoingAway() {
		h.postCall(func() { h.socket.HandleFarewell() })
	} else {
		h.postCall(func() { h.socket.HandleClose() })
	}
}

func (h *socketHandler) postCall(call func()) { h.node.gatewayCalls.post(h.node.socketSemaphore, call) }
