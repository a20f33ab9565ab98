package doctor

import (
	"bufio"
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

// checkRelays sends a Binding request to each TURN URL. It needs no credentials.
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
	var roundTrip time.Duration
	if err == nil {
		err = c.runSteps(ctx, func(ctx context.Context, stepCompleted func()) (err error) {
			roundTrip, err = c.measureStream(ctx, server, stepCompleted)
			return err
		})
	}
	c.recordCheck(check, roundTrip, err)
}

func (c *checker) measureStream(ctx context.Context, server *stun.URI, stepCompleted func()) (time.Duration, error) {
	// A call redials with this size if larger packets are dropped.
	ctx = network.WithTCPPacketSize(ctx, network.SignalingPacketSize)
	socket, err := c.Access.DialTCP(ctx, c.uplink.Addresses[0], formatAddress(server))
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	stepCompleted()
	conn := socket
	if server.IsSecure() {
		config := c.TLS.Clone()
		if config == nil {
			config = &tls.Config{}
		}
		config.ServerName = server.Host
		secure := tls.Client(socket, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			return 0, err
		}
		stepCompleted()
		conn = secure
	}
	request, sentAt := stun.MustBuild(stun.TransactionID, stun.BindingRequest), time.Now()
	if _, err := conn.Write(request.Raw); err != nil {
		return 0, err
	}
	frame, err := turnwire.ReadFrame(bufio.NewReader(conn))
	if err != nil {
		return 0, err
	}
	var response stun.Message
	if turnwire.DecodeMessage(frame, &response) != nil || response.Type != stun.BindingSuccess {
		return 0, errNotSTUN
	}
	return time.Since(sentAt), nil
}
