package deployment

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/server/registry"
)

// largeFileSize is that of upgradepeer.
const largeFileSize = 4 << 20

func TestUpgradeFromPreviousReleaseStallsNoCall(t *testing.T) {
	checkRollingUpgrade(t, previousRelease, 4)
}

func TestUpgradeFromThirdReleaseStallsNoCall(t *testing.T) { checkRollingUpgrade(t, thirdRelease, 3) }

func TestUpgradeFromSecondReleaseStallsNoCall(t *testing.T) { checkRollingUpgrade(t, secondRelease, 2) }

func checkRollingUpgrade(t *testing.T, earlier release, previousFormatVersion int) {
	selectRelease(t, earlier)
	c := startCluster(t)
	var peers []*peerProcess
	for index := range 8 {
		releases, isRelayed := [2]release{earlier, currentRelease}, index >= 4
		peers = append(peers, c.startPeerProcess(index, "field", releases[index%2], isRelayed),
			c.startPeerProcess(index, "expert", releases[index/2%2], isRelayed))
	}
	waitForPeerProgress(t, peers)

	// A node can return to its previous release until the last one has been upgraded.
	for _, r := range []release{currentRelease, earlier} {
		selectRelease(t, r)
		c.nodes[0].restart()
	}
	selectRelease(t, currentRelease)
	for index, n := range c.nodes {
		n.restart()
		// Requests now pass between nodes of both releases, in both directions.
		for _, entry := range c.nodes[:*signalingCount] {
			client := c.newNodeClient(entry)
			for number := range 8 {
				_, err := client.CreateSession(t.Context(), fmt.Sprintf("mixed-%d-%s-%d", index, entry.host, number), time.Hour)
				require.NoError(t, err)
			}
		}
		if index == *signalingCount-2 {
			waitForPeerProgress(t, peers)
			status := c.inspectCluster()
			require.EqualValues(t, previousFormatVersion, status.FormatVersion)
			require.True(t, status.Nodes[index+1].Outdated)
			_, err := api.Call[api.SessionPage](t.Context(), c.newNodeClient(n), http.MethodGet, "/v1/sessions?min_freeze_ms=1", nil)
			require.Equal(t, previousFormatVersion < 3, err != nil, "a search that an old node would misread: %v", err)
		}
	}
	waitUntil(t, "the format rises", func() bool { return c.inspectCluster().FormatVersion == registry.FormatVersion })
	waitForPeerProgress(t, peers)
	for _, p := range peers {
		assert.Empty(t, p.getState().Faults, p.name)
		assert.Less(t, p.getState().LongestFrameGap, stallThreshold, p.name)
	}

	// The peers of direct calls are upgraded on their stores. The others restart with the release that they had.
	savedBytes := make([]uint64, len(peers))
	for index, p := range peers {
		savedBytes[index] = p.getState().LargeSavedBytes
		require.False(t, p.getState().IsLargeCompleted, p.name)
		p.killProcess()
	}
	for _, p := range peers {
		if p.options["IsRestarted"] = true; p.expectedPath == "DIRECT" {
			p.release = currentRelease
		}
		p.startProcess(t)
	}
	waitForPeerProgress(t, peers)
	for index, p := range peers {
		waitUntil(t, p.name+" completes the large file", func() bool { return p.getState().IsLargeCompleted })
		assert.GreaterOrEqual(t, p.getState().LargeSavedBytes, savedBytes[index], p.name)
		if p.isExpert {
			p.verifyReceivedFiles(t)
		}
	}

	c.nodes[0].killProcess()
	selectRelease(t, earlier)
	c.nodes[0].start()
	require.Error(t, c.nodes[0].process.Wait())
	require.Contains(t, c.nodes[0].readLog(), "a later release wrote the data directory")
}

func (c *cluster) newNodeClient(n *node) *api.Client {
	client, err := api.NewClient([]string{n.getAdminURL()}, c.readSecret("admin-key"), c.operator.Load().tls.Clone())
	require.NoError(c.t, err)
	return client
}

// inspectCluster asks the first node.
func (c *cluster) inspectCluster() api.Cluster {
	status, err := c.newNodeClient(c.nodes[0]).InspectCluster(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// peerState is the output of upgradepeer.
type peerState struct {
	Status, Path                                         string
	FrameCount, AudioCount, MessageCount, CompletedCount int
	LargeSavedBytes                                      uint64
	IsLargeCompleted                                     bool
	Faults                                               []string
	LongestFrameGap                                      time.Duration
}

// peerProcess runs the upgradepeer of one release.
type peerProcess struct {
	release                               release
	name, directory, caPath, expectedPath string
	isExpert                              bool
	options                               map[string]any
	process                               *exec.Cmd
	state                                 *atomic.Pointer[peerState]
}

func (c *cluster) startPeerProcess(callIndex int, role string, r release, isRelayed bool) *peerProcess {
	id := fmt.Sprint("call-", callIndex)
	issued, err := c.operator.Load().api.CreateToken(c.t.Context(), id, api.TokenRequest{Role: role})
	require.NoError(c.t, err)
	return c.startPeerWithToken(callIndex, role, r, isRelayed, issued)
}

func (c *cluster) startPeerWithToken(callIndex int, role string, r release, isRelayed bool, issued api.Token) *peerProcess {
	id, local, remote := fmt.Sprint("call-", callIndex), "10.2.0.1", "10.3.0.1"
	if role == "expert" {
		local, remote = remote, local
	}
	p := &peerProcess{
		name: fmt.Sprint(id, " ", role, " of ", r), release: r, isExpert: role == "expert",
		directory: c.t.TempDir(), caPath: filepath.Join(c.directory, "operator", "ca.pem"), expectedPath: "DIRECT",
	}
	p.options = map[string]any{
		"URL": "wss://" + c.nodes[callIndex%*signalingCount].host + ":7400", "Token": issued.Token,
		"Directory": p.directory, "LocalAddress": local,
	}
	if isRelayed {
		p.options["BlockedAddress"], p.expectedPath = remote, "RELAY"
	}
	p.startProcess(c.t)
	c.t.Cleanup(func() {
		if p.killProcess(); c.t.Failed() {
			c.t.Logf("%s: %+v", p.name, p.getState())
		}
	})
	return p
}

func (p *peerProcess) startProcess(t *testing.T) {
	options, err := json.Marshal(p.options)
	require.NoError(t, err)
	p.process = exec.Command(p.release.getPath("upgradepeer"), string(options))
	p.process.Env, p.process.Stderr = append(os.Environ(), "SSL_CERT_FILE="+p.caPath, "GOMAXPROCS=2"), os.Stderr
	p.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := p.process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, p.process.Start())
	latest := new(atomic.Pointer[peerState])
	latest.Store(new(peerState))
	p.state = latest
	go func() {
		for decoder, next := json.NewDecoder(output), new(peerState); decoder.Decode(next) == nil; next = new(peerState) {
			latest.Store(next)
		}
	}()
}

func (p *peerProcess) getState() *peerState { return p.state.Load() }

func (p *peerProcess) killProcess() {
	_, _ = p.process.Process.Kill(), p.process.Wait() // Both report only the expected exit.
}

// waitForPeerProgress waits until each peer is healthy on its path, and has had new media, messages and files.
func waitForPeerProgress(t *testing.T, peers []*peerProcess) {
	var earlierStates []*peerState
	for _, p := range peers {
		earlierStates = append(earlierStates, p.getState())
	}
	for index, p := range peers {
		waitUntil(t, p.name+" has made progress", func() bool {
			state, earlier := p.getState(), earlierStates[index]
			return state.Status == "HEALTHY" && state.Path == p.expectedPath &&
				state.AudioCount >= earlier.AudioCount+50 && state.MessageCount >= earlier.MessageCount+10 &&
				state.CompletedCount >= earlier.CompletedCount+2 &&
				(!p.isExpert || state.FrameCount >= earlier.FrameCount+15 && state.LargeSavedBytes > 0)
		})
	}
}

func (p *peerProcess) verifyReceivedFiles(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(p.directory, "small-*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	sizes := map[string]int64{filepath.Join(p.directory, "large"): largeFileSize}
	for _, path := range paths {
		sizes[path] = fileSize
	}
	for path, size := range sizes {
		expected, err := io.ReadAll(models.NewContent(filepath.Base(path), size))
		require.NoError(t, err)
		received, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received), "%s of %s differs", path, p.name)
	}
}
