package sites

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

func TestStatisticsNameAnUplinkThatTheReversePathFilterBlocks(t *testing.T) {
	c := newLaptopCall(t)
	setFilter := func(mode string) { c.field.runScript("echo %s > /proc/sys/net/ipv4/conf/wwan0/rp_filter", mode) }
	listModemRoutes := func() []client.RouteStatistics {
		return slices.DeleteFunc(c.field.getState().Routes, func(r client.RouteStatistics) bool { return r.Uplink != "wwan0" })
	}
	setFilter("1")
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(2 * time.Second)
	routes := listModemRoutes()
	require.Len(t, routes, 1)
	require.Equal(t, client.RouteUnusable, routes[0].State)
	require.Contains(t, routes[0].Detail, "rp_filter=2")

	setFilter("2")
	waitUntil(t, time.Minute, "the modem stands by", func() bool {
		routes := listModemRoutes()
		return len(routes) > 0 && routes[0].State == client.RouteReady
	})
}
