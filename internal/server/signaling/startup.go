package signaling

import (
	"context"
	"time"

	"github.com/galewright/galewright/internal/server/replication"
)

// maxStartupDuration is a peer's dial timeout. A starved node that lacks a majority serves its peers after that.
const maxStartupDuration = 6 * time.Second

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

func knowsMostLeaders(status replication.Status) bool {
	count := 0
	for _, shard := range status.Shards {
		if shard.Leader != 0 {
			count++
		}
	}
	return 2*count > len(status.Shards)
}
