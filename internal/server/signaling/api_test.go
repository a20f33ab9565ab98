package signaling_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
)

func TestListAndCountSessionsFromAnyNode(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	var expected []string
	for index := range 25 {
		expected = append(expected, fmt.Sprintf("session-%02d", index))
		_, err := cluster.GetNode(1).CreateSession(t.Context(), expected[index])
		require.NoError(t, err)
	}
	_, err := cluster.GetNode(2).EndSession(t.Context(), expected[0])
	require.NoError(t, err)

	var listed []string
	options := signaling.ListOptions{Limit: 8, Statuses: []wire.Status{wire.Status_CONNECTING}}
	for range 3 {
		page, err := cluster.GetNode(3).ListSessions(t.Context(), options)
		require.NoError(t, err)
		for _, session := range page.Sessions {
			listed = append(listed, session.Id)
		}
		options.After = page.Next
	}
	require.Equal(t, expected[1:], listed)
	require.Empty(t, options.After)

	liveCount := 0
	for _, status := range cluster.GetNode(3).GetReplication().GetStatus().Shards {
		count, err := cluster.GetNode(3).CountLiveSessions(t.Context(), status.Shard)
		require.NoError(t, err)
		liveCount += count
	}
	require.Equal(t, 24, liveCount)
	ended, err := cluster.GetNode(3).
		ListSessions(t.Context(), signaling.ListOptions{Statuses: []wire.Status{wire.Status_ENDED}})
	require.NoError(t, err)
	require.Len(t, ended.Sessions, 1)
}

func TestEndSessionReachesPeersAndFailsTransfers(t *testing.T) {
	t.Parallel()
	cluster := signalingtest.Start(t, 3)
	field, _ := cluster.JoinSession("session", 1, 2)
	field.Call(registrytest.NewChanges(registrytest.NewOffer(1)))

	detail, err := cluster.GetNode(3).EndSession(t.Context(), "session")
	require.NoError(t, err)
	require.Equal(t, wire.Status_ENDED, detail.Summary.Status)
	update := field.Receive(
		func(message *wire.ServerMessage) bool { return message.Update.GetEndReason() != wire.Reason_NO_REASON },
	).Update
	require.Equal(t, wire.Reason_OPERATOR_ENDED, update.EndReason)
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, update.Transfers[0].State)
	_, err = cluster.GetNode(3).CreateSession(t.Context(), "session")
	require.ErrorIs(t, err, signaling.ErrSessionEnded)

	stats, err := cluster.GetNode(3).FetchStats(t.Context(), 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, stats.Gateway.Resumes)
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	t.Parallel()
	node := signalingtest.Start(t, 1).GetNode(1)
	_, err := node.CreateSession(t.Context(), "a/b")
	require.ErrorIs(t, err, signaling.ErrInvalidArgument)
	_, err = node.ListSessions(t.Context(), signaling.ListOptions{Limit: signaling.MaxPageSize + 1})
	require.ErrorIs(t, err, signaling.ErrInvalidArgument)
	_, err = node.EndSession(t.Context(), "absent")
	require.ErrorIs(t, err, signaling.ErrSessionNotFound)
	_, err = signaling.Start(signaling.Config{})
	require.ErrorIs(t, err, signaling.ErrInvalidConfig)
}
