// Package acceptance tests the promises of docs/guarantees.md end to end. Nodes
// are processes with real sockets and disks. Peers use the public client package
// behind the link shaper, on disks that lose unsynced writes in a crash.
package acceptance

import (
	"context"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/testsupport"
)

const (
	// waitTimeout bounds every wait for a condition. It covers the whole ladder on a loaded machine.
	waitTimeout  = 45 * time.Second
	pollInterval = 10 * time.Millisecond
	// parallelTestCount replaces the default of -parallel, the core count, because
	// a test mostly waits: a call uses about 3% of a core.
	parallelTestCount = "12"
)

// sharedCluster serves the tests that neither fail nodes nor read their counters.
var sharedCluster *localcluster.Cluster

func TestMain(m *testing.M) {
	localcluster.NodeProgram.RunIfSelected()
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	if err := flag.Set("test.parallel", parallelTestCount); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "galewright-acceptance-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := buildCommand(directory); err != nil {
		return err
	}
	if sharedCluster, err = localcluster.Start(
		context.Background(), newClusterConfig(directory, localcluster.Settings{}),
	); err != nil {
		return err
	}
	defer sharedCluster.Close()
	m.Run()
	return nil
}

func newClusterConfig(directory string, settings localcluster.Settings) localcluster.Config {
	settings.EnableRelayTLS = true
	return localcluster.Config{Settings: settings, SignalingCount: 3, RelayCount: 2, DataDirectory: directory}
}

func startCluster(t *testing.T, settings localcluster.Settings) *localcluster.Cluster {
	cluster, err := localcluster.Start(t.Context(), newClusterConfig(t.TempDir(), settings))
	require.NoError(t, err)
	t.Cleanup(cluster.Close)
	return cluster
}

// sumStats adds one value over nodes.
func sumStats(t *testing.T, nodes []*localcluster.Node, getValue func(localcluster.Stats) int64) (sum int64) {
	for _, node := range nodes {
		stats, err := node.GetStats(t.Context())
		require.NoError(t, err)
		sum += getValue(stats)
	}
	return sum
}

var waitUntil = testsupport.Poller{Timeout: waitTimeout, Interval: pollInterval}.WaitUntil
