package sites

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/linkmodel"
)

func TestAudioAndFileCrossASlowSatelliteLink(t *testing.T) {
	const roundTrip = 3 * time.Second
	c := newCall(t, ipv4Cluster)
	c.field.addUplink(uplinkOptions{roundTrip: roundTrip, rate: 64_000, queueDelay: 2 * time.Second})
	c.disableVideo()
	checkGoal(t, "start", c.connectPeers(time.Minute), getStartGoal(roundTrip))
	c.startFile(50_000)
	c.waitForMedia(15 * time.Second)
	c.waitForFile(time.Minute)
}

func TestSendCommandCrossesASlowSatelliteLink(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	c.field.addUplink(uplinkOptions{roundTrip: 2 * time.Second, rate: 128_000, queueDelay: 2 * time.Second})
	c.writeFile(200_000)
	startProcess(t, "receive", c.expert.buildProgram(binaryPath, "receive", "inbox"))
	startedAt := time.Now()
	output, err := c.field.buildProgram("timeout", "120", binaryPath, "send", fileName).CombinedOutput()
	require.NoError(t, err, "%s", output)
	checkGoal(t, "send", time.Since(startedAt), time.Minute)
	c.requireIdenticalCopy()
}

func getStartGoal(roundTrip time.Duration) time.Duration { return 3*time.Second + 8*roundTrip }

func TestCallConnects(t *testing.T) {
	runInParallel(t)
	const (
		direct, relay = client.PathDirect, client.PathRelay
		// The magic cookie of STUN follows the UDP header and 4 bytes.
		onlySTUN   = allowDNS + "meta l4proto udp @th,96,32 != 0x2112a442 drop;"
		onlyRelays = allowSignaling + "ip daddr " + relayAddresses + " accept;" +
			"ip6 daddr 2a00:aaaa::/48 accept; drop;"
	)
	type options = uplinkOptions
	for name, test := range map[string]struct {
		cluster       *cluster
		field, expert options
		environment   string
		expectedPath  client.PathKind
	}{
		"two NATs":                  {expectedPath: direct},
		"satellite":                 {field: options{roundTrip: 650 * time.Millisecond}, expectedPath: direct},
		"symmetric NATs":            {field: options{hasSymmetricNAT: true}, expert: options{hasSymmetricNAT: true}},
		"only UDP 3478":             {field: options{firewall: allowSignaling + "udp dport 3478 accept; drop;"}},
		"only TCP 3478":             {field: options{firewall: allowSignaling + "tcp dport 3478 accept; drop;"}},
		"only TCP 443":              {field: options{firewall: onlyHTTPS}},
		"only TCP 443 at both ends": {field: options{firewall: onlyHTTPS}, expert: options{firewall: onlyHTTPS}},
		"only TCP 443 by satellite": {field: options{firewall: onlyHTTPS, roundTrip: 650 * time.Millisecond}},
		"UDP passes only STUN":      {field: options{firewall: onlySTUN}},
		"only a proxy":              {field: options{firewall: onlyProxy}, environment: "HTTPS_PROXY=" + proxyURL},
		"NAT64 and IPv4 relay":      {field: options{usesNAT64: true, hasSymmetricNAT: true}},
		"only UDP 3478 by satellite": {
			field: options{firewall: allowSignaling + "udp dport 3478 accept; drop;", roundTrip: 650 * time.Millisecond},
		},
		"NAT64 and dual-stack relay": {
			cluster: dualStackCluster, field: options{usesNAT64: true, hasSymmetricNAT: true},
		},
		"NAT64 without UDP": {field: options{usesNAT64: true, firewall: onlyHTTPS}},
		"IPv6-only relay": {
			cluster: ipv6RelayCluster,
			field:   options{hasIPv6: true, firewall: onlyRelays},
			expert:  options{hasIPv6: true},
		},
		"broken IPv6": {
			cluster: dualStackCluster,
			field:   options{hasIPv6: true, hasSymmetricNAT: true, firewall: "meta nfproto ipv6 drop;"},
			expert:  options{hasIPv6: true},
		},
		"MTU 1100":                  {field: options{mtu: 1100}, expectedPath: direct},
		"MTU 576":                   {field: options{mtu: 576}, expectedPath: direct},
		"MTU 1100 and only TCP 443": {field: options{mtu: 1100, firewall: onlyHTTPS}},
		"token key missing on the configured node": {cluster: staleKeyCluster, expectedPath: direct},
		"bad URLs among good ones": {
			environment:  "GALEWRIGHT_URL=s1.example.test:443,wss://retired.example.test," + ipv4Cluster.getNodeURL(2),
			expectedPath: direct,
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newUnlinkedCall(t, cmp.Or(test.cluster, ipv4Cluster))
			c.field.addUplink(test.field)
			c.expert.addOfficeUplink(test.expert)
			c.field.environment = append(c.field.environment, strings.Fields(test.environment)...)
			goal := getStartGoal(cmp.Or(test.field.roundTrip, defaultRoundTrip))
			checkGoal(t, "start", c.connectPeers(goal+recoveryTimeout), goal)
			c.startFile(200_000)
			c.waitForMedia(2 * time.Second)
			c.waitForFile(recoveryTimeout)
			expectedPath := cmp.Or(test.expectedPath, relay)
			waitUntil(t, recoveryTimeout, "the path is "+expectedPath.String(), func() bool {
				return c.field.getState().Status.Path == expectedPath
			})
		})
	}
}

func TestCallConnectsThroughAProxyWithoutADefaultRoute(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	u := c.field.addUplink(uplinkOptions{})
	c.field.runScript("ip route delete default; ip route add %s via %s", proxyHost, u.gateway)
	c.field.environment = append(c.field.environment, "HTTPS_PROXY="+proxyURL)
	checkGoal(t, "start", c.connectPeers(recoveryTimeout), getStartGoal(defaultRoundTrip))
	c.waitForMedia(2 * time.Second)
}

func TestCallHeals(t *testing.T) {
	runInParallel(t)
	setMTU := func(mtu int) func(*call, *uplink) {
		return func(_ *call, u *uplink) { u.changeProperties(func(p *linkmodel.Properties) { p.MTU = mtu }) }
	}
	for name, applyFault := range map[string]func(*call, *uplink){
		"MTU falls to 1100": setMTU(1100),
		"MTU falls to 576":  setMTU(576),
		"UDP is blocked":    func(_ *call, u *uplink) { u.setFirewall(onlyHTTPS) },
		"the resolver and the configured node fail": func(_ *call, u *uplink) {
			u.setFirewall("udp dport 53 drop; ip daddr 11.0.1.1 drop;")
		},
		"the resolver fails and only TCP 443 is left": func(_ *call, u *uplink) {
			u.setFirewall("tcp dport 443 accept; drop;")
		},
		"the NAT's address changes silently": func(_ *call, u *uplink) {
			u.setFirewall("ct state invalid drop;")
			u.router.runScript(`n=%d; echo 0 > /proc/sys/net/netfilter/nf_conntrack_tcp_loose
				ip -4 address flush dev wan$n; ip address add 11.1.$n.3/24 dev wan$n
				ip route replace default dev wan$n`, u.number)
		},
		"the address changes": func(c *call, u *uplink) {
			c.field.runScript(`ip -4 address flush dev eth0
				ip address add %s0/24 dev eth0; ip route add default via %s`, u.address, u.gateway)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, ipv4Cluster)
			u := c.field.addUplink(uplinkOptions{})
			c.connectPeers(recoveryTimeout)
			c.waitForMedia(3 * time.Second)
			applyFault(c, u)
			// A transfer completes only if signaling works too.
			c.startFile(200_000)
			checkGoal(t, "file", c.waitForFile(2*recoveryTimeout), 10*time.Second)
			c.waitForMedia(2 * time.Second)
			checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, getStartGoal(defaultRoundTrip))
		})
	}
}

func TestCallFollowsTheReplacementOfEveryNodeURL(t *testing.T) {
	c := newCall(t, replacedCluster)
	c.field.addUplink(uplinkOptions{})
	c.connectPeers(recoveryTimeout)
	for id := 1; id <= signalingCount; id++ {
		name := fmt.Sprint("signaling-", id)
		replacedCluster.restartNode(t, name, "--listen", fmt.Sprintf("11.0.%d.%d:8443", replacedCluster.number, id),
			"--advertise-url", replacedCluster.getNodeURL(id)+":8443")
		t.Cleanup(func() { replacedCluster.restartNode(t, name) })
		replacedCluster.waitUntilReady(t)
		c.waitForMedia(3 * time.Second)
	}
	c.startFile(200_000)
	c.waitForFile(recoveryTimeout)
}

func TestChecksStayWithinFivePercentBesideContainerBridges(t *testing.T) {
	const rate = 400_000
	c := newCall(t, ipv4Cluster)
	u := c.field.addUplink(uplinkOptions{rate: rate, queueDelay: 300 * time.Millisecond})
	for index, p := range []*peer{c.field, c.expert} {
		p.runScript(`for n in 1 2 3 4 5; do
			ip link add bridge$n up type bridge; ip address add 172.$((%d + n)).0.1/16 dev bridge$n
			ip link add port$n up master bridge$n type veth peer name container$n; ip link set container$n up
		done`, 16+3*index)
	}
	startedAt := time.Now()
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(10 * time.Second)
	share := float64(8*u.getSTUNBytes()) / time.Since(startedAt).Seconds() / rate
	t.Logf("share of STUN: %.2f%%", 100*share)
	require.Positive(t, share)
	require.Less(t, share, 0.05)
	checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, time.Second)
}

func TestAudioClockAdvancesDuringMute(t *testing.T) {
	const muteDuration = 3 * time.Second
	c := newCall(t, ipv4Cluster)
	c.field.addUplink(uplinkOptions{})
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(time.Second)
	c.field.callMethod("SetMuted", true)
	waitUntil(t, recoveryTimeout, "no audio arrives", func() bool {
		return time.Since(c.expert.getState().AudioReceivedAt) > muteDuration
	})
	before := c.expert.getState()
	c.field.callMethod("SetMuted", false)
	c.waitForMedia(time.Second)
	after := c.expert.getState()
	elapsed := after.AudioReceivedAt.Sub(before.AudioReceivedAt)
	require.InDelta(t, elapsed, after.AudioCapturedAt-before.AudioCapturedAt, float64(muteDuration/3))
}

func TestStatusNamesTheCause(t *testing.T) {
	runInParallel(t)
	for name, test := range map[string]struct {
		firewall, environment string
		expected              []string
	}{
		"untrusted certificate": {
			environment: "GALEWRIGHT_URL=" + dualStackCluster.getNodeURL(1),
			expected:    []string{"untrusted certificate"},
		},
		"wrong proxy password": {
			environment: "HTTPS_PROXY=" + strings.Replace(proxyURL, "secret", "wrong", 1),
			expected:    []string{"proxy", "407"},
		},
		"unknown name": {
			environment: "GALEWRIGHT_URL=wss://retired.example.test",
			expected:    []string{"no such host"},
		},
		"only signaling": {firewall: allowSignaling + "drop;", expected: []string{"eth0", "udp", "tcp", "tls"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, ipv4Cluster)
			dualStackCluster.requireStarted(t)
			c.field.addUplink(uplinkOptions{firewall: test.firewall})
			c.field.environment = append(c.field.environment, strings.Fields(test.environment)...)
			c.expert.startApplication("expert")
			c.field.startApplication("field")
			for _, expected := range test.expected {
				waitUntil(t, 2*recoveryTimeout, "the status names "+expected, func() bool {
					return strings.Contains(strings.ToLower(c.field.getState().Status.Detail), expected)
				})
			}
			t.Log(c.field.getState().Status.Detail)
		})
	}
}
