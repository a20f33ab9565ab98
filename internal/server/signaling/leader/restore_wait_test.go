package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// newEmptyFixture returns a new cluster with a leader for each shard, and a peer and the snapshot of its predecessor.
func newEmptyFixture(t *testing.T) (f *fixture, resumePeer func() *fakePeer, snapshot []byte) {
	lost := newFixture(t, Policy{})
	field, _ := lost.joinSession()
	snapshot, err := lost.leaders[1].replicas[sessionShard].registry.Snapshot()
	require.NoError(t, err)
	f = newFixture(t, Policy{})
	f.electLeader(nodewire.AdmissionShard, 2)
	field.hello.SessionKnown = true
	return f, func() *fakePeer {
		f.renewToken(field)
		return f.sendFirstMessage(field.sessionID, &wire.ClientMessage{Hello: field.hello, KnownVersion: field.knownVersion})
	}, snapshot
}

func (f *fixture) restoreShard(shard core.ShardID, snapshot []byte) {
	f.leaders[f.leaderIDs[shard]].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: &nodewire.Call{
		Shard: uint32(shard), Operation: nodewire.Operation_RESTORE_SHARD,
		Restore: &registry.RestoreChunk{Digest: []byte("digest"), Data: snapshot, IsLast: true},
	}})
	f.runTasks()
	require.Empty(f.t, f.callResult.Rejection)
}

func TestPeerWaitsUntilItsOwnShardIsRestored(t *testing.T) {
	f, resumePeer, snapshot := newEmptyFixture(t)
	requireRetries := func() {
		for range 3 {
			require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, resumePeer().socketError.GetCode())
			f.advanceTime(time.Minute)
		}
	}
	requireRetries()
	f.restoreShard(nodewire.AdmissionShard, snapshot)
	requireRetries()
	f.restoreShard(sessionShard, snapshot)
	resumed := resumePeer()
	require.Nil(t, resumed.socketError)
	require.True(t, f.inspectSession(resumed.sessionID).Peers[0].Reachable)
	require.Equal(t, wire.Reason_NO_REASON, resumed.endReason)
}

func TestShardThatAwaitsARestoreLeavesTheRelaysPathsOpen(t *testing.T) {
	f, resumePeer, snapshot := newEmptyFixture(t)
	sessionID := resumePeer().sessionID
	f.advanceTime(time.Minute)
	require.Nil(t, f.relays.reservations, "an empty list would close the paths")
	f.restoreShard(sessionShard, snapshot)
	require.NotEmpty(t, f.relays.reservations[sessionID].Paths)
}

func TestSessionThatIsNotInTheBackupEnds(t *testing.T) {
	f, resumePeer, _ := newEmptyFixture(t)
	snapshot, err := registry.New().Snapshot()
	require.NoError(t, err)
	f.restoreShard(sessionShard, snapshot)
	require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, resumePeer().socketError.GetCode())
}

func TestFirstNewSessionInAnyShardEndsTheEarlierSessions(t *testing.T) {
	for shard := range core.ShardID(shardCount) {
		f, resumePeer, _ := newEmptyFixture(t)
		f.leaders[f.leaderIDs[shard]].HandleMessage(gatewayNode, &nodewire.LeaderMessage{Call: &nodewire.Call{
			Shard: uint32(shard), Operation: nodewire.Operation_CREATE_SESSION, SessionId: "new",
		}})
		f.runTasks()
		f.advanceTime(nodewire.ToDuration(resumePeer().socketError.RetryAfterMs))
		require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, resumePeer().socketError.GetCode())
	}
}
