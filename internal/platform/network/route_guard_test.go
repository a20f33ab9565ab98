package network

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var internetHost = netip.MustParseAddr("203.0.113.9")

func buildWiFi() device {
	wifi := buildDevice("wlan0", "10.5.0.2/24 2001:db8::2/64", "10.5.0.0/24 0.0.0.0/0 ::/0", 600)
	wifi.Index, wifi.routes[1].gateway = 1, netip.MustParseAddr("10.5.0.1")
	return wifi
}

// guardFixture is a system that routes every destination through the device with chosenIndex.
type guardFixture struct {
	routeGuard
	devices                   []device
	chosenIndex, readingCount int
}

func newGuardFixture(chosenIndex int, devices ...device) *guardFixture {
	f := &guardFixture{devices: devices, chosenIndex: chosenIndex}
	f.listDevices = func() []device { return f.devices }
	f.requestReading = func() { f.readingCount++ }
	f.lookupRoute = func(netip.Addr, []device) int { return f.chosenIndex }
	return f
}

func TestOnlyAnExclusiveDeviceDivertsOtherUplinks(t *testing.T) {
	for _, test := range []struct {
		name, destinations   string
		link                 linkType
		hasGateway, expected bool
	}{
		{"proton0", "0.0.0.0/0", linkUserSpace, true, true},
		{"office", "0.0.0.0/0", linkTunnel, false, true},
		{"Ethernet 2", "0.0.0.0/0", linkTunnel, true, true},
		{"eth1", "0.0.0.0/0", linkUserSpace, false, true},
		{"ppp0", "0.0.0.0/0", linkAdapter, false, true},
		{"tap0", "0.0.0.0/0", linkAdapter, true, true},
		{"utun4", "203.0.113.0/24", linkAdapter, false, true},
		{"eth1", "0.0.0.0/1 128.0.0.0/1", linkAdapter, true, true},
		{"eth1", "0.0.0.0/5 192.0.0.0/3", linkAdapter, true, true},
		{"eth1", "203.0.113.0/24", linkAdapter, true, true},
		{"eth1", "0.0.0.0/0 203.0.113.0/24", linkAdapter, true, false},
		{"eth1", "0.0.0.0/0", linkUserSpace, true, false},
		{"wwan0", "203.0.113.0/24", linkAdapter, false, false},
		{"pdp_ip0", "0.0.0.0/0", linkTunnel, false, false},
	} {
		chosen := buildDevice(test.name, "10.8.0.2/24", test.destinations, 0)
		if chosen.Index, chosen.link = 2, test.link; test.hasGateway {
			chosen.routes[0].gateway = netip.MustParseAddr("10.8.0.1")
		}
		guard := newGuardFixture(2, buildWiFi(), chosen)
		require.Equal(t, test.expected, guard.isDiverted(1, internetHost), "%+v", test)
		require.False(t, guard.isDiverted(2, internetHost), "%+v", test)
	}
}

func TestNewDeviceCountsAsATunnelUntilItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := newGuardFixture(1, buildWiFi())
		require.False(t, guard.isDiverted(1, internetHost))
		guard.chosenIndex = 2
		time.Sleep(routeLifetime)
		require.True(t, guard.isDiverted(1, internetHost))
		require.Equal(t, 1, guard.readingCount)

		ethernet := buildDevice("eth0", "10.6.0.2/24", "0.0.0.0/0", 100)
		ethernet.Index = 2
		guard.devices = append(guard.devices, ethernet)
		time.Sleep(routeLifetime)
		require.False(t, guard.isDiverted(1, internetHost))
	})
}

func TestRejectingRouteStopsEveryUplinkAndAMissingOneNone(t *testing.T) {
	require.True(t, newGuardFixture(rejectingRoute, buildWiFi()).isDiverted(1, internetHost))
	require.False(t, newGuardFixture(noRoute, buildWiFi()).isDiverted(1, internetHost))
}

func TestSourceAddressNamesTheTunnelAmongItsDevices(t *testing.T) {
	tunnel := buildDevice("utun4", "10.5.0.2/32", "0.0.0.0/0", 0)
	tunnel.Index = 2
	for source, expected := range map[string]int{"10.5.0.2": 2, "2001:db8::2": 1, "10.9.0.2": unlistedDevice, "127.0.0.1": noRoute} {
		for _, devices := range [][]device{{buildWiFi(), tunnel}, {tunnel, buildWiFi()}} {
			require.Equal(t, expected, findDeviceBySource(netip.MustParseAddr(source), devices), source)
		}
	}
}

func TestTunnelTakesOnlyItsOwnFamilyAndDisablesGatewayLookups(t *testing.T) {
	tunnel := buildDevice("proton0", "10.8.0.2/32", "0.0.0.0/0", 50)
	tunnel.link = linkUserSpace
	modem := buildDevice("wwan0", "10.1.0.2/24", "0.0.0.0/0", 700)
	uplinks := rankUplinks([]device{buildWiFi(), modem, tunnel}, parseAddresses("10.8.0.2 2001:db8::2"))
	require.Equal(t, "proton0 unmetered false, wlan0 backup false", formatCosts(uplinks))
	require.Empty(t, uplinks[1].Resolvers)
}

func TestNAT64DoesNotLeadAroundATunnel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("2001:db8::2")
		n.names[nat64DiscoveryName] = "64:ff9b::c000:aa"
		n.uplinks[0].deviceIndex, n.uplinks[0].guard = 1, &newGuardFixture(2).routeGuard
		n.requireAddresses(t, "192.0.2.33", "192.0.2.33")
	})
}

func BenchmarkRouteLookup(b *testing.B) {
	for b.Loop() {
		lookupRoute(internetHost, nil)
	}
}
