package signaling_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

func TestCallsOfAnotherIncarnationAreIgnored(t *testing.T) {
	t.Parallel()
	var config signaling.Config
	node := signalingtest.Start(t, 1, useOneShard, func(started *signaling.Config) { config = *started }).GetNode(1)
	sender, err := mesh.New(mesh.Config{ID: 2, ClusterID: config.ClusterID, Listener: testsupport.Listen(t)})
	require.NoError(t, err)
	defer sender.Close()
	sender.SetAddress(1, config.MeshListener.Addr().String())
	createSession := func(id string, incarnation uint64) {
		call := &nodewire.Call{Operation: nodewire.Operation_CREATE_SESSION, SessionId: id}
		(&nodewire.LeaderMessage{Call: call, Incarnation: incarnation}).Send(sender, 1)
	}
	current := node.GetReplication().GetIncarnation()
	testsupport.WaitUntil(t, "the call of the current incarnation applies", func() bool {
		for _, foreign := range []uint64{0, current + 2} {
			createSession("foreign", foreign)
			(&nodewire.GatewayMessage{StatsCallId: 1, SetDraining: new(true), Incarnation: foreign}).Send(sender, 1)
		}
		createSession("current", current)
		_, err := node.InspectSession(t.Context(), "current")
		return err == nil
	})
	_, err = node.InspectSession(t.Context(), "foreign")
	require.ErrorIs(t, err, signaling.ErrSessionNotFound)
	require.False(t, node.IsDraining())
}
