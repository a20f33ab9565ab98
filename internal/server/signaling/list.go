package signaling

import (
	"cmp"
	"context"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// maxSkipCount keeps one call of a search within about 0.3 ms of a leader's goroutine for each index tree.
const maxSkipCount = 400

// shardCursor is the position of a listing in one shard.
type shardCursor struct {
	shard replication.ShardID
	// after is the sort key up to which the shard's sessions have been fetched.
	after  string
	isDone bool
	rows   []*SessionSummary
}

// mergeShardLists returns the first rowCount sessions of the cluster that match query, or all if they are fewer.
// Each shard gives about its share of them, and is asked again only if it may have more of the first ones.
func (n *Node) mergeShardLists(ctx context.Context, query *nodewire.ListQuery, rowCount int) ([]*SessionSummary, error) {
	// Sessions hash evenly to shards, so few shards exceed their share by two standard deviations.
	share := float64(rowCount) / float64(n.config.ShardCount)
	query.Limit, query.MaxSkipCount = uint32(min(share+2*math.Sqrt(share)+1, float64(rowCount))), maxSkipCount
	cursors := make([]*shardCursor, n.config.ShardCount)
	for index := range cursors {
		cursors[index] = &shardCursor{shard: replication.ShardID(index), after: query.After}
	}
	var rows []*SessionSummary
	for len(cursors) > 0 {
		group, ctx := errgroup.WithContext(ctx)
		for _, cursor := range cursors {
			group.Go(func() error { return n.advanceCursor(ctx, query.CloneVT(), cursor) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, cursor := range cursors {
			rows = append(rows, cursor.rows...)
		}
		slices.SortFunc(rows, func(a, b *SessionSummary) int { return cmp.Compare(a.SortKey, b.SortKey) })
		rows = rows[:min(len(rows), rowCount)]
		cursors = slices.DeleteFunc(cursors, func(cursor *shardCursor) bool {
			return cursor.isDone || len(rows) == rowCount && cursor.after >= rows[rowCount-1].SortKey
		})
		query.Limit = min(2*query.Limit, uint32(rowCount))
	}
	return rows, nil
}

func (n *Node) advanceCursor(ctx context.Context, query *nodewire.ListQuery, cursor *shardCursor) error {
	query.After = cursor.after
	result, err := n.callShard(ctx, cursor.shard, &nodewire.Call{Operation: nodewire.Operation_LIST_SESSIONS, Query: query})
	if err != nil {
		return err
	}
	cursor.rows, cursor.after = result.Summaries, result.Next
	if count := len(cursor.rows); cursor.after == "" && count == int(query.Limit) {
		cursor.after = cursor.rows[count-1].SortKey // A leader of format 2 states no next page.
	}
	cursor.isDone = cursor.after == ""
	return nil
}
