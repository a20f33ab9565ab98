package sites

import (
	"slices"
	"testing"
	"time"

	"github.com/galewright/galewright/client"
)

func TestCallFailsOverBetweenModemsWithTheSameAddress(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	first := c.field.addUplink(uplinkOptions{name: "usb0", metric: 100})
	second := c.field.addUplink(uplinkOptions{name: "usb1", metric: 700})
	second.router.runScript("ip address add %s/24 dev lan", first.gateway)
	c.field.runScript(`ip -4 address flush dev usb1; ip address add %s/24 dev usb1
		ip route add default via %s dev usb1 metric 700`, first.address, first.gateway)
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(2 * time.Second)
	first.setFirewall("drop;")
	// A transfer completes only if signaling has moved too.
	c.startFile(200_000)
	checkGoal(t, "file", c.waitForFile(2*recoveryTimeout), 10*time.Second)
	checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, time.Second)
}

func TestDirectRouteReturnsAfterItsInterfaceIsRecreated(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	u := c.field.addUplink(uplinkOptions{})
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(2 * time.Second)
	u.router.runScript(`ip link add lan2 type veth peer name spare netns %s; ip link set lan2 up
		ip address add %s/24 dev lan2 metric 1`, c.field.name, u.gateway)
	// The batch usually falls between two readings of the interfaces.
	c.field.runScript(`echo "link delete eth0
		link set spare name eth0 up
		address add %s/24 dev eth0
		route add default via %s" | ip -batch -`, u.address, u.gateway)
	c.waitForMedia(3 * time.Second)
	waitUntil(t, 2*recoveryTimeout, "a direct route is active", func() bool {
		return slices.ContainsFunc(c.field.getState().Routes, func(route client.RouteStatistics) bool {
			return route.PathKind == client.PathDirect && route.State == client.RouteActive
		})
	})
	checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, getStartGoal(defaultRoundTrip))
}

func TestCallHealsAfterTheFirewallClosesTLSAndOpensUDP(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	u := c.field.addUplink(uplinkOptions{firewall: onlyHTTPS})
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(8 * time.Second)
	u.setFirewall(allowSignaling + "udp dport 3478 accept; drop;")
	c.waitForMedia(2 * time.Second)
	checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, 2*time.Second)
}
