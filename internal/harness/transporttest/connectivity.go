package transporttest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

func usesUDP(route transport.Route) bool    { return route.Protocol == transport.UDP }
func usesStream(route transport.Route) bool { return route.Protocol != transport.UDP }

func usesUplink(name string) func(transport.Route) bool {
	return func(route transport.Route) bool { return route.Uplink == name }
}

func isRoute(expected transport.Route) func(transport.Route) bool {
	return func(route transport.Route) bool { return route.ID == expected.ID }
}

func (p *peer) waitUntilClosed(t *testing.T, closed transport.Route) {
	t.Helper()
	p.waitUntil(t, "the route closes", func(observed observations) bool {
		return !slices.ContainsFunc(observed.routes, func(route routeState) bool { return route.ID == closed.ID })
	})
}

func testFollowsUplinks(t *testing.T, factory Factory, kind wire.PathKind) {
	c := newCall(t, callOptions{kind: kind, hasBackupLink: true, phases: [][]string{{"kind: link_down, link: primary"}}})
	uplinks, _ := c.field.host.ListUplinks()
	uplinks = slices.Clone(uplinks)
	uplinks[1].Cost = wire.CostMetered
	c.field.site.setUplinks(nil)
	c.openPaths(factory)
	c.field.waitForFailure(t, transport.UDP, "no network interface")

	c.field.site.setUplinks(uplinks[:1])
	primary := c.field.waitForRoute(t, usesUplink(uplinks[0].Name))
	c.field.site.setUplinks(uplinks)
	backup := c.field.waitForRoute(t, usesUplink(uplinks[1].Name))
	require.Equal(t, wire.CostMetered, backup.Cost)
	c.field.waitForRoute(t, isRoute(primary))

	c.enterPhase(1)
	c.field.waitForRoute(t, isRoute(backup))
	c.field.site.setUplinks(uplinks[1:])
	c.field.waitUntilClosed(t, primary)
	c.expert.waitUntil(t, "only the routes of the backup remain", func(observed observations) bool {
		return len(observed.routes) == len(c.field.getObservations().routes)
	})
}

func testRoutesOutliveSilence(t *testing.T, factory Factory, kind wire.PathKind) {
	// Stock ICE agents end a connection after 15 s.
	const silence = 16 * time.Second
	c := startCall(t, factory, callOptions{kind: kind, phases: [][]string{{"kind: link_down"}}})
	fieldRoute, expertRoute := c.field.waitForRoute(t, usesUDP), c.expert.waitForRoute(t, usesUDP)
	c.enterPhase(1)
	time.Sleep(time.Second)
	allocationCount := c.relay.Server.GetStats().AllocationsCreated
	time.Sleep(silence)
	require.Equal(t, allocationCount, c.relay.Server.GetStats().AllocationsCreated, "the expert needs no fallback")
	c.enterPhase(2)
	c.field.waitForRoute(t, isRoute(fieldRoute))
	c.expert.waitForRoute(t, isRoute(expertRoute))
}

func testFollowsNewAddresses(t *testing.T, factory Factory, kind wire.PathKind) {
	c := startCall(t, factory, callOptions{kind: kind, phases: [][]string{
		{"kind: link_readdress"}, {"kind: link_readdress, side: expert"},
		{"kind: link_readdress", "kind: link_readdress, side: expert"},
	}})
	previous := c.expert.waitForRoute(t)
	for phase := 1; phase <= 3; phase++ {
		c.enterPhase(phase)
		c.field.waitForRoute(t, usesUDP)
		c.expert.waitForRoute(t, usesUDP)
		c.expert.waitUntilClosed(t, previous)
	}
}

func testConnectsOnSlowLink(t *testing.T, factory Factory, kind wire.PathKind) {
	c := newCall(t, callOptions{kind: kind, link: "up_kbps: 64, down_kbps: 64, rtt_ms: 3000"})
	c.field.probeInterval, c.expert.probeInterval = time.Second, time.Second
	c.openPaths(factory)
	c.field.waitForRoute(t, usesUDP)
}

func testConnectsOnLossyLink(t *testing.T, factory Factory, kind wire.PathKind) {
	const faults = ", loss: 0.2, loss_burst: 3, reorder: 0.05, duplicate: 0.05"
	startCall(t, factory, callOptions{kind: kind, link: cleanLink + faults})
}

func testDirectPathOpensOnceUnblocked(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_DIRECT, phases: [][]string{{"kind: link_down, path: direct"}}})
	c.enterPhase(1)
	c.openPaths(factory)
	c.field.waitForFailure(t, transport.UDP, "no response from the other peer")
	require.Empty(t, c.field.getObservations().routes)
	c.enterPhase(2)
	c.waitForRoutes()
}
