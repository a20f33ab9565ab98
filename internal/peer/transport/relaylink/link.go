// Package relaylink carries the packets of a relay's rendezvous, as STUN indications on its TURN ports. It sends over UDP
// from every uplink, and over TLS or TCP while UDP is not answered. It repeats no packet but for a new nonce or stream.
package relaylink

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// udpHeadStart is how long the relay may stay silent before it is dialed too (RFC 8305).
	udpHeadStart = 250 * time.Millisecond
	// A silent stream is replaced after minRedialDelay, and then after twice the silence, up to maxRedialDelay.
	minRedialDelay, maxRedialDelay = time.Second, 20 * time.Second
	// streamQueueLength holds the parts of the largest signal.
	streamQueueLength = 64
)

// Config describes a Link.
type Config struct {
	Access *network.Access
	Clock  clock.Clock
	// TLS verifies a turns: server. Nil selects the system's roots.
	TLS network.TLSSource
	// URLs are the turn: and turns: URLs of one relay.
	URLs []string
	// Receive owns its argument. It is called from any goroutine, without a lock, and may be called after Close.
	Receive func(packet []byte)
}

// Link is a connection to one relay. Its methods are safe for concurrent use, and do not block.
type Link struct {
	config       Config
	ctx          context.Context
	cancel       context.CancelFunc
	stopWatching func()
	// streamServer is the relay's TLS server or else its TCP server, or nil.
	streamServer *stun.URI

	// mutex protects the fields below, and those of the sockets.
	mutex      sync.Mutex
	udpServers []netip.AddrPort
	sockets    []*socket
	streams    []*stream
	// newest is the last packet that was sent. unansweredSince is clock.Never if the relay has been heard since.
	newest          []byte
	unansweredSince time.Duration
	dialTimer       clock.Timer
}

// socket is a UDP socket on one address of an uplink.
type socket struct {
	uplink  network.Uplink
	address netip.Addr
	conn    network.Socket
	// nonce is the relay's for the socket's public address, or nil. The next may replace it from renewableAt.
	nonce       []byte
	renewableAt time.Duration
}

// Open returns a Link without waiting for the network.
func Open(config Config) *Link {
	l := &Link{config: config, unansweredSince: clock.Never}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, url := range config.URLs {
		switch uri, err := stun.ParseURI(url); {
		case err != nil:
		case uri.Proto != stun.ProtoTypeTCP:
			l.addUDPServerLocked(uri)
		case l.streamServer == nil || uri.IsSecure() && !l.streamServer.IsSecure():
			l.streamServer = uri
		}
	}
	l.updateSocketsLocked()
	l.stopWatching = config.Access.WatchUplinks(func() {
		l.runLocked(func() {
			l.updateSocketsLocked()
			l.sendDatagramsLocked(l.sockets...)
		})
	})
	return l
}

// runLocked calls action unless the link is closed.
func (l *Link) runLocked(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.ctx.Err() == nil {
		action()
	}
}

func (l *Link) addUDPServerLocked(uri *stun.URI) {
	if ip, err := netip.ParseAddr(uri.Host); err == nil {
		l.udpServers = append(l.udpServers, netip.AddrPortFrom(ip.Unmap(), uint16(uri.Port)))
		return
	}
	go func() {
		// After a failure the streams remain, whose dials look the name up again.
		addresses, _ := l.config.Access.LookupHost(l.ctx, uri.Host)
		l.runLocked(func() {
			for _, ip := range addresses {
				l.udpServers = append(l.udpServers, netip.AddrPortFrom(ip.Unmap(), uint16(uri.Port)))
			}
			l.updateSocketsLocked()
			l.sendDatagramsLocked(l.sockets...)
		})
	}()
}

// findServerLocked returns the first UDP server that address of uplink reaches, or an invalid one.
func (l *Link) findServerLocked(uplink network.Uplink, address netip.Addr) netip.AddrPort {
	for _, server := range l.udpServers {
		if source, _ := uplink.SelectAddress(server.Addr()); source == address && (server.Addr().IsLoopback() || !address.IsLoopback()) {
			return server
		}
	}
	return netip.AddrPort{}
}

func (l *Link) updateSocketsLocked() {
	removed := l.sockets
	l.sockets = nil
	for _, uplink := range l.config.Access.ListUplinks() {
		for _, address := range uplink.Addresses {
			if index := slices.IndexFunc(removed, func(s *socket) bool { return s.address == address && s.uplink.IsSameDevice(uplink) }); index >= 0 {
				removed[index].uplink, l.sockets = uplink, append(l.sockets, removed[index])
				removed = slices.Delete(removed, index, index+1)
			} else if l.findServerLocked(uplink, address).IsValid() {
				l.openSocketLocked(uplink, address)
			}
		}
	}
	for _, s := range removed {
		s.conn.Close()
	}
}

// openSocketLocked treats a failure as an uplink that loses all packets.
func (l *Link) openSocketLocked(uplink network.Uplink, address netip.Addr) {
	s := &socket{uplink: uplink, address: address}
	var err error
	s.conn, err = l.config.Access.ListenUDP(uplink.Name, address, func(datagram []byte, source netip.AddrPort) {
		var packet []byte
		l.runLocked(func() {
			if slices.Contains(l.udpServers, source) {
				packet = l.handleDatagramLocked(s, datagram)
			}
		})
		if packet != nil {
			l.config.Receive(packet)
		}
	})
	if err == nil {
		l.sockets = append(l.sockets, s)
	}
}

// handleDatagramLocked returns the packet in datagram, or nil.
func (l *Link) handleDatagramLocked(s *socket, datagram []byte) []byte {
	nonce, packet := parseIndication(datagram)
	if nonce == nil && packet == nil {
		return nil
	}
	l.recordAnswerLocked(nil)
	// Each request that was in flight brings another nonce, and the first is as good as the last.
	if isNeeded := s.nonce == nil || l.config.Clock.Now() >= s.renewableAt; nonce != nil && isNeeded {
		s.nonce, s.renewableAt = nonce, l.config.Clock.Now()+udpHeadStart
		l.sendDatagramsLocked(s)
	}
	return packet
}

func parseIndication(encoded []byte) (nonce, packet []byte) {
	var message stun.Message
	if turnwire.DecodeMessage(encoded, &message) != nil || message.Type != turnwire.RendezvousIndication {
		return nil, nil
	}
	nonce, _ = message.Get(stun.AttrNonce)
	packet, _ = message.Get(stun.AttrData)
	return bytes.Clone(nonce), bytes.Clone(packet)
}

// recordAnswerLocked closes all streams but the one that has answered, which is nil for UDP.
func (l *Link) recordAnswerLocked(answered *stream) {
	l.unansweredSince = clock.Never
	l.streams = slices.DeleteFunc(l.streams, func(s *stream) bool {
		if s != answered {
			s.cancel()
		}
		return s != answered
	})
}

// sendDatagramsLocked sends the newest packet. A socket without a nonce only asks for one, which is smaller.
func (l *Link) sendDatagramsLocked(sockets ...*socket) {
	for _, s := range sockets {
		nonce, packet := s.nonce, l.newest
		if nonce == nil {
			nonce, packet = make([]byte, turnwire.NonceSize), nil
		}
		if server := l.findServerLocked(s.uplink, s.address); server.IsValid() && l.newest != nil {
			_ = s.conn.WriteTo(turnwire.BuildRendezvousIndication(nonce, packet), server) // An error is a lost packet.
		}
	}
}

// SendPacket sends packet unreliably, and keeps it.
func (l *Link) SendPacket(packet []byte) {
	l.runLocked(func() {
		l.newest = packet
		l.sendDatagramsLocked(l.sockets...)
		for _, s := range l.streams {
			s.enqueue(packet)
		}
		if l.unansweredSince == clock.Never && l.streamServer != nil {
			l.unansweredSince = l.config.Clock.Now()
			delay := udpHeadStart
			if len(l.streams) > 0 {
				delay = 2 * minRedialDelay
			}
			l.scheduleDialLocked(delay)
		}
	})
}

func (l *Link) scheduleDialLocked(delay time.Duration) {
	if l.dialTimer == nil {
		l.dialTimer = l.config.Clock.AfterFunc(delay, func() { l.runLocked(l.dialIfUnansweredLocked) })
	} else {
		l.dialTimer.Reset(delay)
	}
}

// Close releases the sockets and connections.
func (l *Link) Close() {
	l.stopWatching()
	l.runLocked(func() {
		l.cancel()
		if l.dialTimer != nil {
			l.dialTimer.Stop()
		}
		for _, s := range l.sockets {
			s.conn.Close()
		}
	})
}
