package localcluster

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestMain(m *testing.M) {
	NodeProgram.RunIfSelected()
	os.Exit(m.Run())
}

func startCluster(t *testing.T, directory string) *Cluster {
	t.Helper()
	cluster, err := Start(
		t.Context(),
		Config{SignalingCount: 3, RelayCount: 1, DataDirectory: directory, Settings: Settings{EnableNodeLoss: true}},
	)
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

var waitUntil = testsupport.Poller{Timeout: time.Minute, Interval: 10 * time.Millisecond}.WaitUntil

func waitForSession(t *testing.T, node *Node, sessionID string) {
	t.Helper()
	waitUntil(t, node.Name+" finds "+sessionID, func() bool {
		detail, _ := node.InspectSession(t.Context(), sessionID)
		return detail != nil
	})
}

// createSession connects a peer until the registry has its session.
func createSession(t *testing.T, cluster *Cluster, sessionID string) {
	t.Helper()
	issued, err := cluster.IssueToken(sessionID, token.RoleField, time.Hour)
	require.NoError(t, err)
	loopback := network.Host{Interfaces: []netip.Addr{netip.MustParseAddr("127.0.0.1")}}
	session, err := client.Connect(t.Context(), client.Config{
		URLs: cluster.ListURLs(), Token: client.StaticToken(issued), Store: client.NewDirectoryStore(t.TempDir()),
		Network: loopback,
	})
	require.NoError(t, err)
	defer session.Close()
	waitForSession(t, cluster.Signaling[0], sessionID)
}

func TestSessionSurvivesKillOfEveryNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	createSession(t, cluster, "inspection")
	require.NoError(t, cluster.visitNodes(t.Context(), (*Node).Kill))
	if _, err := cluster.Signaling[0].GetStats(t.Context()); err == nil {
		t.Error("a killed node has reported statistics")
	}
	require.NoError(t, cluster.visitNodes(t.Context(), (*Node).Restart))
	require.NoError(t, cluster.visitNodes(t.Context(), (*Node).WaitUntilReady))
	waitForSession(t, cluster.Signaling[1], "inspection")
}

func TestDataDirectoryKeepsIdentityAndSessions(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := startCluster(t, directory)
	createSession(t, first, "inspection")
	first.Close()

	larger := Config{SignalingCount: 5, RelayCount: 1, DataDirectory: directory}
	if _, err := Start(t.Context(), larger); !errors.Is(err, ErrInvalidConfig) {
		t.Errorf("a different node count gave %v, expected ErrInvalidConfig", err)
	}
	second := startCluster(t, directory)
	if !slices.Equal(first.ListURLs(), second.ListURLs()) {
		t.Errorf("URLs changed from %v to %v", first.ListURLs(), second.ListURLs())
	}
	waitForSession(t, second.Signaling[2], "inspection")
}

func TestNodeLossAddedDuringPauseIsolatesNodeUntilRemoved(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	createSession(t, cluster, "inspection")
	isolated := cluster.Signaling[0]
	require.NoError(t, isolated.Pause(t.Context()))
	removeLoss, err := cluster.AddNodeLoss(t.Context(), []*Node{isolated}, 1)
	require.NoError(t, err)
	require.NoError(t, isolated.Resume(t.Context()))

	waitForSession(t, cluster.Signaling[1], "inspection")
	if _, err := isolated.InspectSession(t.Context(), "inspection"); err == nil {
		t.Error("an isolated node has answered a linearizable read")
	}
	require.NoError(t, removeLoss(t.Context()))
	waitForSession(t, isolated, "inspection")
}

func TestUnexpectedExitIsReported(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, t.TempDir())
	stats, err := cluster.Relays[0].GetStats(t.Context())
	require.NoError(t, err)
	if stats.SentBytes == 0 {
		t.Error("a connected relay reports 0 bytes sent")
	}
	process, err := os.FindProcess(stats.ProcessID)
	require.NoError(t, err)
	require.NoError(t, process.Kill())
	testsupport.WaitUntil(t, "CheckProcess names the log", func() bool {
		err := cluster.Relays[0].CheckProcess(t.Context())
		return err != nil && strings.Contains(err.Error(), "relay-1.log")
	})
}

func TestNodesOnOneAddressGetDisjointPorts(t *testing.T) {
	relays := make([]Endpoint, 30)
	for index := range relays {
		lock, err := lockPortBlock(netip.MustParseAddrPort("127.0.0.1:0"))
		require.NoError(t, err)
		defer lock.Close()
		relays[index].Base = netip.MustParseAddrPort(lock.Addr().String())
	}
	assignRelayedPorts(relays)
	for index, relay := range relays {
		for _, port := range []uint16{relay.getAddress(clientPort).Port(), relay.MinRelayedPort, relay.MaxRelayedPort} {
			for otherIndex, other := range relays {
				contained := other.Contains(netip.AddrPortFrom(relay.Base.Addr(), port))
				if contained != (index == otherIndex) {
					t.Fatalf("%+v contains port %d of %+v: %t", other, port, relay, contained)
				}
			}
		}
	}
}

func TestSupervisorDoesNotForwardStart(t *testing.T) {
	require.ErrorContains(t, new(supervisor).ForwardCall(HarnessCall{Method: "Start"}, nil), "only the supervisor")
}
