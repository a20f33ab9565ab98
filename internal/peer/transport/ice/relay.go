package ice

import (
	"net/netip"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// streamRetryInterval replaces turnclient.MinRetryInterval on a stream, which retransmits by itself.
const streamRetryInterval = time.Second

// relayClient holds the allocation of one uplink and protocol. The allocation and its routes
// outlive the socket or stream below them, because the relay lets it move to another.
type relayClient struct {
	endpoint
	protocol   transport.Protocol
	allocation *turnclient.Allocation
	// server is the remote address of the udpSocket or stream.
	server netip.AddrPort
	// udpSocket is the socket on which the server has answered a UDP client, or nil.
	udpSocket *socket
	// isOverdue is set if the server has stopped answering on udpSocket.
	isOverdue bool
	streams   streamSet
	// byteCount is the payload sent and received since countedSince.
	byteCount    int
	countedSince time.Duration
	// setupRaceEndsAt is 0 unless the client is a fallback for the lack of a first route.
	setupRaceEndsAt time.Duration
}

func (c *relayClient) isAllocated() bool { return c.address.IsValid() }

// verifyIfUnanswered suspends the backoff of requests, so that the end of an outage is noticed at once.
func (c *relayClient) verifyIfUnanswered(now time.Duration) {
	if now >= c.allocation.GetUnansweredSince() {
		c.allocation.Verify()
	}
}

func (u *uplink) findClient(protocol transport.Protocol) *relayClient {
	for _, client := range u.clients {
		if client.protocol == protocol {
			return client
		}
	}
	return nil
}

// startClient does nothing if u has a client of that protocol, or cannot reach a server with it.
func (a *Agent) startClient(now time.Duration, u *uplink, protocol transport.Protocol) {
	isUDP := protocol == transport.UDP
	if u.findClient(protocol) != nil ||
		isUDP && !a.canReachServerByUDP(u) || !isUDP && len(a.listDialTargets(u, protocol)) == 0 {
		return
	}
	client := &relayClient{protocol: protocol, streams: streamSet{schedule: turnclient.NewSchedule(now)}}
	client.endpoint = endpoint{uplink: u, client: client}
	config := turnclient.Config{
		Username: a.config.Path.Username, Password: a.config.Path.Password, IsTLS: protocol == transport.TLS,
		RetryInterval: streamRetryInterval, Write: client.streams.write,
	}
	if isUDP {
		config.RetryInterval = turnclient.MinRetryInterval
		config.Write = func(message []byte) { a.writeRelayDatagram(client, message) }
	}
	client.allocation = turnclient.New(now, config)
	u.clients = append(u.clients, client)
	a.scheduleAdvance(now)
}

func (a *Agent) advanceClient(now time.Duration, client *relayClient) {
	if now-client.allocation.GetUnansweredSince() >= assumedRoundTrip+responseMargin && client.isAllocated() {
		client.isOverdue = true
	}
	client.allocation.Advance(now)
	a.scheduleAdvance(client.allocation.GetDeadline())
	if client.protocol != transport.UDP {
		a.advanceStreams(now, client)
	}
}

// writeRelayDatagram sends requests in both families until the server answers in one, and again if that one fails.
func (a *Agent) writeRelayDatagram(client *relayClient, message []byte) {
	if client.udpSocket != nil && (!client.isOverdue || !turnwire.IsRequest(message)) {
		client.udpSocket.writeTo(message, client.server)
		return
	}
	for _, s := range client.uplink.sockets {
		a.sendToServers(s, message)
	}
}

func (a *Agent) handleRelayDatagram(now time.Duration, s *socket, packet []byte, server netip.AddrPort) {
	client := s.uplink.findClient(transport.UDP)
	if client == nil {
		return
	}
	if (client.udpSocket == nil || client.isOverdue) && turnwire.IsResponse(packet) {
		client.udpSocket, client.server, client.isOverdue = s, server, false
	}
	if client.udpSocket == s && client.server == server {
		a.handleRelayMessage(now, client, packet)
	}
}

func (a *Agent) handleRelayMessage(now time.Duration, client *relayClient, message []byte) {
	payload, peer, err := client.allocation.HandleMessage(now, message)
	if len(payload) > 0 && client.isAllocated() {
		client.byteCount += len(payload)
		a.handlePeerPacket(now, &client.endpoint, payload, peer)
		return
	}
	a.scheduleAdvance(now)
	if err != nil {
		a.reportFailure(client.uplink, client.protocol, client.server.String(), err.Error())
	}
	if relayed := client.allocation.GetRelayedAddress(); relayed != client.address {
		a.setRelayedAddress(now, client, relayed)
	}
}

func (a *Agent) setRelayedAddress(now time.Duration, client *relayClient, relayed netip.AddrPort) {
	a.removePairs(func(p *pair) bool { return p.local.client == client })
	client.address, client.preference = relayed, a.takePreference()
	client.countedSince, client.byteCount = now, 0
	a.formPairs(now)
	a.owner.CandidatesChanged(now)
}

func (a *Agent) closeClient(now time.Duration, client *relayClient) {
	client.allocation.Close()
	client.streams.closeAllExcept(nil)
	u := client.uplink
	u.clients = slices.DeleteFunc(u.clients, func(other *relayClient) bool { return other == client })
	if client.isAllocated() {
		a.setRelayedAddress(now, client, netip.AddrPort{})
	}
}
