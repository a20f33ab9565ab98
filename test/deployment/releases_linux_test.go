package deployment

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
)

// release is a subdirectory of the directory that holds the built programs.
type release string

const (
	currentRelease  release = "."
	previousRelease release = "cea17701"
	thirdRelease    release = "bfc521f"
	secondRelease   release = "a457f88"
	firstRelease    release = "c525ea2"
	// buildFailureName holds the output of a failed build, so that only the upgrade tests fail.
	buildFailureName = "build-failure.txt"
)

var earlierReleases = []release{firstRelease, secondRelease, thirdRelease, previousRelease}

var programDirectory = filepath.Dir(os.Getenv(binaryVariable))

// buildUpgradePrograms adds upgradepeer and the earlier releases to directory. It may need the network.
func buildUpgradePrograms(directory string) {
	const script = "../../scripts/build-previous-release.sh"
	commands := []*exec.Cmd{exec.Command("go", "build", "-o", directory, "./upgradepeer")}
	for _, r := range earlierReleases {
		commands = append(commands, exec.Command(script, filepath.Join(directory, string(r)), string(r)))
	}
	for _, command := range commands {
		if output, err := command.CombinedOutput(); err != nil {
			// Without this file, the test fails on the missing program.
			_ = os.WriteFile(filepath.Join(directory, buildFailureName), fmt.Appendln(output, err), 0o600)
		}
	}
}

func (r release) getPath(name string) string { return filepath.Join(programDirectory, string(r), name) }

// selectRelease applies to the nodes and commands that start afterwards.
func selectRelease(t *testing.T, r release) {
	skipUnlessEnabled(t)
	if failure, err := os.ReadFile(currentRelease.getPath(buildFailureName)); err == nil {
		t.Fatalf("build the releases: %s", failure)
	}
	t.Setenv(binaryVariable, r.getPath("galewright"))
}

func (c *cluster) createSession(id string) {
	_, err := c.operator.Load().api.CreateSession(c.t.Context(), id, time.Hour)
	require.NoError(c.t, err)
}

func (c *cluster) requireSession(id string) {
	_, err := api.CallSession[api.Session](c.t.Context(), c.operator.Load().api, http.MethodGet, id, "", nil)
	require.NoError(c.t, err)
}

// This follows "Upgrade from c525ea2" in CHANGELOG.md, on the configuration and the keys that c525ea2 generated.
func TestUpgradeFromFirstReleaseIsRefusedUntilAllNodesStop(t *testing.T) {
	selectRelease(t, firstRelease)
	c := startCluster(t)
	c.createSession("before")
	issued, err := c.operator.Load().api.CreateToken(t.Context(), "before", api.TokenRequest{Role: "field"})
	require.NoError(t, err)
	nodes, relays := c.nodes[:*signalingCount], c.nodes[*signalingCount:]
	selectRelease(t, currentRelease)
	for _, relay := range relays {
		relay.killProcess()
		relay.start()
	}

	early := nodes[len(nodes)-1]
	early.killProcess()
	early.start()
	waitUntil(t, "the upgraded node listens", func() bool { return early.fetchStatusCode("/readyz", "") != 0 })
	c.createSession("during")
	require.Never(t, func() bool { return early.fetchStatusCode("/readyz", "") == http.StatusOK },
		3*time.Second, 100*time.Millisecond, "an upgraded node has joined nodes of the first release")
	require.Contains(t, early.readLog(), "run the same release on it as on the other nodes")

	for _, n := range nodes {
		n.killProcess()
	}
	startTogether(nodes)
	waitUntil(t, "the format rises", func() bool { return c.inspectCluster().FormatVersion == registry.FormatVersion })
	c.requireSession("before")
	c.requireSession("during")
	c.generateFiles()
	for _, relay := range relays {
		relay.waitUntilReady()
	}
	verifyUninterrupted(t, c.startCalls("after", 2))

	sender := exec.CommandContext(t.Context(), firstRelease.getPath("galewright"), "send", "cluster.yaml",
		"--url", "wss://"+early.host+":7400", "--token", issued.Token, "--ca-file", "operator/ca.pem", "--state-dir", "state")
	sender.Dir = c.directory
	output, err := sender.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "protocol_version is 1")
}

func TestUpgradeRestoresBackupOfPreviousRelease(t *testing.T) { checkRestore(t, previousRelease) }

func TestUpgradeRestoresBackupOfThirdRelease(t *testing.T) { checkRestore(t, thirdRelease) }

func TestUpgradeRestoresBackupOfSecondRelease(t *testing.T) { checkRestore(t, secondRelease) }

func checkRestore(t *testing.T, earlier release) {
	selectRelease(t, earlier)
	c := startCluster(t)
	c.createSession("idle")
	calls := c.startCalls("before", 2)
	for _, quiet := range calls {
		quiet.holdsFiles.Store(true)
	}
	c.runBackupCommand("backup")
	selectRelease(t, currentRelease)
	c.restoreOnEmptyDisks()
	c.requireSession("idle")
	for _, restored := range calls {
		c.requireSession(restored.id)
	}
	verifyUninterrupted(t, c.startCalls("after", 2))
}

func TestUpgradeKeepsScenariosOfEarlierReleases(t *testing.T) {
	selectRelease(t, currentRelease)
	for _, r := range earlierReleases {
		paths, err := filepath.Glob(r.getPath("scenarios/*.yaml"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := scenario.ReadFile(path)
			require.NoError(t, err)
			parsed, err := scenario.Parse(content)
			require.NoError(t, err, path)
			_, err = parsed.Expand(0.1)
			require.NoError(t, err, path)
		}
	}
}
