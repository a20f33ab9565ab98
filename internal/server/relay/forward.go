package relay

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/ratelimit"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// packetOverhead is charged per packet: IPv4, UDP and ChannelData headers.
	packetOverhead = 20 + 8 + turnwire.ChannelHeaderSize
	// The rate cap contains a faulty sender, and must never hit one that obeys its
	// grant. So it is enforced at rateCapPercent, for headers that the sender does not
	// count, and with a burst of rateCapBurst, for a link queue that drains at once.
	rateCapPercent = 125
	rateCapBurst   = time.Second
)

// messagePool supplies the buffers in which packets are decoded and encoded.
var messagePool = sync.Pool{New: func() any { return new(stun.Message) }}

// withDecodedMessage calls use if packet is a valid STUN message, and reports whether it is.
func withDecodedMessage(packet []byte, use func(*stun.Message)) bool {
	message := messagePool.Get().(*stun.Message)
	buffer := message.Raw
	isValid := turnwire.DecodeMessage(packet, message) == nil
	if isValid {
		use(message)
	}
	message.Raw = buffer // The pool must not retain packet as a buffer to write to.
	messagePool.Put(message)
	return isValid
}

// handleClientMessage is the entry point for all that clients send, on any transport.
func (s *Server) handleClientMessage(writer packetio.Writer, client endpoint, packet []byte) {
	now := s.clock.Now()
	if channel, payload, ok := turnwire.ParseChannelData(packet); ok {
		s.handleChannelData(writer, now, client, channel, payload)
		return
	}
	isValid := withDecodedMessage(packet, func(message *stun.Message) {
		switch {
		case client.stream == nil && s.bridge.HandleCheck(client.address, message):
		case message.Type.Class == stun.ClassRequest && slices.Contains(requestMethods, message.Type.Method):
			s.handleRequest(writer, &request{message: message, client: client, now: now})
		case message.Type == turnwire.RendezvousIndication:
			s.handleRendezvousIndication(writer, now, client, message)
		case message.Type == stun.NewType(stun.MethodSend, stun.ClassIndication):
			s.handleSendIndication(writer, now, client, message)
		}
	})
	if !isValid && (client.stream != nil || !s.bridge.HandleRecord(client.address, packet)) {
		s.counters.malformed.Add(1)
	}
}

func (s *Server) handleChannelData(writer packetio.Writer, now time.Duration, client endpoint, channel turnwire.Channel, payload []byte) {
	if a := s.byClient.get(client.getFiveTuple()); a != nil {
		if peer, ok := a.peers.findPeer(now, channel); ok {
			s.forwardToPeer(writer, now, a, peer, payload)
			return
		}
	} else {
		s.promptRefresh(writer, now, client, len(payload))
	}
	s.counters.notPermitted.Add(1)
}

func (s *Server) handleSendIndication(writer packetio.Writer, now time.Duration, client endpoint, message *stun.Message) {
	peer, err := turnwire.GetAddress(message, stun.AttrXORPeerAddress)
	data, hasData := message.Attributes.Get(stun.AttrData)
	if err != nil || !hasData || len(listUnknownAttributes(message)) > 0 {
		s.counters.malformed.Add(1)
		return
	}
	if a := s.byClient.get(client.getFiveTuple()); a != nil {
		if _, permittedFor := a.peers.findChannel(now, peer); permittedFor > 0 {
			s.forwardToPeer(writer, now, a, peer, data.Value)
			return
		}
	}
	s.counters.notPermitted.Add(1)
}

// forwardToPeer sends payload from the relayed address of a to a permitted peer.
//
// A peer that is another allocation gets it in memory, which also works behind a
// NAT without hairpinning. The host's other ports are unreachable unless its address
// is trusted, and the TURN port always is, which prevents forwarding loops.
func (s *Server) forwardToPeer(writer packetio.Writer, now time.Duration, a *allocation, peer netip.AddrPort, payload []byte) {
	cost := s.measurePayload(payload)
	if !s.enforceRateCap(now, a, &a.fromClient, cost) {
		return
	}
	if listener := s.findOwnListener(peer.Addr()); listener != nil {
		if target := s.byRelayedAddress.get(peer); target != nil && a.path.canReach(target.path) {
			s.forwardToClient(writer, now, target, a.relayedAddress, payload)
			return
		}
		if peer.Port() == listener.advertised.Port() || !s.isTrusted(peer.Addr()) {
			s.counters.notPermitted.Add(1)
			return
		}
	}
	if a.path.isCheck {
		s.counters.notPermitted.Add(1)
		return
	}
	s.egress.send(writer, egressPacket{
		flow: &a.path.toPeers, usage: &a.usage, destination: endpoint{address: peer, socket: a.socket}, data: payload, cost: cost,
	})
}

// forwardToClient handles a payload that peer sent to the relayed address of a.
func (s *Server) forwardToClient(writer packetio.Writer, now time.Duration, a *allocation, peer netip.AddrPort, payload []byte) {
	channel, permittedFor := a.peers.findChannel(now, peer)
	// Checks also renew a permission, since the client may never have requested it.
	if permittedFor < permissionLifetime/2 && s.isAuthenticatedCheck(a, peer, payload) {
		a.peers.permitWithEviction(now, peer.Addr())
		if permittedFor <= 0 {
			s.counters.migrations.Add(1)
		}
	} else if permittedFor <= 0 {
		s.counters.notPermitted.Add(1)
		return
	}
	cost := s.measurePayload(payload)
	if !s.enforceRateCap(now, a, &a.toClient, cost) {
		return
	}
	message := messagePool.Get().(*stun.Message)
	if channel != 0 {
		message.Raw = turnwire.AppendChannelData(message.Raw[:0], channel, payload)
	} else {
		turnwire.BuildIndication(message, stun.MethodData, peer, payload)
	}
	s.egress.send(writer, egressPacket{
		flow: &a.path.toClients, usage: &a.usage, destination: *a.client.Load(), data: message.Raw, cost: cost,
	})
	messagePool.Put(message)
}

// isAuthenticatedCheck reports whether payload is an ICE connectivity check for the
// path's ICE credentials. This is relay migration, an extension of TURN: a peer whose
// address has changed gets a permission without a round trip through signaling.
func (s *Server) isAuthenticatedCheck(a *allocation, peer netip.AddrPort, payload []byte) bool {
	settings := a.path.settings.Load()
	if settings.IcePassword == "" || !stun.IsMessage(payload) || !s.isAllowedPeer(peer.Addr()) {
		return false
	}
	isAuthentic := false
	withDecodedMessage(payload, func(message *stun.Message) {
		username, _ := message.Attributes.Get(stun.AttrUsername)
		ufrag, _, hasSeparator := bytes.Cut(username.Value, []byte(":"))
		passwords := strings.Fields(settings.IcePassword)
		index := slices.Index(strings.Fields(settings.IceUfrag), string(ufrag))
		isAuthentic = message.Type == stun.BindingRequest && hasSeparator && index >= 0 && index < len(passwords) &&
			stun.NewShortTermIntegrity(passwords[index]).Check(message) == nil
	})
	return isAuthentic
}

// packetCost is what a payload counts as in limits and statistics.
type packetCost struct{ byteCount, packetCount int }

func (s *Server) measurePayload(payload []byte) packetCost {
	size, packetCount := len(payload), 1
	if measure := s.config.Simulation.MeasurePayload; measure != nil {
		size, packetCount = measure(payload)
	}
	return packetCost{byteCount: size + packetCount*packetOverhead, packetCount: packetCount}
}

// enforceRateCap charges cost to one direction of a, and reports whether it is within the cap.
func (s *Server) enforceRateCap(now time.Duration, a *allocation, direction *ratelimit.Schedule, cost packetCost) bool {
	rateCap := a.path.settings.Load().RateCap
	if rateCap <= 0 || rateCap > s.config.MaxPathRate {
		rateCap = s.config.MaxPathRate
	}
	_, ok := direction.Reserve(now, ratelimit.GetTransmissionTime(cost.byteCount, rateCap*rateCapPercent/100), rateCapBurst)
	if !ok {
		s.counters.rateCap.Add(1)
	}
	return ok
}

// transmit is the exit point for all packets. It does not retain packet.
func (s *Server) transmit(writer packetio.Writer, destination endpoint, packet []byte) {
	if destination.stream == nil {
		if !s.isLossSimulated(destination.address) {
			writer.Write(destination.socket, destination.address, packet)
		}
	} else if !destination.stream.enqueue(packet) {
		s.counters.streamQueue.Add(1)
	}
}

func (s *Server) isLossSimulated(remote netip.AddrPort) bool {
	return s.config.Simulation.DropPacket != nil && s.config.Simulation.DropPacket(remote)
}
