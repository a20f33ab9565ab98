package loadtest

import (
	"context"
	"fmt"
	"net/rpc"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

const (
	// initialJoinTimeout is the scenario format's limit on the time before time 0.
	initialJoinTimeout = 600 * time.Second
	// assignmentLead is how long before its join a site gets a worker. It allows for one late sample.
	assignmentLead = 2 * sampleInterval
)

// joinInitialSessions assigns all sessions to workers, and returns when each initial one has decoded a frame.
func (c *coordinator) joinInitialSessions(ctx context.Context) error {
	initialCount := len(c.plan.ListInitialSessions())
	start := time.Now()
	for elapsed := sampleInterval; ; elapsed += sampleInterval {
		if err := c.assignSessions(ctx, start); err != nil {
			return err
		}
		sample, err := c.takeSampleAt(ctx, start.Add(elapsed))
		switch {
		case err != nil || sample.joinedCount == initialCount:
			return err
		case elapsed >= initialJoinTimeout:
			return fmt.Errorf("only %d of %d initial sessions decoded a frame within %s",
				sample.joinedCount, initialCount, initialJoinTimeout)
		case elapsed%joinProgressInterval == 0:
			c.progress.Printf("joining: %d of %d sessions have decoded a frame", sample.joinedCount, initialCount)
		}
		for workerIndex, load := range sample.workerLoads {
			c.balancer.RecordLoad(workerIndex, time.Since(start)-sampleInterval/2, load.Load)
		}
	}
}

// assignSessions gives the workers the sessions that are about to join. start is the time of the first join.
func (c *coordinator) assignSessions(ctx context.Context, start time.Time) error {
	sessionsByWorker := c.balancer.AssignSites(time.Since(start) + assignmentLead)
	return c.workers.visitWorkers(ctx, func(ctx context.Context, workerIndex int, client *rpc.Client) error {
		var added []worker.AddedSession
		for _, index := range sessionsByWorker[workerIndex] {
			joinDelay := c.balancer.GetJoinTime(index) - time.Since(start)
			added = append(added, worker.AddedSession{Index: index, JoinDelay: joinDelay})
		}
		_, err := subprocess.Call[subprocess.Empty](ctx, client, "AddSessions", added)
		return err
	})
}
