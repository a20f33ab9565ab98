package deployment

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

// These tests follow "A lost majority" in docs/backup.md.

func TestMinorityOfDisksRestartsCluster(t *testing.T) {
	c := startCluster(t)
	c.createSession("kept")
	c.startCalls("before", 2)
	nodes := c.nodes[:*signalingCount]
	for index, n := range nodes {
		if n.killProcess(); index < 3 {
			require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "data")))
		}
	}
	startTogether(nodes, "--assume-disk-intact")
	for _, n := range nodes {
		n.restart()
	}
	c.requireSession("kept")
	verifyUninterrupted(t, c.startCalls("after", 2))
}

func TestForcedStartDoesNotAwaitALostNode(t *testing.T) {
	c := startCluster(t)
	c.createSession("kept")
	nodes := c.nodes[:*signalingCount]
	for index, n := range nodes {
		if n.killProcess(); index >= 2 {
			require.NoError(t, os.RemoveAll(filepath.Join(n.directory, "data")))
		}
	}
	startTogether(nodes[:len(nodes)-1], "--assume-disk-intact", "--lost-node", fmt.Sprint(len(nodes)))
	c.requireSession("kept")
}

func startTogether(nodes []*node, flags ...string) {
	for _, n := range nodes {
		n.start(flags...)
	}
	for _, n := range nodes {
		n.waitUntilReady()
	}
}

func (c *cluster) runBackupCommand(name string) {
	c.runCommand("cluster", name, "backup.zip", "--admin-url", c.nodes[0].getAdminURL(),
		"--ca-file", "operator/ca.pem", "--api-key-file", "operator/admin-key.secret")
}

func (c *cluster) restoreOnEmptyDisks() {
	nodes := c.nodes[:*signalingCount]
	for _, n := range nodes {
		n.killProcess()
		require.NoError(c.t, os.RemoveAll(filepath.Join(n.directory, "data")))
	}
	startTogether(nodes, "--listen", "127.0.0.1:0", "--listen-relay", "127.0.0.1:0")
	c.runBackupCommand("restore")
	for _, n := range nodes {
		n.restart()
	}
}

func TestRestoreAfterAllDisksAreLost(t *testing.T) {
	c := startCluster(t)
	calls := c.startCalls("before", 4)
	unchanged, changed := calls[:2], calls[2:]
	for _, quiet := range unchanged {
		quiet.holdsFiles.Store(true)
	}
	// This outlasts the last file and the request for a second standby.
	for range 3 {
		waitForProgress(t, changed)
	}
	c.runBackupCommand("backup")
	info, err := os.Stat(filepath.Join(c.directory, "backup.zip"))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
	waitForProgress(t, changed)

	c.restoreOnEmptyDisks()
	for _, ended := range changed {
		waitUntil(t, ended.id+" has ended", func() bool {
			return ended.field.GetStatus().Reason == client.ReasonRegistryRolledBack &&
				ended.expert.GetStatus().Reason == client.ReasonRegistryRolledBack
		})
	}
	for _, quiet := range unchanged {
		quiet.holdsFiles.Store(false)
	}
	verifyUninterrupted(t, append(unchanged, c.startCalls("after", 2)...))
}
