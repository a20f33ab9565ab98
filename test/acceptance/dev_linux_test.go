package acceptance

import (
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
)

func TestDevSurvivesAndRestartsKilledNode(t *testing.T) {
	t.Parallel()
	dev := startProcess(t, []string{"TMPDIR=" + t.TempDir()},
		"dev", "--signaling", "1", "--relays", "1", "--restart-delay", "1s")
	waitForOutput := func(pattern string) (match []string) {
		waitUntil(t, "the output matches "+pattern, func() bool {
			match = regexp.MustCompile(pattern).FindStringSubmatch(dev.readOutput())
			return match != nil
		})
		return match
	}
	waitForOutput("is ready")
	processID, err := strconv.Atoi(waitForOutput(`signaling-1 .* process (\d+)`)[1])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(processID, syscall.SIGKILL))
	require.FileExists(t, waitForOutput(`exited unexpectedly; see (.*)\. It restarts`)[1])
	waitForOutput("signaling-1: restarted")

	exported := waitForOutput(`ADMIN_URL=(\S+) GALEWRIGHT_API_KEY=(\S+)`)
	operator, err := api.NewClient([]string{exported[1]}, exported[2], nil)
	require.NoError(t, err)
	waitUntil(t, "the node serves its sessions", func() bool {
		page, _ := operator.ListAllSessions(t.Context(), nil)
		return len(page.Sessions) == 2+3 // The group call has three legs.
	})
}
