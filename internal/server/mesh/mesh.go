// Package mesh carries best-effort one-way messages between the nodes of a
// cluster over TCP, optionally with mutual TLS.
//
// Each (destination, channel) pair has its own queue and its own connection,
// opened on first use, so a large message delays no other channel, except among those that share one. A message
// may be lost, and may overtake older ones across a reconnection, but is never
// duplicated or truncated. A third node forwards messages around a broken link.
package mesh

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/galewright/galewright/internal/platform/wakeup"
	"github.com/galewright/galewright/internal/server/tcp"
)

const (
	// MaxMessageBytes is the largest frame. It bounds the snapshot of one shard.
	MaxMessageBytes = 512 << 20
	// maxQueueBytes is the backlog of one queue at which Send refuses messages.
	maxQueueBytes = 16 << 20
	// maxConnections limits inbound connections: four times what 256 nodes open on four channels.
	maxConnections = 4096
	// bufferBytes is the size of a connection's read or write buffer.
	bufferBytes = 32 << 10

	// dialTimeout bounds a TCP connect. It is below the kernel's first SYN
	// retransmission (1 s), so a healed partition never waits for TCP backoff.
	dialTimeout = 500 * time.Millisecond
	// redialInterval separates connection attempts: one Raft heartbeat interval.
	redialInterval = 50 * time.Millisecond
	// pingInterval is the minimum time between pings on a connection in use.
	pingInterval = 250 * time.Millisecond
	// idlePingInterval replaces it while the pings of other channels monitor the link.
	idlePingInterval = time.Second
	// responseTimeout bounds a handshake, a pong and the write of one buffer. It
	// is far above any round trip inside a cluster.
	responseTimeout = time.Second
	// loadedResponseTimeout replaces it for a pong or a handshake of a loaded node.
	loadedResponseTimeout = 4 * time.Second
)

// NodeID identifies a node. Zero is not a valid ID.
type NodeID uint64

// Channel selects the handler at the destination. It is below 126; package replication uses 0 and 1.
type Channel uint8

// Handler receives one message and owns payload afterwards. Calls may be
// concurrent. Blocking delays later messages of that sender on that channel.
type Handler func(from NodeID, payload []byte)

// Config configures a [Mesh].
type Config struct {
	ID NodeID
	// ClusterID must be equal at both ends of a connection.
	ClusterID string
	// Listener accepts plain TCP connections. The mesh closes it.
	Listener net.Listener
	// Dial defaults to the host's TCP stack.
	Dial tcp.DialFunc
	// TLS, if set, serves both directions, and client certificates are required.
	// ClientCAs defaults to RootCAs, and ServerName to the dialed host.
	TLS *tls.Config
	// BatchedChannels are subject to [Mesh.SetSchedule] and [Mesh.ShareConnections].
	BatchedChannels []Channel
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Stats holds counters since the start.
type Stats struct {
	SentMessages, DroppedMessages, OpenedConnections uint64
}

// Mesh is one node's endpoint. Its methods are safe for concurrent use.
type Mesh struct {
	config   Config
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	handlers [256]atomic.Pointer[Handler]

	disconnectHandlers [256]atomic.Pointer[func(from NodeID)]

	sentMessages, droppedMessages, openedConnections atomic.Uint64

	schedule          atomic.Pointer[Schedule]
	isLoaded          atomic.Bool
	sharesConnections atomic.Bool

	// mutex protects the maps and orders the start of a sender before Close.
	mutex     sync.Mutex
	addresses map[NodeID]string
	senders   map[route]*sender
	links     map[NodeID]*link
	// addressSenders serve SendToAddress.
	addressSenders map[addressRoute]*sender
}

type route struct {
	to      NodeID
	channel Channel
}

type addressRoute struct {
	route
	address string
}

// New starts accepting connections on config.Listener.
func New(config Config) (*Mesh, error) {
	if config.ID == 0 || config.ClusterID == "" || config.Listener == nil {
		return nil, errors.New("mesh: ID, ClusterID and Listener are required")
	}
	if config.Dial == nil {
		config.Dial = tcp.Dial
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	m := &Mesh{
		config: config, addresses: map[NodeID]string{}, senders: map[route]*sender{}, links: map[NodeID]*link{},
		addressSenders: map[addressRoute]*sender{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.workers.Go(func() { tcp.Serve(m.ctx, config.Listener, maxConnections, m.serveConnection) })
	return m, nil
}

// ID returns the local node's ID.
func (m *Mesh) ID() NodeID { return m.config.ID }

// ClusterID returns the ID of the cluster.
func (m *Mesh) ClusterID() string { return m.config.ClusterID }

// Handle sets the handler of channel. Messages without a handler are dropped.
func (m *Mesh) Handle(channel Channel, handler Handler) { m.handlers[channel].Store(&handler) }

// HandleDisconnect sets the function that is called when an inbound connection of channel
// has ended, after its last message. The sender may have exited, or may have reconnected.
func (m *Mesh) HandleDisconnect(channel Channel, handler func(from NodeID)) {
	m.disconnectHandlers[channel].Store(&handler)
}

// SetAddress sets the address of node id. A connection to another address is replaced before its next
// write, since a replaced process may still answer there.
func (m *Mesh) SetAddress(id NodeID, address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addresses[id] = address
}

func (m *Mesh) getAddress(id NodeID) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.addresses[id]
}

// Send queues payload, which the caller must not modify afterwards. It never
// blocks and never calls a handler, even if to is the local node. It returns
// false if to has no address, the queue is full, payload reaches
// MaxMessageBytes or the mesh is closed.
func (m *Mesh) Send(to NodeID, channel Channel, payload []byte) bool {
	s := m.getSender(m.selectConnection(route{to, channel}))
	if s != nil && s.link.isBroken.Load() {
		if intermediary := m.findIntermediary(to); intermediary != 0 {
			s.wakeup.Notify() // The sender keeps trying the direct link.
			return m.sendThrough(intermediary, route{to, channel}, payload)
		}
	}
	return m.enqueue(s, queuedMessage{channel, payload})
}

// SendToAddress is [Mesh.Send] for a second process with the ID of node to, at address. It has
// a connection of its own, is never forwarded, and does not affect other messages to that node.
func (m *Mesh) SendToAddress(to NodeID, address string, channel Channel, payload []byte) bool {
	return m.enqueue(m.getAddressSender(addressRoute{route{to, channel}, address}), queuedMessage{channel, payload})
}

func (m *Mesh) getAddressSender(r addressRoute) *sender {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		return nil
	}
	s := m.addressSenders[r]
	if s == nil {
		s = &sender{mesh: m, route: r.route, fixedAddress: r.address, link: new(link), wakeup: wakeup.NewSignal()}
		m.addressSenders[r] = s
		m.workers.Go(s.run)
	}
	return s
}

func (m *Mesh) enqueue(s *sender, message queuedMessage) bool {
	if s == nil || len(message.payload) >= MaxMessageBytes || !s.enqueue(message) {
		m.droppedMessages.Add(1)
		return false
	}
	return true
}

func (m *Mesh) getSender(r route) *sender {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		return nil
	}
	s := m.senders[r]
	if s == nil && (r.to == m.config.ID || m.addresses[r.to] != "") {
		m.links[r.to] = cmp.Or(m.links[r.to], new(link))
		s = &sender{mesh: m, route: r, link: m.links[r.to], wakeup: wakeup.NewSignal()}
		m.senders[r] = s
		m.workers.Go(s.run)
	}
	return s
}

func (m *Mesh) deliver(from NodeID, channel Channel, payload []byte) {
	if channel&forwardedFlag != 0 {
		m.forwardedMessageReceived(from, channel&^forwardedFlag, payload)
	} else if channel == sharedChannel {
		m.deliverSharedMessage(from, payload)
	} else if handler := m.handlers[channel].Load(); handler != nil {
		(*handler)(from, payload)
	}
}

// Stats returns the current counters.
func (m *Mesh) Stats() Stats {
	return Stats{m.sentMessages.Load(), m.droppedMessages.Load(), m.openedConnections.Load()}
}

// Close drops queued messages, closes all sockets and waits for running handlers.
func (m *Mesh) Close() error {
	err := m.config.Listener.Close()
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.workers.Wait()
	return err
}

// SetLoaded gives connections longer to answer. Replacing one that is only slow
// would lose its messages, cost a TLS handshake, and start elections at its other end.
func (m *Mesh) SetLoaded(isLoaded bool) { m.isLoaded.Store(isLoaded) }

func (m *Mesh) getResponseTimeout() time.Duration {
	if m.isLoaded.Load() {
		return loadedResponseTimeout
	}
	return responseTimeout
}
