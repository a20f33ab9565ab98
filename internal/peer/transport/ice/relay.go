package ice

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// serverProbeInterval is the period at which a field peer without a route asks
	// the relay for a response, to tell blocked UDP from an absent expert.
	serverProbeInterval = 250 * time.Millisecond
	// serverTimeout is the silence of the relay after which a stream is dialed.
	// It allows three probes to be lost on a satellite link.
	serverTimeout = 1500 * time.Millisecond
	// dialTimeout bounds the TCP and TLS handshakes and the first response, which
	// take three round trips. A new dial also avoids TCP's exponential backoff.
	dialTimeout = 4 * time.Second
	// redialDelay is the wait after a stream was refused or closed.
	redialDelay = 250 * time.Millisecond
)

// relayClient is the state of this peer's allocation.
//
// The expert always has one, and sends its first request over every transport
// until one is answered. The field peer has one only over a stream, from when
// the relay stops answering over UDP.
type relayClient struct {
	allocation *turnclient.Allocation
	// endpoint is nil until the allocation is granted.
	endpoint *endpoint
	// carrier and server are set if the allocation uses UDP.
	carrier *endpoint
	server  netip.AddrPort

	stream        *stream
	streamServers []*stun.URI
	dialCount     int
	// dialAt is when a new stream is dialed unless the relay answers, or clock.Never.
	dialAt      time.Duration
	lastProbeAt time.Duration
}

func (r *relayClient) serverAnswered(now time.Duration) {
	if r.dialAt != clock.Never {
		r.dialAt = max(r.dialAt, now+serverTimeout)
	}
}

func (a *Agent) startRelay(now time.Duration, streamServers []*stun.URI) {
	a.relay = relayClient{streamServers: streamServers, dialAt: clock.Never}
	if a.usesAllocationOnly() {
		a.startAllocation(now)
		a.scheduleDial(now)
	}
}

func (a *Agent) startAllocation(now time.Duration) {
	a.relay.allocation = turnclient.New(now, a.config.Path.Username, a.config.Path.Password, a.writeToRelay)
}

func (a *Agent) scheduleDial(now time.Duration) {
	if r := &a.relay; len(r.streamServers) > 0 && r.dialAt == clock.Never {
		r.dialAt = now + serverTimeout
	}
}

func (a *Agent) writeToRelay(message []byte) {
	r := &a.relay
	if r.carrier != nil {
		r.carrier.writeTo(message, r.server)
		return
	}
	if r.stream != nil {
		r.stream.write(message)
	}
	if a.isExpert() && (r.stream == nil || !r.stream.answered) {
		for _, local := range a.endpoints {
			a.sendToServers(local, message)
		}
	}
}

// probeRelay is called repeatedly while a field peer has no route.
func (a *Agent) probeRelay(now time.Duration) {
	r := &a.relay
	if len(r.streamServers) == 0 || now-r.lastProbeAt < serverProbeInterval {
		return
	}
	// The first round of checks on a spare path is nearly always answered.
	if r.dialAt == clock.Never {
		a.scheduleDial(now)
		r.lastProbeAt = now + a.GetRoundTrip()/2
		return
	}
	r.lastProbeAt = now
	for _, local := range a.endpoints {
		a.sendToServers(local, a.gatherer.request.Raw)
	}
	if r.stream != nil && r.stream.answered {
		r.stream.write(a.gatherer.request.Raw)
	}
}

// peerAnswered cancels a field peer's fallback unless its allocation is already granted.
func (a *Agent) peerAnswered() {
	if r := &a.relay; r.dialAt != clock.Never {
		r.dialAt = clock.Never
		if r.endpoint == nil {
			a.closeAllocation()
		}
	}
}

func (a *Agent) getRelayDeadline() time.Duration {
	r := &a.relay
	deadline := r.dialAt
	if r.dialAt != clock.Never && !a.isExpert() {
		deadline = min(deadline, r.lastProbeAt+serverProbeInterval)
	}
	if r.allocation != nil {
		deadline = min(deadline, r.allocation.GetDeadline())
	}
	return deadline
}

func (a *Agent) advanceRelay(now time.Duration) {
	r := &a.relay
	if now >= r.dialAt {
		a.redialRelay(now)
	}
	if r.dialAt != clock.Never && !a.isExpert() {
		a.probeRelay(now)
	}
	if r.allocation != nil {
		if err := r.allocation.Advance(now); err != nil {
			a.allocationFailed(now, err)
		}
	}
}

// redialRelay replaces the stream by one to the next server in the list.
func (a *Agent) redialRelay(now time.Duration) {
	r := &a.relay
	if a.isExpert() {
		r.closeStream()
	} else {
		a.closeAllocation()
		a.startAllocation(now)
	}
	r.stream = a.dialStream(r.streamServers[r.dialCount%len(r.streamServers)])
	r.dialCount++
	r.dialAt = now + dialTimeout
}

// handleRelayDatagram binds the expert's allocation to the first socket that gets an answer.
func (a *Agent) handleRelayDatagram(now time.Duration, local *endpoint, packet []byte, server netip.AddrPort) {
	r := &a.relay
	if r.carrier == nil && (r.stream == nil || !r.stream.answered) {
		r.carrier, r.server, r.dialAt = local, server, clock.Never
		r.closeStream()
	}
	if r.carrier == local && r.server == server {
		a.handleRelayMessage(now, packet)
	}
}

func (a *Agent) handleStreamMessage(now time.Duration, source *stream, message []byte) {
	r := &a.relay
	if source != r.stream {
		return
	}
	source.answered = true
	if a.isExpert() {
		r.dialAt = clock.Never
	}
	r.serverAnswered(now)
	a.handleRelayMessage(now, message)
}

func (a *Agent) handleRelayMessage(now time.Duration, message []byte) {
	r := &a.relay
	payload, peer, err := r.allocation.HandleMessage(now, message)
	switch {
	case err != nil:
		a.allocationFailed(now, err)
	case r.endpoint != nil:
		a.handlePeerPacket(now, r.endpoint, payload, peer)
	case r.allocation.GetRelayedAddress().IsValid():
		r.endpoint = &endpoint{address: r.allocation.GetRelayedAddress()}
		a.formPairs(now)
		a.owner.CandidatesChanged(now)
	}
}

func (a *Agent) streamFailed(now time.Duration, failed *stream, err error) {
	r := &a.relay
	switch {
	case failed != r.stream:
	case failed.answered:
		a.allocationFailed(now, fmt.Errorf("ice: connection to the relay: %w", err))
	default:
		r.closeStream()
		r.dialAt = now + redialDelay
	}
}

// allocationFailed ends the expert's path. A field peer dials again if it still lacks a route.
func (a *Agent) allocationFailed(now time.Duration, err error) {
	if a.isExpert() {
		a.owner.Fail(err)
		return
	}
	a.closeAllocation()
	if a.needsRoute(now) {
		a.relay.dialAt = now + redialDelay
	}
}

// closeAllocation removes the allocation with its stream and its pairs.
func (a *Agent) closeAllocation() {
	r := &a.relay
	if r.allocation != nil {
		r.allocation.Close()
	}
	r.closeStream()
	a.pairs = slices.DeleteFunc(a.pairs, func(route *pair) bool { return route.local == r.endpoint })
	if a.selected != nil && a.selected.local == r.endpoint {
		a.selected = nil
	}
	r.allocation, r.endpoint = nil, nil
}

func (r *relayClient) closeStream() {
	if r.stream != nil {
		r.stream.cancel()
		r.stream = nil
	}
}
