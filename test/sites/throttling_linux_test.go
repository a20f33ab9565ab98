package sites

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallLeavesUDPThatAnswersButDeliversLittle(t *testing.T) {
	runInParallel(t)
	const (
		policer   = "meta l4proto udp limit rate over 12 kbytes/second drop;"
		sizeLimit = "udp length > 400 drop;"
	)
	for name, test := range map[string]struct{ fieldOutbound, expertInbound string }{
		"policer of 96 kbit at the field peer": {fieldOutbound: policer},
		"size limit at the field peer":         {fieldOutbound: sizeLimit},
		"policer of 96 kbit at the expert":     {expertInbound: policer},
		"size limit at the expert":             {expertInbound: sizeLimit},
	} {
		t.Run(name, func(t *testing.T) {
			c := newUnlinkedCall(t, ipv4Cluster)
			c.field.addUplink(uplinkOptions{firewall: allowDNS + test.fieldOutbound})
			c.expert.addUplink(uplinkOptions{roundTrip: 2 * time.Millisecond}).router.runScript(`nft "table inet inbound {
				chain inbound { type filter hook forward priority 0; iifname lan accept; udp sport 53 accept; %s }
			}"`, test.expertInbound)
			checkGoal(t, "start", c.connectPeers(recoveryTimeout), getStartGoal(defaultRoundTrip))
			// Over UDP, this file would take more than two minutes.
			c.startFile(1_500_000)
			checkGoal(t, "file", c.waitForFile(2*recoveryTimeout), 10*time.Second)
			c.waitForMedia(2 * time.Second)
		})
	}
}

func TestStatusAndDoctorNameAFirewallThatPassesOnlySTUN(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	c.field.addUplink(uplinkOptions{firewall: allowSignaling + "meta l4proto udp @th,96,32 0x2112a442 accept; drop;"})
	c.expert.startApplication("expert")
	c.field.startApplication("field")
	waitUntil(t, 2*recoveryTimeout, "the status names the firewall", func() bool {
		return strings.Contains(c.field.getState().Status.Detail, "STUN is answered but data is not")
	})
	require.Contains(t, c.field.runDoctor(1), "allow outbound TCP to r1.c1.example.test:443")
}
