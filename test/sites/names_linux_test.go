package sites

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startCaptivePortal blocks the uplink, and answers each of its DNS queries with the address of an HTTP server.
func (u *uplink) startCaptivePortal() (signIn func()) {
	t, address := u.router.t, fmt.Sprintf("11.1.%d.1", u.number)
	socket, err := net.ListenPacket("udp", address+":53")
	require.NoError(t, err)
	listener, err := net.Listen("tcp", address+":443")
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = socket.Close(), listener.Close() })
	go serveDNS(socket, func(string) []netip.Addr { return []netip.Addr{netip.MustParseAddr(address)} }, false)
	go func() { _ = http.Serve(listener, http.NotFoundHandler()) }()
	u.setFirewall("ip daddr " + address + " accept; drop;")
	u.router.runScript(`nft "table ip portal {
		chain dns { type nat hook prerouting priority -101; udp dport 53 dnat to %s; }
	}"`, address)
	return func() {
		u.router.runScript("nft delete table ip portal")
		u.setFirewall("")
	}
}

func TestCallStartsAfterSigningInToACaptivePortal(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	signIn := c.field.addUplink(uplinkOptions{}).startCaptivePortal()
	c.expert.startApplication("expert")
	c.field.startApplication("field")
	waitUntil(t, recoveryTimeout, "the status names the portal", func() bool {
		return strings.Contains(c.field.getState().Status.Detail, "captive portal")
	})
	require.Contains(t, c.field.runDoctor(1), "Sign in to the captive portal")
	signIn()
	start := waitUntil(t, recoveryTimeout, "both peers are healthy", c.isHealthy)
	checkGoal(t, "start", start, getStartGoal(defaultRoundTrip))
}

func TestCallUsesTheModemBesideACaptivePortal(t *testing.T) {
	c := newLaptopCall(t)
	c.wifi.startCaptivePortal()
	checkGoal(t, "start", c.connectPeers(recoveryTimeout), getStartGoal(defaultRoundTrip))
	require.Equal(t, "wwan0", c.field.getState().Status.Uplink)
}

func TestCallStartsDespiteUnansweredDNSQueries(t *testing.T) {
	runInParallel(t)
	for name, firewall := range map[string]string{
		"first server is silent": "ip daddr " + resolverIPv4 + " drop;",
		// The query type follows 20 bytes of headers and a node's name of 20 bytes.
		"AAAA queries are dropped": "udp dport 53 @th,320,16 28 drop;",
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, ipv4Cluster)
			c.field.addUplink(uplinkOptions{firewall: firewall, hasIPv6: true})
			// The resolver's own timeout exceeds that of the test.
			c.field.setResolver(resolverIPv4 + "\nnameserver " + resolverIPv6 + "\noptions timeout:30")
			checkGoal(t, "start", c.connectPeers(recoveryTimeout), getStartGoal(defaultRoundTrip))
			c.waitForMedia(time.Second)
		})
	}
}
