package transporttest

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/wire"
)

var relayPath = callOptions{kind: wire.PathKind_RELAY}

func (p *peer) waitForFailure(t *testing.T, protocol transport.Protocol, cause string) {
	t.Helper()
	p.waitUntil(t, "a route fails with "+cause, func(observed observations) bool {
		return slices.ContainsFunc(observed.routeFailures, func(failure transport.RouteFailure) bool {
			return failure.Protocol == protocol && strings.Contains(failure.Cause, cause)
		})
	})
}

func (c *call) removeTCPServer() {
	c.config.ServerUrls = slices.DeleteFunc(c.config.ServerUrls, func(url string) bool {
		return strings.HasPrefix(url, "turn:") && strings.HasSuffix(url, "=tcp")
	})
}

func (c *call) removeStreamServers() {
	isStream := func(url string) bool { return strings.HasSuffix(url, "=tcp") }
	c.config.ServerUrls = slices.DeleteFunc(c.config.ServerUrls, isStream)
}

func (c *call) allowOnlyTURNPort() {
	server := c.relay.Server.ListUDPAddresses()[0]
	c.field.site.setFilter(func(_ []byte, remote netip.AddrPort, _ bool) bool { return remote == server })
}

func testConnectsWithOnlyTURNPortOpen(t *testing.T, factory Factory) {
	c := newCall(t, relayPath)
	c.removeStreamServers()
	c.allowOnlyTURNPort()
	c.openPaths(factory)
	c.waitForRoutes()
}

func testSurvivesRelayedPortsBlockedMidCall(t *testing.T, factory Factory) {
	c := startCall(t, factory, relayPath)
	c.allowOnlyTURNPort()
	c.field.waitForRoute(t, usesUDP)
}

func testConnectsOverTLSAndRedials(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_RELAY, phases: [][]string{
		{"kind: link_readdress"}, {"kind: link_readdress, side: expert"},
	}})
	c.removeTCPServer()
	c.field.host.SetUDPBlocked(true)
	c.expert.host.SetUDPBlocked(true)
	c.openPaths(factory)
	require.Equal(t, transport.TLS, c.field.waitForRoute(t).Protocol)
	// A new address ends a connection without any notification.
	for phase := 1; phase <= 2; phase++ {
		c.enterPhase(phase)
		c.waitForRoutes()
	}
}

func testConnectsOverTLSOnSlowLink(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_RELAY, link: "up_kbps: 64, down_kbps: 64, rtt_ms: 3000"})
	c.removeTCPServer()
	c.field.host.SetUDPBlocked(true)
	c.field.probeInterval, c.expert.probeInterval = time.Second, time.Second
	c.openPaths(factory)
	testsupport.WaitUntil(t, "the relay answers", func() bool {
		return c.field.host.GetCounters().ReceivedRelayBytes > 500
	})
	c.expert.waitUntil(t, "a route opens", func(observed observations) bool { return len(observed.routes) > 0 })
	c.field.waitForRoute(t, usesStream)
}

func testConnectsOverTLSAtSmallestMTU(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_RELAY, link: cleanLink + ", mtu_bytes: 576"})
	c.removeTCPServer()
	c.field.host.SetUDPBlocked(true)
	c.openPaths(factory)
	c.waitForRoutes()
}

func testSurvivesUDPBlockedMidCall(t *testing.T, factory Factory) {
	c := startCall(t, factory, relayPath)
	for _, blocked := range []*peer{c.field, c.expert} {
		original := blocked.waitForRoute(t, usesUDP)
		blocked.host.SetUDPBlocked(true)
		blocked.waitForRoute(t, usesStream)
		blocked.host.SetUDPBlocked(false)
		blocked.waitForRoute(t, isRoute(original))
	}
}

func testUsesStreamIfFirewallPassesOnlySTUN(t *testing.T, factory Factory) {
	magicCookie := []byte{0x21, 0x12, 0xa4, 0x42}
	for _, filtersIncoming := range []bool{true, false} {
		c := newCall(t, relayPath)
		c.field.site.setFilter(func(packet []byte, _ netip.AddrPort, isOutgoing bool) bool {
			return bytes.Contains(packet, magicCookie) || !isOutgoing && !filtersIncoming
		})
		c.openPaths(factory)
		c.field.waitForRoute(t, usesStream)
	}
}

func testSurvivesRelayRestart(t *testing.T, factory Factory) {
	c := startCall(t, factory, relayPath)
	previous := c.field.waitForRoute(t)
	c.relay.Restart(t)
	c.waitForRoutes()
	c.field.waitUntilClosed(t, previous)
}

func testReportsWhyEachProtocolFails(t *testing.T, factory Factory) {
	c := newCall(t, relayPath)
	c.expert.host.SetUDPBlocked(true)
	c.relay.ClientTLS = &tls.Config{RootCAs: x509.NewCertPool()}
	c.config.Password = "wrong"
	c.openPaths(factory)
	c.expert.waitForFailure(t, transport.UDP, "no response from the relay")
	c.expert.waitForFailure(t, transport.TCP, "401")
	c.expert.waitForFailure(t, transport.TLS, "certificate")
	require.NoError(t, c.expert.getObservations().pathErr)
}

func testCloseDeletesAllocation(t *testing.T, factory Factory) {
	c := startCall(t, factory, relayPath)
	require.Positive(t, c.relay.Server.GetStats().AllocationCount)
	c.field.actions <- transport.Path.Close
	c.expert.actions <- transport.Path.Close
	testsupport.WaitUntil(t, "no allocation is left", func() bool {
		return c.relay.Server.GetStats().AllocationCount == 0
	})
}

func testConnectsAcrossFamilies(t *testing.T, factory Factory) {
	const ipv4, ipv6 = "127.0.0.1", "::1"
	probe, err := net.ListenPacket("udp", "[::1]:0")
	if err != nil {
		t.Skip("this host lacks IPv6 loopback:", err)
	}
	require.NoError(t, probe.Close())
	for name, addresses := range map[string]struct {
		field, expert string
		relay         []string
	}{
		"IPv6Field":  {ipv6, ipv4, []string{ipv4, ipv6}},
		"IPv6Expert": {ipv4, ipv6, []string{ipv4, ipv6}},
		"IPv6Relay":  {ipv6, ipv6, []string{ipv6}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, relayPath)
			c.relay = relaytest.Start(t, func(config *relay.Config) {
				config.Addresses = nil
				for _, address := range addresses.relay {
					listen := netip.AddrPortFrom(netip.MustParseAddr(address), 0)
					config.Addresses = append(config.Addresses, relay.Address{Listen: listen})
				}
			})
			c.reserveRelay()
			c.removeStreamServers()
			c.field.site, c.expert.site = newLoopbackSite(addresses.field), newLoopbackSite(addresses.expert)
			c.openPaths(factory)
			c.waitForRoutes()
		})
	}
}
