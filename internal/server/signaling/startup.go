package signaling

import (
	"context"
	"time"

	"github.com/galewright/galewright/internal/server/replication"
)

// maxStartupDuration is a peer's dial timeout. A starved node that lacks a majority serves its peers after that.
const maxStartupDuration = 6 * time.Second

// minLongBacklogCount handshakes take longer than a step of an election.
const minLongBacklogCount = 16

// startupPhase keeps the peers' connections in the kernel's backlog while a starved node elects its first
// leaders. No peer could be served yet, and their handshakes would delay each step of the elections.
type startupPhase struct {
	ctx context.Context
	end context.CancelFunc
}

func newStartupPhase(ctx context.Context) startupPhase {
	ctx, cancel := context.WithTimeout(ctx, maxStartupDuration)
	return startupPhase{ctx: ctx, end: cancel}
}

func (p startupPhase) isOver() bool { return p.ctx.Err() != nil }

func (p startupPhase) waitUntilOver() { <-p.ctx.Done() }

// isReadyForPeers reports whether the phase may end while backlogCount connections wait. A node that idles between
// the steps of an election seems to have spare CPU, so a long backlog waits for the last leader even then.
func isReadyForPeers(status replication.Status, mayBeStarved bool, backlogCount int) bool {
	leaderCount := 0
	for _, shard := range status.Shards {
		if shard.Leader != 0 {
			leaderCount++
		}
	}
	if backlogCount >= minLongBacklogCount {
		return leaderCount == len(status.Shards)
	}
	return !mayBeStarved || 2*leaderCount > len(status.Shards)
}
