package sites

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
)

// Scripts that route packets into the device $vpn.
const (
	defaultRoute = "ip route add default dev $vpn metric 50"
	halfRoutes   = "ip route add 0.0.0.0/1 dev $vpn; ip route add 128.0.0.0/1 dev $vpn"
	// rangeRoutes cover every IPv4 address of these tests, except the sites' own.
	rangeRoutes = "ip route add 8.0.0.0/5 dev $vpn; ip route add 16.0.0.0/4 dev $vpn"
	splitRoutes = "ip route add 11.0.0.0/16 dev $vpn; ip route add 11.1.0.0/16 dev $vpn"
	// policyRoutes are those of wg-quick.
	policyRoutes = `ip route add default dev $vpn table 51820; ip rule add not fwmark 51820 table 51820
		ip rule add table main suppress_prefixlength 0`
)

// vpnCall has a field peer with Wi-Fi and a modem.
type vpnCall struct {
	*call
	uplinks []*uplink
}

func newVPNCall(t *testing.T, nodes *cluster, options uplinkOptions) vpnCall {
	c := vpnCall{call: newCall(t, nodes)}
	for index, name := range []string{"wlan0", "wwan0"} {
		options.name, options.metric = name, 100*(index+1)
		c.uplinks = append(c.uplinks, c.field.addUplink(options))
	}
	return c
}

// startVPN joins the field peer's machine to the core with a TUN device called name, and then runs routeScript.
func (c vpnCall) startVPN(name, routeScript string) *shapedLink {
	number := c.uplinks[0].number
	link := newShapedLink(c.t, [2]string{fmt.Sprint("vpn", number), fmt.Sprint("gateway", number)},
		linkmodel.Properties{Rate: 10_000_000, QueueBytes: 125_000, Delay: defaultRoundTrip / 2})
	variables := fmt.Sprintf("n=%d vpn=%s machine=%s\n", number, name, c.field.name)
	namespace{t: c.t}.runScript(`%s ip link set vpn$n netns $machine
		ip address add 11.2.$n.1/24 dev gateway$n; ip link set gateway$n up`, variables)
	c.field.runScript(`%s ip link set vpn$n name $vpn; ip address add 11.2.$n.2/24 dev $vpn; ip link set $vpn up
		%s`, variables, routeScript)
	return link
}

// countBypass counts from now on the packets that leave by Wi-Fi or the modem, except those of IPv6 if allowsIPv6.
func (c vpnCall) countBypass(allowsIPv6 bool) {
	ipv6Rule := map[bool]string{true: "meta nfproto ipv6 accept;"}[allowsIPv6]
	// The expert's private address is no destination of a split tunnel.
	c.field.runScript(`nft "table inet bypass { chain outbound { type filter hook postrouting priority 0;
		%s ip daddr 192.168.0.0/16 th dport != 53 accept; oifname { wlan0, wwan0 } meta l4proto { tcp, udp } counter;
	}; }"`, ipv6Rule)
}

func (c vpnCall) requireNoBypass() {
	require.Contains(c.t, c.field.runScript("nft list table inet bypass"), "counter packets 0 ")
}

// interruptVPN gives the peer the time to try its other uplinks and resolvers.
func (c vpnCall) interruptVPN(vpn *shapedLink) {
	vpn.setDown(true)
	time.Sleep(3 * time.Second)
	vpn.setDown(false)
}

func TestNoPacketBypassesAVPN(t *testing.T) {
	runInParallel(t)
	for name, test := range map[string]struct {
		device, routeScript string
		hasIPv6, allowsIPv6 bool
	}{
		"plain default route":       {device: "proton0", routeScript: defaultRoute},
		"name of an adapter":        {device: "eth1", routeScript: defaultRoute},
		"list of ranges":            {device: "corp", routeScript: rangeRoutes},
		"split tunnel":              {device: "corp", routeScript: splitRoutes},
		"policy rules":              {device: "corp", routeScript: policyRoutes},
		"halves beside IPv6":        {"corp", halfRoutes, true, true},
		"IPv6 without an address":   {"corp", halfRoutes + "; ip -6 route add default dev $vpn metric 1", true, false},
		"IPv6 behind a kill switch": {"corp", halfRoutes + "; ip -6 route add unreachable default metric 1", true, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newVPNCall(t, dualStackCluster, uplinkOptions{hasIPv6: test.hasIPv6})
			vpn := c.startVPN(test.device, test.routeScript)
			c.countBypass(test.allowsIPv6)
			c.connectPeers(recoveryTimeout)
			c.startFile(500_000)
			c.interruptVPN(vpn)
			c.waitForFile(2 * recoveryTimeout)
			c.waitForMedia(time.Second)
			c.field.runDoctor(0)
			c.requireNoBypass()
		})
	}
}

func TestCallMovesIntoAVPNThatComesUpAndOutAgain(t *testing.T) {
	runInParallel(t)
	for name, test := range map[string]struct{ routeScript, firewall string }{
		"policy rules":              {policyRoutes, ""},
		"split tunnel":              {splitRoutes, ""},
		"split tunnel and only TLS": {splitRoutes, onlyHTTPS},
	} {
		t.Run(name, func(t *testing.T) {
			c := newVPNCall(t, ipv4Cluster, uplinkOptions{firewall: test.firewall})
			c.connectPeers(recoveryTimeout)
			c.waitForMedia(time.Second)
			vpn := c.startVPN("corp", test.routeScript)
			// The connections that are tied to an uplink each end with one reset.
			waitUntil(t, recoveryTimeout, "media uses the VPN, and no connection is tied to an uplink", func() bool {
				return c.field.getState().Status.Uplink == "corp" && !strings.Contains(c.field.runScript("ss -Htn"), "%w")
			})
			c.countBypass(false)
			c.waitForMedia(time.Second)
			checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, 2*time.Second)
			c.interruptVPN(vpn)
			c.waitForMedia(time.Second)
			c.requireNoBypass()

			c.field.runScript("ip link delete corp")
			c.waitForMedia(2 * time.Second)
		})
	}
}

func TestFileAvoidsTheModemWhileAnotherUplinkWorks(t *testing.T) {
	runInParallel(t)
	for name, modemMetric := range map[string]int{"the system prefers the modem": 50, "the modem is last": 700} {
		t.Run(name, func(t *testing.T) {
			const size = 3_000_000
			c := newCall(t, ipv4Cluster)
			c.disableVideo()
			modem := c.field.addUplink(uplinkOptions{name: "wwan0", metric: modemMetric})
			ethernet := c.field.addUplink(uplinkOptions{name: "eth0", metric: 100})
			c.field.addUplink(uplinkOptions{name: "wlan0", metric: 600})
			c.connectPeers(recoveryTimeout)
			c.waitForMedia(2 * time.Second)
			ethernet.setDown(true)
			c.waitForMedia(2 * time.Second)
			c.startFile(size)
			c.waitForFile(2 * recoveryTimeout)
			require.Less(t, modem.getSentBytes(), size/10)
		})
	}
}
