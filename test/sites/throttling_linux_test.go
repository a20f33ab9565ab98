package sites

import (
	"testing"
	"time"
)

func TestCallLeavesUDPThatAnswersButDeliversLittle(t *testing.T) {
	runInParallel(t)
	for name, firewall := range map[string]string{
		"UDP is policed to 96 kbit/s":   "meta l4proto udp limit rate over 12 kbytes/second drop;",
		"UDP passes only small packets": "udp length > 400 drop;",
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(t, ipv4Cluster)
			c.field.addUplink(uplinkOptions{firewall: allowDNS + firewall})
			t.Log("start:", c.connectPeers(recoveryTimeout))
			// Over UDP, this file would take more than two minutes.
			c.startFile(1_500_000)
			checkGoal(t, "file", c.waitForFile(2*recoveryTimeout), 20*time.Second)
			c.waitForMedia(2 * time.Second)
		})
	}
}
