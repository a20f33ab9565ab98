package doctor

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

const (
	// requestCount is the number of Binding requests before a server or a size counts as unreachable.
	requestCount    = 3
	requestInterval = 400 * time.Millisecond
	// paddingAttribute is an unassigned type that servers ignore, unlike the PADDING of RFC 5780.
	paddingAttribute stun.AttrType = 0xFFFE
	// Bytes of the IP, UDP, STUN and attribute headers around the padding.
	ipv4RequestOverhead, ipv6RequestOverhead = 52, 72
)

// packetSizes are the MTUs that are told apart, largest first.
var packetSizes = []int{1500, 1400, 1280, 1100, 576}

var errNoAnswer = errors.New("no answer")

// binding is the answer to a Binding request.
type binding struct {
	server, mapped netip.AddrPort
	roundTrip      time.Duration
}

// bindingClient sends all requests from one port, so that their mapped addresses reveal the NAT's behaviour.
type bindingClient struct {
	*checker
	socket network.Socket
	// handlers maps a transaction ID to a func(mapped netip.AddrPort).
	handlers sync.Map
	// relayMessages maps the address of a server to the chan []byte of its relayLink.
	relayMessages sync.Map
}

func (c *checker) checkUDP(ctx context.Context, servers []*stun.URI) {
	remotesByLocal := map[netip.Addr][]netip.AddrPort{}
	for _, server := range servers {
		lookupCtx, cancel := context.WithTimeout(ctx, c.StepTimeout)
		remotes, err := c.Access.LookupHost(lookupCtx, server.Host)
		cancel()
		if err != nil {
			c.recordCheck(Check{Kind: KindRelay, Target: formatAddress(server), Protocol: protocolUDP}, 0, err)
		}
		for _, remote := range remotes {
			if local, isReachable := c.uplink.SelectAddress(remote); isReachable {
				remotesByLocal[local] = append(remotesByLocal[local], netip.AddrPortFrom(remote, uint16(server.Port)))
			}
		}
	}
	runConcurrently(c.uplink.Addresses, func(local netip.Addr) {
		if remotes := removeDuplicates(remotesByLocal[local]); len(remotes) > 0 {
			(&bindingClient{checker: c}).checkServers(ctx, local, remotes)
		}
	})
}

func (b *bindingClient) checkServers(ctx context.Context, local netip.Addr, servers []netip.AddrPort) {
	var err error
	if b.socket, err = b.Access.ListenUDP(b.uplink.Name, local, b.packetReceived); err != nil {
		b.recordCheck(Check{Kind: KindRelay, Target: servers[0].String(), Protocol: protocolUDP}, 0, err)
		return
	}
	defer b.socket.Close()
	answers := make(chan binding, len(servers))
	var mtuOnce sync.Once
	runConcurrently(servers, func(server netip.AddrPort) {
		answer, err := b.requestBinding(ctx, server, 0, b.StepTimeout)
		check, isAnswered := Check{Kind: KindRelay, Target: server.String(), Protocol: protocolUDP}, err == nil
		if isAnswered {
			check.Detail, err = b.verifyServer(ctx, answer)
		}
		if b.recordCheck(check, answer.roundTrip, err); isAnswered {
			answers <- answer
			mtuOnce.Do(func() { b.checkMTU(ctx, answer) })
		}
	})
	var mapped []netip.AddrPort
	for range len(answers) {
		mapped = append(mapped, (<-answers).mapped)
	}
	if len(mapped) > 0 {
		detail := classifyNAT(b.socket.LocalAddr(), mapped)
		b.recordCheck(Check{Kind: KindNAT, Target: mapped[0].Addr().String(), Detail: detail}, 0, nil)
	}
}

// verifyServer calls verifyRelay for the server of answer.
func (b *bindingClient) verifyServer(ctx context.Context, answer binding) (detail string, err error) {
	messages := make(chan []byte, messageQueueLength)
	b.relayMessages.Store(answer.server, messages)
	link := relayLink{messages: messages, roundTrip: answer.roundTrip}
	// A failed write shows as a missing answer.
	link.writeMessage = func(message []byte) { _ = b.socket.WriteTo(message, answer.server) }
	return b.verifyRelay(ctx, link)
}

// classifyNAT compares the addresses that different servers saw for the socket at local (RFC 4787).
func classifyNAT(local netip.AddrPort, mapped []netip.AddrPort) string {
	switch {
	case len(removeDuplicates(mapped)) > 1:
		return "endpoint-dependent mapping (symmetric): most calls need a relay"
	case mapped[0] == local:
		return "none"
	case len(mapped) == 1:
		return "present; its type needs answers from two relays"
	default:
		return "endpoint-independent mapping: direct calls are likely"
	}
}

// checkMTU finds the largest of packetSizes that reaches the server of first.
func (b *bindingClient) checkMTU(ctx context.Context, first binding) {
	overhead := ipv4RequestOverhead
	if first.server.Addr().Is6() {
		overhead = ipv6RequestOverhead
	}
	hasPassed := make([]bool, len(packetSizes))
	probeSize := func(size int) {
		_, err := b.requestBinding(ctx, first.server, size-overhead, 2*first.roundTrip+requestInterval)
		hasPassed[slices.Index(packetSizes, size)] = err == nil
	}
	if probeSize(packetSizes[0]); !hasPassed[0] {
		runConcurrently(packetSizes[1:], probeSize)
	}
	check := Check{Kind: KindMTU, Target: first.server.String()}
	index := slices.Index(hasPassed, true)
	if index < 0 {
		b.recordCheck(check, 0, fmt.Errorf("packets of %d bytes are dropped", slices.Min(packetSizes)))
		return
	}
	check.Detail = fmt.Sprintf("%d bytes pass", packetSizes[index])
	if index > 0 {
		check.Detail += fmt.Sprintf(", %d do not", packetSizes[index-1])
	}
	b.recordCheck(check, 0, nil)
}

// requestBinding waits for timeout after its last request.
func (b *bindingClient) requestBinding(
	ctx context.Context, server netip.AddrPort, paddingSize int, timeout time.Duration,
) (binding, error) {
	answers := make(chan binding, requestCount)
	for index := range requestCount {
		padding := stun.RawAttribute{Type: paddingAttribute, Value: make([]byte, paddingSize)}
		request := stun.MustBuild(stun.TransactionID, stun.BindingRequest, padding)
		if err := b.limiter.WaitN(ctx, len(request.Raw)); err != nil {
			return binding{}, err
		}
		sentAt := time.Now()
		b.handlers.Store(request.TransactionID, func(mapped netip.AddrPort) {
			answers <- binding{server: server, mapped: mapped, roundTrip: time.Since(sentAt)}
		})
		if err := b.socket.WriteTo(request.Raw, server); err != nil {
			return binding{}, err
		}
		delay := min(requestInterval, timeout)
		if index == requestCount-1 {
			delay = timeout
		}
		select {
		case answer := <-answers:
			return answer, nil
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return binding{}, errNoAnswer
}

func (b *bindingClient) packetReceived(packet []byte, source netip.AddrPort) {
	if messages, found := b.relayMessages.Load(source); found {
		offerMessage(messages.(chan []byte), packet)
	}
	var response stun.Message
	var mapped stun.XORMappedAddress
	if turnwire.DecodeMessage(packet, &response) != nil || mapped.GetFrom(&response) != nil {
		return
	}
	if handler, found := b.handlers.LoadAndDelete(response.TransactionID); found {
		address, _ := netip.AddrFromSlice(mapped.IP)
		handler.(func(netip.AddrPort))(netip.AddrPortFrom(address.Unmap(), uint16(mapped.Port)))
	}
}
