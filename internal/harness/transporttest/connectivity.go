package transporttest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/turnclient"
	"github.com/galewright/galewright/internal/wire"
)

// expiryTimeout is the silence after which a path must fail.
const expiryTimeout = 15 * time.Second

// changeRoute applies a fault, and waits until both peers have a new route that works.
func (c *call) changeRoute(applyFault func()) {
	c.t.Helper()
	fieldBefore, expertBefore := c.field.getObservations(), c.expert.getObservations()
	applyFault()
	c.waitUntil("both peers report a route change", func(field, expert observations) bool {
		return field.routeChangeCount > fieldBefore.routeChangeCount && expert.routeChangeCount > expertBefore.routeChangeCount
	})
	c.waitForProbes()
}

func testFailsOverAndBack(t *testing.T, factory Factory, kind wire.PathKind) {
	c := newCall(t, callOptions{kind: kind, hasBackupLink: true, phases: [][]string{
		{"kind: link_down, link: backup"}, {"kind: link_down, link: primary"},
	}})
	c.enterPhase(1)
	c.openPaths(factory)
	c.waitUntilConnected()
	c.changeRoute(func() { c.enterPhase(2) })
	c.transferKeyframe(1, 12_000)
	// The backup link still works in phase 3, so only a failback changes the route.
	c.changeRoute(func() { c.enterPhase(3) })
	c.transferKeyframe(2, 12_000)
}

func testFailsOverWhenOnlyUplinkIsCut(t *testing.T, factory Factory, kind wire.PathKind) {
	c := startCall(t, factory, callOptions{kind: kind, hasBackupLink: true, phases: [][]string{{"kind: link_down, link: primary, dir: up"}}})
	c.waitForProbes()
	c.enterPhase(1)
	c.waitForProbes()
	c.transferKeyframe(1, 12_000)
}

func testMigratesThroughRelay(t *testing.T, factory Factory) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY, phases: [][]string{{"kind: link_readdress"}, {"kind: link_readdress"}}})
	for phase := 1; phase <= 2; phase++ {
		migrationCount := c.relay.Server.GetStats().Migrations
		c.changeRoute(func() { c.enterPhase(phase) })
		c.transferKeyframe(uint32(phase), 12_000)
		require.Greater(t, c.relay.Server.GetStats().Migrations, migrationCount)
	}
}

func testFailsWhenExpertAddressChanges(t *testing.T, factory Factory) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY, phases: [][]string{{"kind: link_readdress, side: expert"}}})
	c.enterPhase(1)
	c.waitUntil("the expert fails", func(_, expert observations) bool { return len(expert.failures) > 0 })
	require.ErrorIs(t, c.expert.getObservations().failures[0], turnclient.ErrRefused)
}

func testRelayPathUsesOnlyTheRelay(t *testing.T, factory Factory) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY})
	c.waitForProbes()
	c.transferKeyframe(1, 12_000)
	require.Greater(t, c.expert.host.GetCounters().ReceivedRelayBytes, int64(12_000))
	require.Zero(t, c.expert.host.GetCounters().ReceivedDirectBytes)
	require.Zero(t, c.field.host.GetCounters().ReceivedDirectBytes)
}

func testCloseDeletesAllocation(t *testing.T, factory Factory) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY})
	require.Positive(t, c.relay.Server.GetStats().AllocationCount)
	c.field.actions <- transport.Path.Close
	c.expert.actions <- transport.Path.Close
	testsupport.WaitUntil(t, "no allocation remains", func() bool { return c.relay.Server.GetStats().AllocationCount == 0 })
}

func testConnectsWithUDPBlocked(t *testing.T, factory Factory) {
	c := newCall(t, callOptions{kind: wire.PathKind_RELAY, phases: [][]string{{"kind: link_readdress"}}})
	c.config.ServerUrls = slices.DeleteFunc(c.config.ServerUrls, func(url string) bool {
		return strings.HasPrefix(url, "turn:") && strings.HasSuffix(url, "=tcp")
	})
	c.field.host.SetUDPBlocked(true)
	c.expert.host.SetUDPBlocked(true)
	c.openPaths(factory)
	c.waitUntilConnected()
	c.transferKeyframe(1, 50_000)
	// A new address ends the TLS connection without any notification.
	c.changeRoute(func() { c.enterPhase(1) })
	c.transferKeyframe(2, 50_000)
}

func testSurvivesUDPBlockedMidCall(t *testing.T, factory Factory) {
	c := startCall(t, factory, callOptions{kind: wire.PathKind_RELAY})
	c.changeRoute(func() { c.field.host.SetUDPBlocked(true) })
	c.transferKeyframe(1, 50_000)
	c.changeRoute(func() { c.field.host.SetUDPBlocked(false) })
	c.transferKeyframe(2, 50_000)
}

func testExpiresAfterSilence(t *testing.T, factory Factory, kind wire.PathKind) {
	c := startCall(t, factory, callOptions{kind: kind, phases: [][]string{{"kind: link_down"}}})
	lastAnsweredAfter := time.Now()
	c.waitForProbes()
	c.enterPhase(1)
	c.waitUntil("one peer fails", func(field, expert observations) bool { return len(field.failures)+len(expert.failures) > 0 })
	require.GreaterOrEqual(t, time.Since(lastAnsweredAfter), expiryTimeout)
	c.waitUntil("both peers fail", func(field, expert observations) bool { return len(field.failures) == 1 && len(expert.failures) == 1 })
}

func testSurvivesIdleTime(t *testing.T, factory Factory, kind wire.PathKind) {
	c := startCall(t, factory, callOptions{kind: kind})
	c.field.probesPaused.Store(true)
	c.expert.probesPaused.Store(true)
	time.Sleep(expiryTimeout + time.Second)
	c.transferKeyframe(1, 12_000)
	require.Empty(t, c.field.getObservations().failures)
}
