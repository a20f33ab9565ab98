package sites

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/linkmodel"
)

const laptopRate = 4_000_000

// laptopCall has a field peer on stock Linux with two default routes and no source routing.
// The modem is listed first. Wi-Fi has the lower metric, and its router is the only configured resolver.
type laptopCall struct {
	*call
	modem, wifi *uplink
}

func newLaptopCall(t *testing.T) laptopCall {
	c := laptopCall{call: newCall(t, ipv4Cluster)}
	c.modem = c.field.addUplink(uplinkOptions{name: "wwan0", metric: 700, rate: laptopRate})
	c.wifi = c.field.addUplink(uplinkOptions{
		name: "wlan0", metric: 100, rate: laptopRate, roundTrip: 20 * time.Millisecond,
	})
	c.field.setResolver(c.wifi.gateway)
	return c
}

func (c laptopCall) getModemShare() float64 {
	share := float64(c.modem.getSentBytes()) / float64(c.modem.getSentBytes()+c.wifi.getSentBytes())
	c.t.Logf("share of the modem: %.1f%%", 100*share)
	return share
}

func TestUplinkOfTheDefaultRouteCarriesTheCall(t *testing.T) {
	c := newLaptopCall(t)
	c.connectPeers(recoveryTimeout)
	c.startFile(2_000_000)
	c.waitForFile(2 * recoveryTimeout)
	require.Less(t, c.getModemShare(), 0.1)
}

func TestMediaAndSignalingFailOverAndReturn(t *testing.T) {
	runInParallel(t)
	for name, applyFault := range map[string]func(*linkmodel.Properties){
		"silent":    func(p *linkmodel.Properties) { p.Blocked = linkmodel.AllClasses },
		"throttled": func(p *linkmodel.Properties) { p.Rate = 64_000 },
		"lossy":     func(p *linkmodel.Properties) { p.Loss = 0.4 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newLaptopCall(t)
			c.connectPeers(recoveryTimeout)
			c.waitForMedia(4 * time.Second)
			require.True(t, c.field.isSignalingOn(c.wifi))

			var original linkmodel.Properties
			c.wifi.changeProperties(func(p *linkmodel.Properties) { original = *p })
			c.wifi.changeProperties(applyFault)
			mediaDelay, signalingDelay := c.waitForUplink("wwan0", c.modem)
			checkGoal(t, "media failover", mediaDelay, 2*time.Second)
			checkGoal(t, "signaling failover", signalingDelay, 5*time.Second)
			c.startFile(200_000)
			c.waitForFile(recoveryTimeout)
			c.waitForMedia(2 * time.Second)

			c.wifi.changeProperties(func(p *linkmodel.Properties) { *p = original })
			mediaDelay, signalingDelay = c.waitForUplink("wlan0", c.wifi)
			checkGoal(t, "media return", mediaDelay, 10*time.Second)
			checkGoal(t, "signaling return", signalingDelay, 20*time.Second)
			checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, 350*time.Millisecond)
		})
	}
}

func TestFileContinuesWhenWiFiGoesSilentWithItsResolver(t *testing.T) {
	c := newLaptopCall(t)
	c.modem.setFirewall("udp dport 53 drop;")
	c.disableVideo()
	c.connectPeers(recoveryTimeout)
	c.startFile(2_000_000)
	waitUntil(t, recoveryTimeout, "a chunk is saved", func() bool { return c.field.getState().SavedBytes > 0 })
	c.wifi.setDown(true)
	checkGoal(t, "rest of the file", c.waitForFile(2*recoveryTimeout), 10*time.Second)
}

func TestFileUsesBothUnmeteredUplinks(t *testing.T) {
	const size = 16_000_000
	c := newLaptopCall(t)
	c.disableVideo()
	c.field.options.UplinkCosts = map[string]client.UplinkCost{"wwan0": client.CostUnmetered}
	c.connectPeers(recoveryTimeout)
	c.startFile(size)
	// The goal is 80% of the sum of the rates.
	checkGoal(t, "file", c.waitForFile(time.Minute), 8*size/(0.8*2*laptopRate)*time.Second)
	require.InDelta(t, 0.5, c.getModemShare(), 0.2)
}

func TestCallStartsWhileWiFiAndItsResolverAreSilent(t *testing.T) {
	c := newLaptopCall(t)
	c.wifi.setDown(true)
	checkGoal(t, "start", c.connectPeers(recoveryTimeout), getStartGoal(defaultRoundTrip))
	c.waitForMedia(2 * time.Second)
}

func TestCallFollowsInterfacesThatComeAndGo(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	modem := c.field.addUplink(uplinkOptions{name: "wwan0", metric: 700})
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(2 * time.Second)
	// Wi-Fi is no faster, so only its cost can attract the call.
	mediaDelay, _ := c.waitForUplink("wlan0", c.field.addUplink(uplinkOptions{name: "wlan0", metric: 100}))
	checkGoal(t, "move to a new interface", mediaDelay, 5*time.Second)
	modemBytes := modem.getSentBytes()
	c.startFile(1_000_000)
	c.waitForFile(recoveryTimeout)
	require.Less(t, modem.getSentBytes()-modemBytes, 100_000, "the modem has become a backup")

	c.field.runScript("ip link delete wlan0")
	waitUntil(t, recoveryTimeout, "media uses wwan0", func() bool {
		return c.field.getState().Status.Uplink == "wwan0"
	})
	c.waitForMedia(2 * time.Second)
	checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, time.Second)
}

func TestPhoneStaysABackupAfterWiFiDisappears(t *testing.T) {
	runInParallel(t)
	for name, test := range map[string]struct {
		costs      map[string]client.UplinkCost
		unusedName string
	}{
		"beside another backup":      {nil, "usb1"},
		"beside an unmetered uplink": {map[string]client.UplinkCost{"usb1": client.CostUnmetered}, "usb0"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, ipv4Cluster)
			c.disableVideo()
			uplinks := map[string]*uplink{}
			for index, name := range []string{"wlan0", "usb0", "usb1"} {
				uplinks[name] = c.field.addUplink(uplinkOptions{name: name, metric: 100 * (index + 1)})
			}
			c.field.options.UplinkCosts = test.costs
			c.connectPeers(recoveryTimeout)
			c.field.runScript("ip link delete wlan0")
			waitUntil(t, 2*recoveryTimeout, "only usb0 and usb1 have routes", func() bool {
				states := map[string]bool{}
				for _, route := range c.field.getState().Routes {
					states[route.Uplink] = states[route.Uplink] || route.State == client.RouteActive || route.State == client.RouteReady
				}
				return maps.Equal(states, map[string]bool{"usb0": true, "usb1": true})
			})
			c.waitForMedia(time.Second)
			const size = 3_000_000
			c.startFile(size)
			c.waitForFile(2 * recoveryTimeout)
			require.Less(t, uplinks[test.unusedName].getSentBytes(), size/4)
			for _, route := range c.field.getState().Routes {
				require.False(t, route.Uplink == "usb0" && route.Cost != client.CostBackup, "usb0 has the cost %v", route.Cost)
			}
		})
	}
}

func TestApplicationSuppliesItsInterfaces(t *testing.T) {
	c := newLaptopCall(t)
	c.field.options.Uplinks = []client.Uplink{{
		Name:      "cellular",
		Addresses: []netip.Addr{netip.MustParseAddr(c.modem.address)},
		Resolvers: []netip.Addr{netip.MustParseAddr(resolverIPv4)},
	}}
	// As on Android, the system's configuration names no usable resolver.
	c.field.setResolver("127.0.0.1")
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(2 * time.Second)
	require.Equal(t, "cellular", c.field.getState().Status.Uplink)
	require.Less(t, c.wifi.getSentBytes(), 1000, "only the router's own packets use the unlisted interface")
}
