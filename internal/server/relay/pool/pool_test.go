package pool_test

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/pool"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// node is a second signaling node, beside that of relaytest.Relay.
type node struct {
	pool    *pool.Pool
	address string
}

func startNode(t *testing.T, tlsConfig *tls.Config) *node {
	listener := testsupport.Listen(t)
	n := &node{address: listener.Addr().String()}
	n.pool = pool.New(pool.Config{Listener: listener, TLS: tlsConfig})
	t.Cleanup(n.pool.Close)
	return n
}

func (n *node) addToConfig(config *relay.Config) {
	config.SignalingAddresses = append(config.SignalingAddresses, n.address)
}

func (n *node) waitForStatus(t *testing.T, description string, matches func(pool.Status) bool) {
	t.Helper()
	testsupport.WaitUntil(
		t, "the relay is "+description, func() bool { return slices.ContainsFunc(n.pool.ListRelays(), matches) },
	)
}

func TestRestartAndDeathAreReported(t *testing.T) {
	t.Parallel()
	n := startNode(t, nil)
	r := relaytest.Start(t, n.addToConfig)
	n.waitForStatus(t, "alive", func(s pool.Status) bool { return s.Alive })
	firstIncarnation := n.pool.ListRelays()[0].Incarnation
	r.Restart(t)
	n.waitForStatus(t, "restarted", func(s pool.Status) bool { return s.Alive && s.Incarnation != firstIncarnation })
	r.Server.Close()
	n.waitForStatus(t, "dead", func(s pool.Status) bool { return !s.Alive })
	_, err := n.pool.Place(pool.Request{})
	require.ErrorIs(t, err, pool.ErrNoCapacity)
	require.ErrorIs(t, n.pool.SetDraining(r.Config.ID, true), pool.ErrRelayUnavailable)
}

func TestLoadAndFailuresReachOtherNodes(t *testing.T) {
	t.Parallel()
	n := startNode(t, nil)
	r := relaytest.Start(t, n.addToConfig)
	healthy := relaytest.Start(t, n.addToConfig, func(config *relay.Config) { config.ID = "healthy" })
	r.Reserve()
	r.Reserve(func(path *pool.Path) { path.Standby = true })
	for range 50 {
		r.Pool.ReportFailure(r.Config.ID)
	}
	testsupport.WaitUntil(t, "the other node has the load and the failures", func() bool {
		status, _ := n.pool.GetStatus(r.Config.ID)
		return status.Suspect && status.ActivePathCount == 1 && status.StandbyPathCount == 1
	})
	placement, err := n.pool.Place(pool.Request{})
	require.NoError(t, err)
	require.Equal(t, healthy.Server.ListTURNURLs(), placement.URLs)
}

func TestComplaintsDegradeARelayAtOtherNodes(t *testing.T) {
	t.Parallel()
	n := startNode(t, nil)
	r := relaytest.Start(t, n.addToConfig)
	healthy := relaytest.Start(t, n.addToConfig, func(config *relay.Config) { config.ID = "healthy" })
	healthy.Reserve()
	testsupport.WaitUntil(t, "the other node has degraded the relay", func() bool {
		r.Pool.ReportComplaint(r.Config.ID)
		status, _ := n.pool.GetStatus(r.Config.ID)
		return status.Degraded && status.Suspect
	})
	placement, err := n.pool.Place(pool.Request{Avoid: []string{healthy.Config.ID}})
	require.NoError(t, err)
	require.Equal(t, healthy.Config.ID, placement.RelayID)
}

func TestDrainReachesAllNodesAndEndsWithLastPath(t *testing.T) {
	t.Parallel()
	n := startNode(t, nil)
	r := relaytest.Start(t, n.addToConfig)
	path := r.Reserve()
	testsupport.WaitUntil(t, "the path is reserved", func() bool { return r.Server.GetStats().PathCount == 1 })
	require.NoError(t, r.Pool.SetDraining(r.Config.ID, true))
	n.waitForStatus(t, "draining", func(s pool.Status) bool { return s.Draining })
	require.NoError(t, r.Pool.SetDraining(r.Config.ID, false))
	n.waitForStatus(t, "not draining", func(s pool.Status) bool { return !s.Draining })

	drained := make(chan error, 1)
	go func() { drained <- r.Server.Drain(t.Context()) }()
	n.waitForStatus(t, "draining", func(s pool.Status) bool { return s.Draining })
	require.Empty(t, drained)
	r.Release(path)
	require.NoError(t, <-drained)
}

func TestMutualTLSAndInvalidHello(t *testing.T) {
	t.Parallel()
	serverTLS, anonymousTLS := testsupport.NewTLSConfigs(t)
	anonymousTLS.ServerName = "127.0.0.1"
	clientTLS := anonymousTLS.Clone()
	clientTLS.Certificates = serverTLS.Certificates
	n := startNode(t, serverTLS)

	for tlsConfig, version := range map[*tls.Config]uint32{
		anonymousTLS: control.ProtocolVersion, clientTLS: control.ProtocolVersion + 1,
	} {
		socket, err := net.Dial("tcp", n.address)
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		conn := control.NewConn(tls.Client(socket, tlsConfig))
		hello := &control.Hello{
			ProtocolVersion: version,
			RelayId:         "refused",
			EgressLimit:     1,
			MaxPathRate:     1,
			MaxAllocations:  1,
		}
		require.Error(t, errors.Join(conn.Write(&control.Report{Hello: hello}), conn.Read(&control.Command{})))
	}
	require.Empty(t, n.pool.ListRelays())

	server, err := relay.Start(relay.Config{
		ID:                 "accepted",
		Addresses:          []relay.Address{{Listen: netip.MustParseAddrPort("127.0.0.1:0")}},
		SignalingAddresses: []string{n.address},
		ControlTLS:         &tls.Config{RootCAs: clientTLS.RootCAs, Certificates: clientTLS.Certificates},
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	n.waitForStatus(t, "alive", func(s pool.Status) bool { return s.Alive })
}

func TestSignalingAddressesChangeWithoutRestart(t *testing.T) {
	t.Parallel()
	removed, added := startNode(t, nil), startNode(t, nil)
	r := relaytest.Start(t, removed.addToConfig)
	removed.waitForStatus(t, "alive", func(s pool.Status) bool { return s.Alive })
	r.Server.SetSignalingAddresses([]string{r.Config.SignalingAddresses[0], added.address})
	removed.waitForStatus(t, "dead", func(s pool.Status) bool { return !s.Alive })
	added.waitForStatus(t, "alive", func(s pool.Status) bool { return s.Alive })
	testsupport.WaitUntil(
		t, "two nodes are connected", func() bool { return r.Server.GetStats().ControlConnections == 2 },
	)
}

func TestSecondRelayWithOneIDIsNamedAndWaitsForTheFirstToStop(t *testing.T) {
	t.Parallel()
	n := startNode(t, nil)
	first := relaytest.Start(t, n.addToConfig)
	n.waitForStatus(t, "alive", func(s pool.Status) bool { return s.Alive })
	incarnation := n.pool.ListRelays()[0].Incarnation
	relaytest.StartWithoutWaiting(t, n.addToConfig)
	n.waitForStatus(t, "duplicated", func(s pool.Status) bool {
		return s.DuplicateAddress == "127.0.0.1" && s.Incarnation == incarnation
	})
	first.Server.Close()
	n.waitForStatus(t, "replaced", func(s pool.Status) bool { return s.Alive && s.Incarnation != incarnation })
}
