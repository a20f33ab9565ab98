package sites

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

// cloudCluster has relays with a hosts file of their own. The tests that use it run one after another.
var cloudCluster = &cluster{number: 6, relayHasIPv4: true}

// restartRelaysWithHostsFile makes the name of each relay resolve to localAddress for itself alone. %d stands for its ID.
func (c *cluster) restartRelaysWithHostsFile(t *testing.T, localAddress string, flags ...string) {
	for id := 1; id <= relayCount; id++ {
		name, host := fmt.Sprint("relay-", id), fmt.Sprintf("r%d.c%d.example.test", id, c.number)
		hostsPath := filepath.Join(t.TempDir(), "hosts")
		require.NoError(t, os.WriteFile(hostsPath, fmt.Appendf(nil, localAddress+" %s\n", id, host), 0o600))
		c.stopNode(name)
		c.startNode(t, name, exec.Command("unshare", "--mount", "sh", "-ec", `mount --bind "$0" /etc/hosts; exec "$@"`, hostsPath, binaryPath),
			append([]string{"--advertise", host, "--listen-tcp="}, flags...))
	}
}

func TestRelayWhoseNameResolvesLocally(t *testing.T) {
	runInParallel(t)
	cloudCluster.requireStarted(t)
	for name, test := range map[string]struct {
		localAddress string
		flags        []string
	}{
		"loopback":                         {"127.0.1.%d", nil},
		"private":                          {"10.9.0.%d", nil},
		"private beside a trusted network": {"10.9.0.%d", []string{"--trusted-network", "10.9.0.0/16"}},
	} {
		t.Run(name, func(t *testing.T) {
			cloudCluster.restartRelaysWithHostsFile(t, test.localAddress, test.flags...)
			cloudCluster.waitUntilReady(t)
			c := newSerialCall(t, cloudCluster)
			options := uplinkOptions{hasSymmetricNAT: true, firewall: "ip daddr 11.0.6.8/29 tcp dport 443 drop;"}
			c.field.addUplink(options)
			c.expert.addOfficeUplink(options)
			checkGoal(t, "start", c.connectPeers(recoveryTimeout), getStartGoal(defaultRoundTrip))
			c.waitForMedia(time.Second)
			require.Equal(t, client.PathRelay, c.field.getState().Status.Path)
			c.field.runDoctor(0)
		})
	}
	t.Run("private address without private peers", func(t *testing.T) {
		cloudCluster.stopNode("relay-1")
		cloudCluster.startNode(t, "relay-1", exec.Command(binaryPath), []string{"--advertise", "10.9.0.1"})
		waitUntil(t, recoveryTimeout, "the relay names the cause", func() bool {
			return strings.Contains(fmt.Sprint(cloudCluster.checkReadiness(t, "relay-1")), "10.9.0.1 is private")
		})
	})
}
