package signaling

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// restoreChunkSize leaves room for the other fields of a command.
const restoreChunkSize = core.MaxCommandBytes / 2

// BackUpShard is a linearizable read of a shard's whole state, which includes relay credentials.
func (n *Node) BackUpShard(ctx context.Context, shard replication.ShardID) ([]byte, error) {
	if err := n.validateShard(shard); err != nil {
		return nil, err
	}
	result, err := n.callShard(ctx, shard, &nodewire.Call{Operation: nodewire.Operation_BACK_UP_SHARD})
	return result.GetSnapshot(), err
}

// RestoreShard commits a result of [Node.BackUpShard] to an empty shard, or returns [ErrRestoreRejected].
// Its sessions skip every version and epoch that they may have used since. Repeating the call continues
// an interrupted restore, and changes nothing after a complete one.
func (n *Node) RestoreShard(ctx context.Context, shard replication.ShardID, snapshot []byte) error {
	if err := n.validateShard(shard); err != nil {
		return err
	}
	if err := n.validateSnapshot(shard, snapshot); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	digest := sha256.Sum256(snapshot)
	for offset := 0; offset < len(snapshot); {
		end := min(offset+restoreChunkSize, len(snapshot))
		call := &nodewire.Call{Operation: nodewire.Operation_RESTORE_SHARD, Restore: &registry.RestoreChunk{
			Digest: digest[:], Offset: uint64(offset), Data: snapshot[offset:end], IsLast: end == len(snapshot),
		}}
		result, err := n.callShard(ctx, shard, call)
		if err != nil {
			return err
		}
		if result.Rejection != "" {
			return fmt.Errorf("%w: shard %d: %s", ErrRestoreRejected, shard, result.Rejection)
		}
		offset = max(end, int(result.RestoredSize))
	}
	return nil
}

func (n *Node) validateShard(shard replication.ShardID) error {
	if shard >= replication.ShardID(n.config.ShardCount) {
		return fmt.Errorf("%w: the shard is %d, expected 0 to %d", ErrInvalidArgument, shard, n.config.ShardCount-1)
	}
	return nil
}

func (n *Node) validateSnapshot(shard replication.ShardID, snapshot []byte) error {
	restored := registry.New()
	if err := restored.Restore(snapshot); err != nil {
		return err
	}
	for _, id := range restored.ListSessionIDs() {
		if owner := nodewire.GetShard(id, n.config.ShardCount); owner != shard {
			return fmt.Errorf("session %q belongs to shard %d of this cluster, not to shard %d", id, owner, shard)
		}
		if restored.GetSession(id).Grant == nil {
			return fmt.Errorf("session %q has no grant", id)
		}
	}
	return restored.ValidateCalls()
}
