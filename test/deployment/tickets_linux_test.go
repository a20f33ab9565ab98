package deployment

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
)

var outageDuration = flag.Duration("outage", 0, "duration of TestCallsKeepHealingWithoutSignaling, which 0 skips")

// restartRelays ends every relay path.
func (c *cluster) restartRelays() {
	for _, relay := range c.nodes[*signalingCount:] {
		relay.killProcess()
	}
	for _, relay := range c.nodes[*signalingCount:] {
		relay.start()
	}
}

func (c *cluster) killSignalingNodes() {
	for _, n := range c.nodes[:*signalingCount] {
		n.killProcess()
	}
}

// waitForFrames needs no healthy status, which a call that has stalled cannot reach without the registry.
func waitForFrames(t *testing.T, expert *peerProcess) {
	const frameCount = 45
	earlierCount := expert.getState().FrameCount
	waitUntil(t, expert.name+" receives video", func() bool { return expert.getState().FrameCount >= earlierCount+frameCount })
}

// Only the call between two current peers has tickets.
func TestUpgradeKeepsCallsWithPeersThatKnowNoTickets(t *testing.T) {
	selectRelease(t, currentRelease)
	c := startCluster(t)
	var peers []*peerProcess
	releases := [2]release{previousRelease, currentRelease}
	for index := range 4 {
		peers = append(peers, c.startPeerProcess(index, "field", releases[index%2], true), c.startPeerProcess(index, "expert", releases[index/2], true))
	}
	waitForRelayPaths := func() {
		for index := range 4 {
			waitUntil(t, fmt.Sprint("call ", index, " has two relay paths"), func() bool {
				session, err := api.CallSession[api.Session](t.Context(), c.operator.Load().api, http.MethodGet, fmt.Sprint("call-", index), "", nil)
				usable := slices.DeleteFunc(session.Paths, func(path api.Path) bool { return path.Relay == "" || path.Retired })
				return err == nil && len(usable) >= 2
			})
		}
		waitForPeerProgress(t, peers)
	}
	waitForRelayPaths()

	c.killSignalingNodes()
	c.restartRelays()
	waitForFrames(t, peers[len(peers)-1])

	startTogether(c.nodes[:*signalingCount])
	waitForPeerProgress(t, peers)
	waitForRelayPaths()
}

// The tokens expire in the first minute, and no relay hears a node again.
func TestCallsKeepHealingWithoutSignaling(t *testing.T) {
	if *outageDuration == 0 {
		t.Skip("pass -outage 20m")
	}
	selectRelease(t, currentRelease)
	c := startCluster(t)
	var peers []*peerProcess
	for index, role := range []string{"field", "expert", "field", "expert"} {
		lifetimeSeconds := int64(60)
		request := api.TokenRequest{Role: role, LifetimeSeconds: &lifetimeSeconds}
		issued, err := c.operator.Load().api.CreateToken(t.Context(), fmt.Sprint("call-", index/2), request)
		require.NoError(t, err)
		peers = append(peers, c.startPeerWithToken(index/2, role, currentRelease, true, issued))
	}
	waitForPeerProgress(t, peers)
	c.killSignalingNodes()
	ticks := time.Tick(time.Minute)
	for endAt := time.Now().Add(*outageDuration); time.Now().Before(endAt); {
		<-ticks
		c.restartRelays()
		waitForFrames(t, peers[1])
		waitForFrames(t, peers[3])
		t.Logf("longest gaps so far: %v, %v", peers[1].getState().LongestFrameGap, peers[3].getState().LongestFrameGap)
	}
}
