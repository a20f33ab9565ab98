package deployment

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/durablefile"
	"github.com/galewright/galewright/internal/server/admin/api"
)

func (c *cluster) writeTokenFile(sessionID, role string) string {
	issued, err := c.operator.Load().api.CreateToken(c.t.Context(), sessionID, api.TokenRequest{Role: role})
	require.NoError(c.t, err)
	path := filepath.Join(c.directory, sessionID+"."+role)
	require.NoError(c.t, durablefile.ReplaceFile(path, []byte(issued.Token), 0o600))
	return path
}

func (c *cluster) listPeerFlags(sessionID, role string) []string {
	return []string{
		"--url", "wss://" + c.nodes[0].host + ":7400", "--ca-file", "operator/ca.pem", "--token-file", c.writeTokenFile(sessionID, role),
	}
}

// startReceiver returns once the receiver has created its session, whose ID is also the name of its directory.
func (c *cluster) startReceiver(sessionID string, flags ...string) (receiver *exec.Cmd, output *bytes.Buffer) {
	arguments := append(append([]string{"receive", sessionID}, flags...), c.listPeerFlags(sessionID, "expert")...)
	receiver, output = exec.CommandContext(c.t.Context(), os.Getenv(binaryVariable), arguments...), new(bytes.Buffer)
	receiver.Dir, receiver.Stderr = c.directory, output
	require.NoError(c.t, receiver.Start())
	waitUntil(c.t, "the receiver has registered", func() bool {
		_, err := api.CallSession[api.Session](c.t.Context(), c.operator.Load().api, "GET", sessionID, "", nil)
		return err == nil
	})
	return receiver, output
}

func TestReceiveContinuesAfterAForcedStartOnlyWithANewToken(t *testing.T) {
	c := startCluster(t)
	renewed, renewedOutput := c.startReceiver("renewed")
	stale, staleOutput := c.startReceiver("stale", "--connect-timeout", "5s")
	// Tokens are dated in seconds.
	time.Sleep(time.Second)
	nodes := c.nodes[:*signalingCount]
	for _, n := range nodes {
		n.killProcess()
	}
	startTogether(nodes, "--assume-disk-intact")
	for _, n := range nodes {
		// Each forced node marks the start once it has caught up, which may follow the readiness of the others.
		c.writeTokenFile("renewed", "expert")
		n.restart()
	}

	c.runCommand(append([]string{"send", "--end-session", "--state-dir", "state", "cluster.yaml"}, c.listPeerFlags("renewed", "field")...)...)
	require.NoError(t, renewed.Wait(), "%s", renewedOutput)
	require.FileExists(t, filepath.Join(c.directory, "renewed", "cluster.yaml"))

	require.Error(t, stale.Wait())
	require.Equal(t, 2, stale.ProcessState.ExitCode())
	require.Contains(t, staleOutput.String(), "before the cluster was restored")
}
