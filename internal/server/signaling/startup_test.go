package signaling

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/replication/core"
)

func TestLongBacklogWaitsForTheLastLeader(t *testing.T) {
	const shardCount = 3
	for name, test := range map[string]struct {
		leaderCount, backlogCount int
		mayBeStarved, expected    bool
	}{
		"spare CPU":                  {expected: true},
		"starved":                    {leaderCount: 1, mayBeStarved: true},
		"starved, with most leaders": {leaderCount: 2, mayBeStarved: true, expected: true},
		"long backlog":               {leaderCount: 2, backlogCount: minLongBacklogCount},
		"long backlog, all leaders":  {leaderCount: 3, backlogCount: minLongBacklogCount, mayBeStarved: true, expected: true},
	} {
		status := replication.Status{Shards: make([]core.ShardStatus, shardCount)}
		for index := range test.leaderCount {
			status.Shards[index].Leader = 1
		}
		require.Equal(t, test.expected, isReadyForPeers(status, test.mayBeStarved, test.backlogCount), name)
	}
}
