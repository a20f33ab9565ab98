package loadtest

import (
	"context"
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/history/registrystate"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/server/registry"
)

const (
	// registryReadTimeout covers the elections and the catch-up after the last node fault.
	registryReadTimeout = time.Minute
	// registryRetryInterval is the pause before a read is tried at the next node.
	registryRetryInterval = 200 * time.Millisecond
)

// readRegistry returns an empty state for a session that the registry does not know.
func (c *coordinator) readRegistry(ctx context.Context, session int, side scenario.Side) (*history.RegistryState, error) {
	ctx, cancel := context.WithTimeout(ctx, registryReadTimeout)
	defer cancel()
	id := c.assignment.FormatSessionID(session)
	if c.plan.IsGroupCall(session) {
		id = calls.FormatLegID(id, side, c.assignment.Target.ShardCount)
	}
	for index := session; ; index++ {
		state, err := c.readSession(ctx, id, index)
		if err == nil {
			c.cleanUpSession(ctx, id)
			return registrystate.Convert(state), nil
		}
		if sleepUntil(ctx, time.Now().Add(registryRetryInterval)) != nil {
			return nil, fmt.Errorf("read session %s from the registry: %w", id, err)
		}
	}
}

func (c *coordinator) readSession(ctx context.Context, id string, nodeIndex int) (*registry.Session, error) {
	if c.cluster == nil {
		return c.options.Existing.readSession(ctx, id)
	}
	detail, err := c.cluster.Signaling[nodeIndex%len(c.cluster.Signaling)].InspectSession(ctx, id)
	return detail.GetState(), err
}

// cleanUpSession ends a session on an existing cluster. A failure does not affect the verdict.
func (c *coordinator) cleanUpSession(ctx context.Context, id string) {
	if existing := c.options.Existing; existing != nil {
		if err := existing.endSession(ctx, id); err != nil {
			c.progress.Printf("session %s was not ended: %v", id, err)
		}
	}
}
