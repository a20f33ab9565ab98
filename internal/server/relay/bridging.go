package relay

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/galewright/galewright/internal/server/relay/bridge"
	"github.com/galewright/galewright/internal/server/tcp"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

func (s *Server) startBridge(ctx context.Context) (err error) {
	// mutex protects writer.
	var mutex sync.Mutex
	writer := s.engine.NewWriter()
	sendPacket := func(destination netip.AddrPort, packet []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		if listener := s.findListener(turnwire.GetFamily(destination.Addr())); listener != nil {
			s.transmit(writer, endpoint{address: destination, socket: listener.socket}, packet)
			writer.Flush()
		}
	}
	if s.bridge, err = bridge.New(ctx, bridge.Config{SendPacket: sendPacket, DialNode: s.dialAnyNode}); err == nil {
		s.goroutines.Go(func() {
			<-ctx.Done()
			s.bridge.Wait()
		})
	}
	return err
}

func (s *Server) listBridgeURLs() []string {
	var urls []string
	for _, address := range s.ListUDPAddresses() {
		urls = append(urls, s.bridge.FormatURL(address))
	}
	return urls
}

// dialAnyNode tries the signaling nodes in random order.
func (s *Server) dialAnyNode(ctx context.Context) (net.Conn, error) {
	s.mutex.Lock()
	addresses := slices.Collect(maps.Keys(s.dialers))
	s.mutex.Unlock()
	for _, index := range rand.Perm(len(addresses)) {
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		socket, err := s.config.Dial(dialContext, addresses[index])
		cancel()
		if err == nil {
			return tcp.SecureClient(socket, s.config.ControlTLS, addresses[index]), nil
		}
	}
	return nil, errors.New("relay: no signaling node accepts a connection")
}
