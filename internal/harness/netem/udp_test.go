package netem

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

func TestLinkDownSelectsDirectionPathAndLink(t *testing.T) {
	// Each result lists the direct, relay and control path: u and d are the directions that pass.
	for keys, expected := range map[string][]string{
		"dir: both":              {"", "", ""},
		"dir: up":                {"d", "d", "d"},
		"path: direct":           {"", "ud", "ud"},
		"path: relay, dir: down": {"ud", "u", "ud"},
		"path: control":          {"ud", "ud", ""},
		"link: other":            {"ud", "ud", "ud"},
		"side: expert":           {"ud", "ud", "ud"},
		"for_s: 0.5":             {"ud", "ud", "ud"},
	} {
		var actual []string
		for _, remoteIP := range []netip.Addr{directIP, relayIP, controlIP} {
			runShaper(t, "", "{at_s: 1, kind: link_down, target: all, "+keys+"}", func(f *fixture) {
				peer, remote := f.openSocket(f.host.ListenUDP, netip.Addr{}), f.openSocket(f.core.ListenUDP, remoteIP)
				peer.sendPackets(1, remote.LocalAddr())
				f.sleepUntil(2000)
				peer.sendPackets(1, remote.LocalAddr())
				remote.sendPackets(1, remote.listArrivals()[0].source)
				f.sleepUntil(3000)
				actual = append(actual, "u"[:len(remote.listArrivals())-1]+"d"[:len(peer.listArrivals())])
			})
		}
		require.Equal(t, expected, actual, keys)
	}
}

func TestLinkDownDropsQueuedButNotPropagatingPackets(t *testing.T) {
	runShaper(t, "up_kbps: 80", "{at_s: 0.12, kind: link_down, target: all, for_s: 1}", func(f *fixture) {
		peer, relay := f.openSocketPair()
		peer.sendPackets(3, relay.LocalAddr())
		f.sleepUntil(2000)
		require.Equal(f, []float64{150}, relay.listArrivalTimes())
	})
}

func TestNATAcceptsOnlyRecentDestinations(t *testing.T) {
	runShaper(t, "nat_timeout_s: 10", "", func(f *fixture) {
		peer, relay := f.openSocketPair()
		otherPort := f.openSocket(f.core.ListenUDP, relayIP)
		peer.sendPackets(1, relay.LocalAddr())
		for _, milliseconds := range []int{9000, 11_000} {
			f.sleepUntil(milliseconds)
			otherPort.sendPackets(1, relay.listArrivals()[0].source)
			relay.sendPackets(1, relay.listArrivals()[0].source)
		}
		f.sleepUntil(12_000)
		require.Equal(f, []float64{9051}, peer.listArrivalTimes())
	})
}

func TestReaddressReplacesThePublicAddress(t *testing.T) {
	runShaper(t, "", "{at_s: 1, kind: link_readdress, target: all}", func(f *fixture) {
		peer, relay := f.openSocketPair()
		peer.sendPackets(1, relay.LocalAddr())
		f.sleepUntil(2000)
		peer.sendPackets(1, relay.LocalAddr())
		f.sleepUntil(3000)
		oldAddress, newAddress := relay.listArrivals()[0].source, relay.listArrivals()[1].source
		require.NotEqual(f, oldAddress.Addr(), newAddress.Addr())
		relay.sendPackets(2, oldAddress)
		relay.sendPackets(1, newAddress)
		f.sleepUntil(4000)
		require.Len(f, peer.listArrivals(), 1)
	})
}

func TestEachInterfaceUsesItsOwnLink(t *testing.T) {
	runShaper(t, "rtt_ms: 600", "", func(f *fixture) {
		relay := f.openSocket(f.core.ListenUDP, relayIP)
		locals, err := f.host.ListInterfaces()
		require.NoError(f, err)
		for _, local := range locals {
			f.openSocket(f.host.ListenUDP, local).sendPackets(1, relay.LocalAddr())
		}
		f.sleepUntil(1000)
		require.Equal(f, []float64{51, 301}, relay.listArrivalTimes())
		_, err = f.host.ListenUDP(relayIP, nil)
		require.ErrorContains(f, err, "no interface has the address 127.0.0.2")
	})
}

func TestOnlyLoopbackAndAllowedPrefixesReachTheCore(t *testing.T) {
	for address, expectedCount := range map[string]int{"192.0.2.1": 0, "10.0.0.1": 1, "10.254.0.9": 0, "2001:db8::1": 0} {
		runShaper(t, "", "", func(f *fixture) {
			f.shaper.config.AllowedPrefixes = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
			remote := f.openSocket(f.core.ListenUDP, netip.MustParseAddr(address))
			f.openSocket(f.host.ListenUDP, netip.Addr{}).sendPackets(1, remote.LocalAddr())
			f.sleepUntil(100)
			require.Len(f, remote.listArrivals(), expectedCount, address)
		})
	}
}

func TestPacketsSentBeforeCloseOrCrashArrive(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		closed, relay := f.openSocketPair()
		crashed := f.openSocket(f.host.ListenUDP, netip.Addr{})
		closed.sendPackets(1, relay.LocalAddr())
		require.NoError(f, closed.Close())
		crashed.sendPackets(1, relay.LocalAddr())
		f.host.Crash()
		require.ErrorIs(f, closed.WriteTo(nil, relay.LocalAddr()), net.ErrClosed)
		require.ErrorIs(f, crashed.WriteTo(nil, relay.LocalAddr()), ErrCrashed)
		f.sleepUntil(100)
		require.Equal(f, []float64{51, 52}, relay.listArrivalTimes())
		for _, received := range relay.listArrivals() {
			_, isBound := f.core.receivers.Load(received.source)
			require.False(f, isBound)
		}
	})
}

func TestPausedHostReceivesOneSocketBufferOnResume(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		peer, relay := f.openSocketPair()
		peer.sendPackets(1, relay.LocalAddr())
		f.host.SetPaused(true)
		peer.sendPackets(1, relay.LocalAddr())
		f.sleepUntil(100)
		require.Len(f, relay.listArrivals(), 1)
		relay.sendPackets(240, relay.listArrivals()[0].source)
		f.sleepUntil(5000)
		require.Empty(f, peer.listArrivals())
		f.host.SetPaused(false)
		f.sleepUntil(5001)
		require.Len(f, peer.listArrivals(), socketBufferSize/1000+1)
	})
}

func TestFirewallAndRemoteLossDropPacketsUntilRemoved(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		peer, relay := f.openSocketPair()
		f.host.SetUDPBlocked(true)
		peer.sendPackets(1, relay.LocalAddr())
		f.host.SetUDPBlocked(false)
		f.shaper.SetRemoteLoss(func(netip.AddrPort) float64 { return 1 })
		peer.sendPackets(1, relay.LocalAddr())
		f.sleepUntil(100)
		f.shaper.SetRemoteLoss(nil)
		peer.sendPackets(1, relay.LocalAddr())
		f.sleepUntil(200)
		require.Equal(f, []float64{151}, relay.listArrivalTimes())
	})
}

func TestExhaustedPublicPrefixInvalidatesTheRun(t *testing.T) {
	config := newConfig(t, "", "")
	config.PublicPrefix = netip.MustParsePrefix("127.9.0.0/31")
	shaper := newShaper(config)
	shaper.startScheduler(&memoryCore{})
	shaper.NewHost(0, scenario.Field)
	require.ErrorContains(t, shaper.Close(), "127.9.0.0/31 has no unused address")
}
