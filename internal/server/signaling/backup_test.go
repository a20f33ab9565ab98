package signaling_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func useOneShard(config *signaling.Config) { config.ShardCount = 1 }

// backUpSession returns a node that holds the session "call", and the backup of its only shard.
func backUpSession(t *testing.T) (*signaling.Node, []byte) {
	node := signalingtest.Start(t, 1, useOneShard).GetNode(1)
	_, err := node.CreateSession(t.Context(), "call")
	require.NoError(t, err)
	snapshot, err := node.BackUpShard(t.Context(), 0)
	require.NoError(t, err)
	return node, snapshot
}

func TestRepeatedRestoreContinuesAfterItsCommittedChunks(t *testing.T) {
	t.Parallel()
	const chunkCount, syncsPerRequest = 24, 16
	_, snapshot := backUpSession(t)
	snapshot = protowire.AppendBytes(protowire.AppendTag(snapshot, 1000, protowire.BytesType), make([]byte, chunkCount<<19))
	var syncCount atomic.Int64
	var cancelRequest atomic.Pointer[context.CancelFunc]
	node := signalingtest.Start(t, 1, useOneShard, func(config *signaling.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			cancel := cancelRequest.Load()
			if cancel != nil && operation.Kind == errorfs.OpFileSyncData && syncCount.Add(1)%syncsPerRequest == 0 {
				(*cancel)()
			}
			return nil
		}))
	}).GetNode(1)
	err, requestCount := signaling.ErrUnavailable, 0
	for ; err != nil && requestCount < 2*chunkCount; requestCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		cancelRequest.Store(&cancel)
		err = node.RestoreShard(ctx, 0, snapshot)
		cancel()
	}
	require.NoError(t, err)
	require.Greater(t, requestCount, 1)
	_, err = node.InspectSession(t.Context(), "call")
	require.NoError(t, err)
}

func TestTokenOfASessionThatEndedAfterTheBackupStaysRefused(t *testing.T) {
	t.Parallel()
	lost, snapshot := backUpSession(t)
	_, err := lost.EndSession(t.Context(), "call")
	require.NoError(t, err)
	cluster := signalingtest.Start(t, 1, useOneShard)
	require.NoError(t, cluster.GetNode(1).RestoreShard(t.Context(), 0, snapshot))
	for _, id := range []string{"call", "not-in-the-backup"} {
		hello := cluster.NewHello(id, token.RoleField)
		hello.Token = cluster.IssueToken(id, token.RoleField, time.Now().Add(-time.Minute))
		require.True(t, cluster.Connect(1, hello).ReceiveError().IsTokenRevoked, "the restore revived an ended session")
	}
}

func TestPeerThatArrivesBeforeTheRestoreKeepsItsSession(t *testing.T) {
	t.Parallel()
	_, snapshot := backUpSession(t)
	cluster := signalingtest.Start(t, 1, useOneShard)
	hello := cluster.NewHello("call", token.RoleField)
	hello.SessionKnown = true
	refusal := cluster.Connect(1, hello).ReceiveError()
	require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, refusal.Code, "the empty registry ended the session")
	require.NoError(t, cluster.GetNode(1).RestoreShard(t.Context(), 0, snapshot))
	hello.Token = cluster.IssueToken("call", token.RoleField, time.Now())
	cluster.Connect(1, hello).WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
}
