package doctor

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

// Values of Check.Protocol.
const (
	protocolUDP = "udp"
	protocolTCP = "tcp"
	protocolTLS = "tls"
)

var errNotSTUN = errors.New("the answer is not a STUN response")

// checkRelays sends a Binding request to each TURN URL, and then relays data through it.
func (c *checker) checkRelays(ctx context.Context) {
	var servers, udpServers []*stun.URI
	for _, relay := range c.endpoints.Relays {
		for _, relayURL := range relay.URLs {
			if server, err := stun.ParseURI(relayURL); err == nil && server.Scheme != stun.SchemeTypeSTUN {
				servers = append(servers, server)
			}
		}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for _, server := range servers[:min(len(servers), maxRelayURLCount)] {
		if server.Proto == stun.ProtoTypeUDP {
			udpServers = append(udpServers, server)
		} else {
			checks.Go(func() { c.checkStream(ctx, server) })
		}
	}
	c.checkUDP(ctx, udpServers)
}

func formatAddress(server *stun.URI) string {
	return net.JoinHostPort(server.Host, strconv.Itoa(server.Port))
}

func (c *checker) checkStream(ctx context.Context, server *stun.URI) {
	address := formatAddress(server)
	check := Check{Kind: KindRelay, Target: address, Protocol: protocolTCP, Detail: c.describeProxy(address)}
	if server.IsSecure() {
		check.Protocol = protocolTLS
		_ = c.limiter.WaitN(ctx, handshakeSize)
	}
	remotes, err := c.lookupUnlessProxied(ctx, address)
	if len(remotes) > 0 && !slices.ContainsFunc(remotes, c.isReachable) {
		// The uplink lacks the address family.
		return
	}
	var link relayLink
	streamContext, closeStream := context.WithCancel(ctx)
	defer closeStream()
	if err == nil {
		err = c.runSteps(ctx, func(ctx context.Context, stepCompleted func()) (err error) {
			defer context.AfterFunc(ctx, closeStream)()
			link, err = c.openStream(streamContext, server, stepCompleted)
			return err
		})
	}
	if err == nil {
		var detail string
		detail, err = c.verifyRelay(ctx, link)
		check.Detail = cmp.Or(detail, check.Detail)
	}
	c.recordCheck(check, link.roundTrip, err)
}

// openStream returns a link on which server has answered. It lasts until ctx ends.
func (c *checker) openStream(ctx context.Context, server *stun.URI, stepCompleted func()) (relayLink, error) {
	// A call redials with this size if larger packets are dropped.
	ctx = network.WithTCPPacketSize(ctx, network.SignalingPacketSize)
	socket, err := c.Access.DialTCP(ctx, c.uplink.Addresses[0], formatAddress(server))
	if err != nil {
		return relayLink{}, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	stepCompleted()
	conn := socket
	if server.IsSecure() {
		config := network.NewStaticTLSSource(c.TLS).BuildConfig()
		config.ServerName = server.Host
		secure := tls.Client(socket, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			return relayLink{}, err
		}
		stepCompleted()
		conn = secure
	}
	request, sentAt := stun.MustBuild(stun.TransactionID, stun.BindingRequest), time.Now()
	if _, err := conn.Write(request.Raw); err != nil {
		return relayLink{}, err
	}
	reader := bufio.NewReader(conn)
	frame, err := turnwire.ReadFrame(reader)
	if err != nil {
		return relayLink{}, err
	}
	var response stun.Message
	if turnwire.DecodeMessage(frame, &response) != nil || response.Type != stun.BindingSuccess {
		return relayLink{}, errNotSTUN
	}
	messages := make(chan []byte, messageQueueLength)
	go func() {
		for frame, err := turnwire.ReadFrame(reader); err == nil; frame, err = turnwire.ReadFrame(reader) {
			offerMessage(messages, bytes.Clone(frame))
		}
	}()
	// A failed write shows as a missing answer.
	writeMessage := func(message []byte) { _, _ = conn.Write(turnwire.AppendFrame(nil, message)) }
	return relayLink{writeMessage: writeMessage, messages: messages, roundTrip: time.Since(sentAt)}, nil
}
