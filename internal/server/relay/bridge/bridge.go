// Package bridge lets a browser reach signaling through a relay's UDP port. A page's WebSockets follow the default
// route, but its peer connections try every interface. The browser opens a data channel to the relay, which passes
// each message to a signaling node.
//
// The relay is a lite ICE agent with fixed credentials, so the browser needs no exchange of descriptions: the
// bridge's URL holds all that it must know.
//
// The package also serves the WebSocket on which a browser reaches the relay's rendezvous.
package bridge

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// usernamePrefix is the bridge's ICE username fragment and the separator. The browser's own fragment follows.
	usernamePrefix = "bridge:"
	// maxConnectionCount bounds a relay's memory. Few browsers need a bridge at once.
	maxConnectionCount = 512
	// maxAddressCount bounds the interfaces and NAT mappings of one connection.
	maxAddressCount = 16
)

// Config configures a [Server].
type Config struct {
	// SendPacket sends from the relay's UDP port. It must not retain packet.
	SendPacket func(destination netip.AddrPort, packet []byte)
	// DialNode opens a control connection to any signaling node.
	DialNode func(ctx context.Context) (net.Conn, error)
}

// Server serves the bridged connections of one relay. It is safe for concurrent use.
type Server struct {
	config      Config
	certificate tls.Certificate
	// password is the ICE password. Nodes give it only to browsers with a valid token.
	password   string
	ctx        context.Context
	goroutines sync.WaitGroup

	// mutex protects the fields below, and the addresses of each connection.
	mutex        sync.Mutex
	byUsername   map[string]*connection
	byAddress    map[netip.AddrPort]*connection
	lastSequence uint64
}

// New returns a Server whose connections end with ctx.
func New(ctx context.Context, config Config) (*Server, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("bridge: generate the DTLS certificate: %w", err)
	}
	return &Server{
		config: config, certificate: certificate, password: rand.Text(), ctx: ctx,
		byUsername: map[string]*connection{}, byAddress: map[netip.AddrPort]*connection{},
	}, nil
}

// FormatURL returns the URL by which a browser dials the bridge at address. See web/src/paths/bridge.ts.
func (s *Server) FormatURL(address netip.AddrPort) string {
	return fmt.Sprintf("%s//%s?password=%s&fingerprint=%X",
		wire.BridgeScheme, address, s.password, sha256.Sum256(s.certificate.Certificate[0]))
}

// Wait returns once all connections have ended. The context of [New] must have ended.
func (s *Server) Wait() {
	// A check that has seen the context alive has started its goroutine when it releases the mutex.
	s.mutex.Lock()
	s.byUsername = nil
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// HandleCheck answers message if it is a connectivity check for the bridge, and reports whether it is.
func (s *Server) HandleCheck(source netip.AddrPort, message *stun.Message) bool {
	if message.Type != stun.BindingRequest {
		return false
	}
	attribute, _ := message.Attributes.Get(stun.AttrUsername)
	username := string(attribute.Value)
	if !strings.HasPrefix(username, usernamePrefix) {
		return false
	}
	integrity := stun.NewShortTermIntegrity(s.password)
	if integrity.Check(message) != nil || !s.registerAddress(username, source) {
		return true
	}
	mapped := &stun.XORMappedAddress{IP: source.Addr().AsSlice(), Port: int(source.Port())}
	if response, err := stun.Build(
		stun.NewTransactionIDSetter(message.TransactionID), stun.BindingSuccess, mapped, integrity, stun.Fingerprint,
	); err == nil {
		s.config.SendPacket(source, response.Raw)
	}
	return true
}

// registerAddress adds source to the connection of username, which it may create. It returns false at a limit.
func (s *Server) registerAddress(username string, source netip.AddrPort) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.byUsername[username]
	if owner := s.byAddress[source]; owner != nil {
		return owner == c
	}
	if c == nil {
		if s.ctx.Err() != nil || len(s.byUsername) == maxConnectionCount && !s.evictConnectionLocked(getNetwork(source)) {
			return false
		}
		ctx, cancel := context.WithCancel(s.ctx)
		s.lastSequence++
		c = newConnection(s)
		c.username, c.network, c.sequence, c.cancel = username, getNetwork(source), s.lastSequence, cancel
		s.byUsername[username] = c
		s.goroutines.Go(func() {
			// The browser learns of a failure by the closed channel, and dials again.
			_ = c.forwardMessages(ctx)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.removeConnectionLocked(c)
		})
	}
	if len(c.addresses) == maxAddressCount {
		return false
	}
	c.addresses, s.byAddress[source] = append(c.addresses, source), c
	return true
}

// removeConnectionLocked ends c. It may be called repeatedly.
func (s *Server) removeConnectionLocked(c *connection) {
	if c.cancel(); s.byUsername[c.username] == c {
		delete(s.byUsername, c.username)
	}
	for _, address := range c.addresses {
		delete(s.byAddress, address)
	}
	c.addresses = nil
}

// HandleRecord takes packet if it is DTLS (RFC 7983) from an address that has passed a check, and reports whether it is.
func (s *Server) HandleRecord(source netip.AddrPort, packet []byte) bool {
	const minContentType, maxContentType = 20, 63
	if len(packet) == 0 || packet[0] < minContentType || packet[0] > maxContentType {
		return false
	}
	s.mutex.Lock()
	c := s.byAddress[source]
	s.mutex.Unlock()
	if c != nil {
		c.handleRecord(source, packet)
	}
	return c != nil
}
