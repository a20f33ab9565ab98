package deployment

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startNginx runs the example with only its certificate's path changed. That of node 1 names the proxy's address.
func (c *cluster) startNginx() {
	example, err := os.ReadFile("../../deploy/nginx/galewright.conf")
	require.NoError(c.t, err)
	certificatePath := filepath.Join(c.nodes[0].directory, "node.pem")
	content := strings.ReplaceAll(string(example), "/etc/nginx/galewright/public.pem", certificatePath)
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		content += module + "_temp_path temporary;"
	}
	content = fmt.Sprintf(
		"daemon off; master_process off; user root; pid nginx.pid; events {} http {access_log off; %s}", "\n"+content,
	)
	directory := c.t.TempDir()
	require.NoError(c.t, os.WriteFile(filepath.Join(directory, "nginx.conf"), []byte(content), 0o600))
	process := exec.Command("/usr/sbin/nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	process.Stderr, process.SysProcAttr = c.t.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, process.Start(), "the test needs Debian's package nginx")
	c.t.Cleanup(func() { _, _ = process.Process.Kill(), process.Wait() }) // Both report only the expected exit.
	waitUntil(c.t, "nginx listens", func() bool {
		conn, err := net.Dial("tcp", "10.1.0.1:443")
		return err == nil && conn.Close() == nil
	})
}

func TestCallsThroughNginxExampleSurviveDrainedAndKilledNode(t *testing.T) {
	c := startClusterBehindProxy(t, "wss://10.1.0.1")
	c.startNginx()
	calls := c.startCalls("before", 4)
	_, err := c.operator.Load().api.SetNodeDraining(t.Context(), "3", true)
	require.NoError(t, err)
	c.nodes[1].killProcess()
	verifyUninterrupted(t, append(calls, c.startCalls("after", 2)...))
}
