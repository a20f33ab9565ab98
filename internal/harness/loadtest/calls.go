package loadtest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/registry"
)

const (
	// maxCreationCount bounds the creations of calls that are in flight.
	maxCreationCount = 64
	// callChangeTimeout ends one attempt at a node that is being paused.
	callChangeTimeout = 2 * time.Second
)

// createCalls creates every group call of the plan, as an application's backend does before anybody joins.
func (c *coordinator) createCalls(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, initialJoinTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCreationCount)
	for index := range c.plan.Sessions {
		if c.plan.IsGroupCall(index) {
			change := calls.BuildCreation(c.assignment.FormatSessionID(index), c.plan.ListSides(index), c.assignment.Target.ShardCount,
				c.plan.Sessions[index].IsRecorded)
			group.Go(func() error { return c.changeCall(ctx, index, change) })
		}
	}
	return group.Wait()
}

// changeCall tries one signaling node after another, from nodeIndex on, until change is committed or ctx ends.
func (c *coordinator) changeCall(ctx context.Context, nodeIndex int, change *registry.CallChange) error {
	for ; ; nodeIndex++ {
		attemptCtx, cancel := context.WithTimeout(ctx, callChangeTimeout)
		err := c.cluster.Signaling[nodeIndex%len(c.cluster.Signaling)].ChangeCall(attemptCtx, change)
		if cancel(); err == nil {
			return nil
		}
		if sleepUntil(ctx, time.Now().Add(registryRetryInterval)) != nil {
			return fmt.Errorf("change call %s: %w", change.CallId, err)
		}
	}
}

// participantKey identifies one participant of a plan.
type participantKey struct {
	session int
	side    scenario.Side
}

// removeParticipants applies the plan's removals, and returns when each was confirmed. It omits those that the run's end overtakes.
func (c *coordinator) removeParticipants(ctx context.Context) map[participantKey]*time.Duration {
	ctx, cancel := context.WithDeadline(ctx, c.timeZero.Add(c.plan.Scenario.Duration))
	defer cancel()
	var group sync.WaitGroup
	var mutex sync.Mutex
	removedAt := map[participantKey]*time.Duration{}
	for _, occurrence := range c.plan.Occurrences {
		if occurrence.Event.Action != scenario.Remove || sleepUntil(ctx, c.timeZero.Add(occurrence.Start)) != nil {
			continue
		}
		group.Go(func() {
			change := &registry.CallChange{CallId: c.assignment.FormatSessionID(occurrence.Session), RemoveParticipant: string(occurrence.Side)}
			err, key := c.changeCall(ctx, occurrence.Session, change), participantKey{occurrence.Session, occurrence.Side}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && removedAt[key] == nil {
				removedAt[key] = new(time.Since(c.timeZero))
			}
		})
	}
	group.Wait()
	return removedAt
}
