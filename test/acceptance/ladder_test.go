package acceptance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

var ladderSteps = []wire.Step{wire.Step_WAIT, wire.Step_PATH_RESTART, wire.Step_RELAY_FALLBACK, wire.Step_REJOIN}

// injectFault causes the fault that step heals, and leaves the field peer online.
// A standby path would hide the faults of the direct path.
func (c *call) injectFault(step wire.Step) {
	switch step {
	case wire.Step_WAIT:
		c.startBlackout()
		c.blockPaths(0)
	case wire.Step_PATH_RESTART:
		c.silencePaths(client.PathDirect)
		c.blockPaths(0)
	case wire.Step_RELAY_FALLBACK:
		c.blockPaths(scenario.PathDirect)
	case wire.Step_REJOIN:
		c.field.restart()
		c.blockPaths(0)
	}
}

// waitForLadderReset returns when the next stall of a healthy call would start at the first step.
func (c *call) waitForLadderReset() { c.waitForDuration(time.Now(), 3*time.Second) }

// recoverFrom runs fault during a transfer, and returns the steps that healed video and file.
func (c *call) recoverFrom(fault func()) []wire.Step {
	c.t.Helper()
	report := c.field.sendFile("report.bin", mediumFileSize)
	report.waitForSave()
	epoch, faultAt := c.getEpoch(), time.Now()
	fault()
	steps := c.waitForRecovery(epoch)
	recoveredEpoch := client.Epoch(epoch) + client.Epoch(len(steps))
	require.True(
		c.t,
		c.expert.decoded.contains(
			faultAt, func(frame client.FrameHeader) bool { return frame.Epoch == recoveredEpoch }),
		"epoch %d was marked recovered before a frame was decoded under it", recoveredEpoch,
	)
	c.waitForStatus(client.Healthy)
	report.waitForCompletion()
	return steps
}

func TestBlackoutHealsByWait(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		steps := c.recoverFrom(func() { c.injectFault(wire.Step_WAIT) })
		require.Equal(t, []wire.Step{wire.Step_WAIT}, steps)
		require.Len(t, c.field.paths.listAll(), 2, "only the join opens paths")
	})
}

// requireAtMostWait fails if more than one wait step has followed epoch.
func (c *call) requireAtMostWait(epoch uint64) {
	c.t.Helper()
	for index, attempt := range c.listAttemptsAfter(epoch) {
		require.True(c.t, index == 0 && attempt.Step == wire.Step_WAIT, "attempt %d is %v", index, attempt)
	}
}

func TestNewAddressHealsWithinItsPath(t *testing.T) {
	t.Parallel()
	for name, tuning := range map[string]client.Tuning{"standby": {}, "no standby": {DisableStandby: true}} {
		t.Run(name, func(t *testing.T) {
			runOnTransports(t, func(t *testing.T, options callOptions) {
				options.tuning = tuning
				c := startCall(t, options)
				report := c.field.sendFile("report.bin", mediumFileSize)
				report.waitForSave()
				epoch, changedAt := c.getEpoch(), time.Now()
				c.changeFieldAddress()
				report.waitForCompletion()
				c.waitForHealthyPath(client.PathDirect)
				c.requireAtMostWait(epoch)
				require.Empty(t, c.field.paths.listSince(changedAt), "new paths")
			})
		})
	}
}

func TestDeadPathHealsByPathRestart(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		options.tuning.DisableStandby = true
		c := startCall(t, options)
		steps := c.recoverFrom(func() { c.injectFault(wire.Step_PATH_RESTART) })
		require.Equal(t, []wire.Step{wire.Step_WAIT, wire.Step_PATH_RESTART}, steps)
		c.waitForHealthyPath(client.PathDirect)
	})
}

func TestStandbyHidesDeadDirectRoute(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		healthyAt := time.Now()
		steps := c.recoverFrom(func() { c.blockPaths(scenario.PathDirect) })
		require.Equal(t, []wire.Step{wire.Step_RELAY_FALLBACK}, steps, "only the promotion is an attempt")
		c.waitForHealthyPath(client.PathRelay)
		c.requireStatuses(healthyAt, client.Healthy)
		c.requireMovingPicture(healthyAt)
	})
}

func TestDeadDirectRouteHealsByRelay(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		options.tuning.DisableStandby = true
		c := startCall(t, options)
		steps := c.recoverFrom(func() { c.blockPaths(scenario.PathDirect) })
		require.Equal(t, wire.Step_RELAY_FALLBACK, steps[len(steps)-1])
		require.IsIncreasing(t, steps)
		c.waitForHealthyPath(client.PathRelay)
	})
}

func TestRestartedPeerHealsByRejoin(t *testing.T) {
	t.Parallel()
	for index, side := range []string{"field", "expert"} {
		t.Run(side, func(t *testing.T) {
			runOnTransports(t, func(t *testing.T, options callOptions) {
				c := startCall(t, options)
				steps := c.recoverFrom(c.listPeers()[index].restart)
				require.Equal(t, wire.Step_REJOIN, steps[len(steps)-1])
			})
		})
	}
}
