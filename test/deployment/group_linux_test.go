package deployment

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin/api"
)

// An operator adds SFUs to a running cluster. Peers of both releases then share a call, also through
// a drain of its SFU. The call outlives a restore of the registry.
func TestGroupCallServesPeersOfThePreviousRelease(t *testing.T) {
	selectRelease(t, currentRelease)
	c := startCluster(t)
	sfus := map[string]*node{"sfu-1": c.addNode("sfu", 1), "sfu-2": c.addNode("sfu", 2)}
	c.generateFiles()
	for _, n := range c.nodes[:*signalingCount] {
		n.restart()
	}
	for _, n := range sfus {
		n.start()
		n.waitUntilReady()
	}
	operator, request := c.operator.Load().api, api.CreateCallRequest{ID: "survey", Topology: "sfu"}
	for index, role := range []string{"field", "expert", "expert"} {
		request.Participants = append(request.Participants, api.NewParticipant{ID: fmt.Sprint(index), Name: role, Role: role})
	}
	var created api.Invitations
	waitUntil(t, "the node that answers knows an SFU", func() bool {
		var err error
		created, err = operator.CreateCall(t.Context(), request)
		return err == nil
	})
	var peers []*peerProcess
	for index, r := range []release{previousRelease, previousRelease, currentRelease} {
		peers = append(peers, c.startPeerWithToken(index, request.Participants[index].Role, r, false, created.Tokens[fmt.Sprint(index)]))
	}
	waitForMedia := func() {
		for _, p := range peers {
			earlier := p.getState()
			waitUntil(t, p.name+" has new pictures, speech and messages", func() bool {
				state := p.getState()
				return state.Status == "HEALTHY" && state.AudioCount >= earlier.AudioCount+50 &&
					state.MessageCount >= earlier.MessageCount+20 && (!p.isExpert || state.FrameCount >= earlier.FrameCount+15)
			})
		}
	}
	waitForMedia()

	call, err := api.RequestCall[api.CallRecord](t.Context(), operator, http.MethodGet, request.ID, "", nil)
	require.NoError(t, err)
	require.NoError(t, sfus[call.SFU].process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, sfus[call.SFU].process.Wait())
	require.NotContains(t, sfus[call.SFU].readLog(), "drain timed out")
	waitForMedia()
	require.Zero(t, peers[0].getState().CompletedCount)
	require.Contains(t, fmt.Sprint(peers[0].getState().Faults), "a group call cannot carry files")
	checkRestoredCall(c, request.ID)
}

// checkRestoredCall uses two new experts, because a restore ends each leg that has had a commit since the backup.
func checkRestoredCall(c *cluster, callID string) {
	invite := func(id string) api.Token {
		added, err := c.operator.Load().api.AddParticipant(c.t.Context(), callID, api.AddParticipantRequest{
			NewParticipant: api.NewParticipant{ID: id, Name: id, Role: "expert"},
		})
		require.NoError(c.t, err)
		return added.Tokens[id]
	}
	invite("before")
	c.runBackupCommand("backup")
	c.restoreOnEmptyDisks()
	for _, p := range []*peerProcess{
		c.startPeerWithToken(3, "expert", currentRelease, false, invite("before")),
		c.startPeerWithToken(4, "expert", currentRelease, false, invite("after")),
	} {
		waitUntil(c.t, p.name+" hears the others", func() bool { return p.getState().AudioCount >= 50 })
	}
}
