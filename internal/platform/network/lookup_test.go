package network

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRedialLeavesTheAddressOfACaptivePortal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("10.0.0.2")
		n.lookupDelay = 100 * time.Millisecond
		for _, answer := range []string{"10.0.0.1", "10.0.0.1", "192.0.2.1"} {
			n.runLocked(func() { n.names["node"], n.servers[answer+":443"] = answer, func(net.Conn) {} })
			_, err := n.access.DialTCP(t.Context(), netip.Addr{}, "node:443")
			require.NoError(t, err)
			require.Contains(t, n.dials[len(n.dials)-1], answer)
			time.Sleep(time.Second)
		}
	})
}

func TestDialAfterAQuietPeriodDoesNotWaitForTheResolver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("10.0.0.2")
		n.names["node"], n.servers["192.0.2.1:443"], n.lookupDelay = "192.0.2.1", func(net.Conn) {}, time.Second
		n.access.PrefetchHost(t.Context(), "node")
		time.Sleep(lookupRefreshInterval)
		startedAt := time.Now()
		_, err := n.access.DialTCP(t.Context(), netip.Addr{}, "node:443")
		require.NoError(t, err)
		require.Zero(t, time.Since(startedAt))
		time.Sleep(lookupTimeout)
	})
}

func TestDialErrorNamesASilentResolverOrAMissingNetwork(t *testing.T) {
	for expected, uplinkAddresses := range map[string][]string{
		"^name lookup failed: no answer":            {"10.0.0.2"},
		"^no network interface has a default route": nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNetwork(uplinkAddresses...)
			n.lookupDelay = 10 * time.Second
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
			defer cancel()
			_, err := n.access.DialTCP(ctx, netip.Addr{}, "node:443")
			require.Regexp(t, expected, DescribeError(err))
			require.NoError(t, ctx.Err())
			time.Sleep(lookupTimeout)
		})
	}
}
