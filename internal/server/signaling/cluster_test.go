package signaling_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// A busy machine causes elections at any time, after which an applied request is
// answered STALE. So these tests check the state, not which final result arrived.

func inspectSession(t *testing.T, node *signaling.Node) *signaling.SessionDetail {
	t.Helper()
	detail, err := node.InspectSession(t.Context(), "session")
	require.NoError(t, err)
	return detail
}

// listOtherNodes returns the two other nodes of a cluster of three.
func listOtherNodes(id mesh.NodeID) (first, second mesh.NodeID) { return id%3 + 1, (id+1)%3 + 1 }

func TestRaceThroughDifferentNodesOpensOneAttempt(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	for index := range 4 {
		raceAttempts(t, cluster, fmt.Sprint("session-", index))
	}
}

// raceAttempts stays within the number of paths that a session may create at once.
func raceAttempts(t *testing.T, cluster *signalingtest.Cluster, sessionID string) {
	field, expert := cluster.JoinSession(sessionID, 1, 2)
	const roundCount = 5
	for round := range roundCount {
		fieldRequest := field.Submit(registrytest.NewAttempt(field.Grant.Outcome, wire.Step_PATH_RESTART, 0))
		expertRequest := expert.Submit(registrytest.NewAttempt(expert.Grant.Outcome, wire.Step_PATH_RESTART, 0))
		results := []wire.Result{field.WaitForResult(fieldRequest).Result, expert.WaitForResult(expertRequest).Result}
		require.Contains(t, results, wire.Result_STALE)
		require.EqualValues(t, round+2, field.Grant.Epoch)
		require.Equal(t, field.Grant, expert.Grant)
	}
	detail, err := cluster.GetNode(3).InspectSession(t.Context(), sessionID)
	require.NoError(t, err)
	state := detail.State
	require.Len(t, state.Attempts, roundCount+1)
	require.EqualValues(t, roundCount+1, state.LastPathId, "each attempt creates one path")
}

func TestResumeAtAnotherNodeChangesNothingAndMovesSignals(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	hello := cluster.NewHello("session", token.RoleField)
	isKnown := func(grant *wire.Grant) bool { return grant != nil }
	cluster.Connect(1, hello).WaitForGrant(isKnown)
	expert := cluster.Connect(2, cluster.NewHello("session", token.RoleExpert))
	expert.WaitForGrant(isKnown)
	before := inspectSession(t, cluster.GetNode(1)).State

	resumed := cluster.Connect(3, hello)
	resumed.WaitForGrant(isKnown)
	require.Equal(t, before, inspectSession(t, cluster.GetNode(1)).State)
	expert.Send(&wire.ClientMessage{Signal: &wire.Signal{}})
	resumed.Receive(func(message *wire.ServerMessage) bool { return message.Signal != nil })
}

func TestSecondInstanceReplacesFirstForGood(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	firstHello := cluster.NewHello("session", token.RoleField)
	first := cluster.Connect(1, firstHello)
	first.WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })

	cluster.Connect(2, cluster.NewHello("session", token.RoleField))
	require.Equal(t, wire.ErrorCode_INSTANCE_REPLACED, first.ReceiveError().Code)
	require.Equal(t, wire.ErrorCode_INSTANCE_REPLACED, cluster.Connect(3, firstHello).ReceiveError().Code)
}

func TestSavedChunksAndSocketsSurviveLeaderCrash(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	crashed := cluster.WaitForLeader(1, "session")
	fieldNode, expertNode := listOtherNodes(crashed)
	field, expert := cluster.JoinSession("session", fieldNode, expertNode)
	field.Call(registrytest.NewChanges(registrytest.NewOffer(1)))
	require.Equal(t, wire.Result_APPLIED, expert.Call(registrytest.NewChanges(registrytest.NewSave(1, 0, 3))).Result)

	require.NoError(t, cluster.GetNode(crashed).Close())
	require.Equal(t, wire.Result_APPLIED, expert.Call(registrytest.NewChanges(registrytest.NewSave(1, 3, 5))).Result)
	field.Receive(func(message *wire.ServerMessage) bool {
		transfers := message.Update.GetTransfers()
		return len(transfers) == 1 && wire.Ranges(transfers[0].Saved).CountChunks() == 5
	})

	cluster.RestartNode(crashed)
	saved := inspectSession(t, cluster.GetNode(crashed)).State.Transfers[0].Saved
	require.Equal(t, []*wire.ChunkRange{{Start: 0, End: 5}}, saved)
}

func TestQueuedJoinsSurviveAdmissionLeaderCrash(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3, func(config *signaling.Config) { config.Admission.RatePerSecond = 20 })
	crashed := cluster.WaitForShardLeader(1, nodewire.AdmissionShard)
	fieldNode, expertNode := listOtherNodes(crashed)
	var joins []*signalingtest.Join
	for index := range 20 {
		joins = append(joins, cluster.BeginJoin(fmt.Sprint("session-", index), fieldNode, expertNode))
	}
	joins[0].Complete()
	require.NoError(t, cluster.GetNode(crashed).Close())
	for _, join := range joins[1:] {
		join.Complete()
		require.EqualValues(t, 1, join.Field.Grant.Epoch)
	}
}

func TestNothingIsGrantedOrReadWithoutMajority(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	remainingNode := cluster.WaitForLeader(1, "session")
	field, _ := cluster.JoinSession("session", remainingNode, remainingNode)
	first, second := listOtherNodes(remainingNode)
	require.NoError(t, cluster.GetNode(first).Close())
	require.NoError(t, cluster.GetNode(second).Close())

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	inspectErr := make(chan error, 1)
	go func() {
		_, err := cluster.GetNode(remainingNode).InspectSession(ctx, "session")
		inspectErr <- err
	}()
	reply := field.WaitForReply(field.Submit(registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_WAIT, 0)))
	require.Equal(t, wire.Result_UNAVAILABLE, reply.Result)
	require.EqualValues(t, 1, field.Grant.Epoch)
	cancel()
	require.ErrorIs(t, <-inspectErr, signaling.ErrUnavailable)
}

func TestReservationFollowsSessionAcrossRelays(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 1)
	waitForPathCount := func(server *relay.Server, expected int) {
		testsupport.WaitUntil(
			t, fmt.Sprintf("the relay has %d paths", expected),
			func() bool { return server.GetStats().PathCount == expected },
		)
	}
	first := cluster.StartRelay("first")
	_, expert := cluster.JoinSession("session", 1, 1)
	require.Equal(t, first.ListSTUNURLs(), expert.PathConfigs[1].ServerUrls)
	require.Equal(t, first.ListTURNURLs(), expert.PathConfigs[2].ServerUrls)
	waitForPathCount(first, 1)

	second := cluster.StartRelay("second")
	first.Close()
	expert.WaitForGrant(func(grant *wire.Grant) bool { return grant.FindPath(2).GetRetired() })
	expert.Call(registrytest.NewDrop(2))
	expert.Call(registrytest.NewSparePath(wire.PathKind_RELAY, expert.Grant.Version))
	require.Equal(t, "second", expert.PathConfigs[3].GetRelayId())
	require.NotEmpty(t, expert.PathConfigs[3].Password)
	require.Empty(t, inspectSession(t, cluster.GetNode(1)).State.FindPlacement(3).Config.Password)
	waitForPathCount(second, 1)

	_, err := cluster.GetNode(1).EndSession(t.Context(), "session")
	require.NoError(t, err)
	waitForPathCount(second, 0)
}
