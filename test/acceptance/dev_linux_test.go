package acceptance

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestDevKeepsTheLogOfAFailedNode(t *testing.T) {
	t.Parallel()
	dev := startProcess(t, []string{"TMPDIR=" + t.TempDir()}, "dev", "--signaling", "1", "--relays", "1")
	waitUntil(t, "the cluster is ready", func() bool { return strings.Contains(dev.readOutput(), "is ready") })
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	nodeIndex := slices.IndexFunc(processes, func(process procfs.Proc) bool {
		stat, err := process.Stat()
		return err == nil && stat.PPID == dev.command.Process.Pid
	})
	require.NoError(t, syscall.Kill(processes[nodeIndex].PID, syscall.SIGKILL))
	dev.requireExit(1, "exited unexpectedly")
	require.FileExists(t, regexp.MustCompile(`; see (.*)`).FindStringSubmatch(dev.readOutput())[1])
}
