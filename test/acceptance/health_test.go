package acceptance

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// The promised deadlines are 2 s and 15 s, and the lease is 5 s. The engine and the leader leave under 25% of margin to
// them, so TestDeadlinesHold and TestServerHealthEndsExactlyWithLease in package simulation check them on virtual time.
// These limits, with half as much again, show that the real drivers keep their timers on a loaded machine.
const (
	recoveryStartLimit = 3 * time.Second
	degradedLimit      = 22500 * time.Millisecond
	leaseLimit         = wire.HealthLease * 3 / 2
)

func matchStatus(expected client.StatusCode) func(client.Status) bool {
	return func(status client.Status) bool { return status.Status == expected }
}

func (c *call) getServerStatus() client.StatusCode {
	return client.StatusCode(c.inspectSession().Summary.Status)
}

func (c *call) waitForServerStatus(expected client.StatusCode) {
	c.t.Helper()
	waitUntil(c.t, "the server shows "+expected.String(), func() bool { return c.getServerStatus() == expected })
}

// requireStallShown checks the statuses of a peer whose stall has outlasted both deadlines.
func (p *peer) requireStallShown(stalledAt time.Time) {
	t := p.call.t
	t.Helper()
	recoveringAt := p.statuses.findTime(stalledAt, matchStatus(client.Recovering))
	require.WithinDuration(t, stalledAt, recoveringAt, recoveryStartLimit, "recovering at the %s peer", p.side)
	degradedAt := p.statuses.findTime(stalledAt, matchStatus(client.Degraded))
	require.WithinDuration(t, stalledAt, degradedAt, degradedLimit, "degraded at the %s peer", p.side)
	require.False(
		t, p.statuses.contains(recoveringAt, matchStatus(client.Healthy)), "healthy during the stall at the %s peer",
		p.side,
	)
}

// requireStallReported runs a lasting fault until both peers and the server show degraded, and checks every deadline.
func (c *call) requireStallReported(fault func()) {
	c.t.Helper()
	c.waitForServerStatus(client.Healthy)
	epoch := c.getEpoch()
	fault()
	stalledAt := time.Now()
	waitUntil(c.t, "both peers and the server show degraded", func() bool {
		mayBeHealthy := time.Since(stalledAt) < recoveryStartLimit+wire.HealthLease
		status := c.getServerStatus()
		require.True(c.t, mayBeHealthy || status != client.Healthy, "the server shows healthy after the lease")
		return status == client.Degraded &&
			c.field.statuses.getLast().Status == client.Degraded &&
			c.expert.statuses.getLast().Status == client.Degraded
	})
	for _, p := range c.listPeers() {
		p.requireStallShown(stalledAt)
	}
	attempts := c.listAttemptsAfter(epoch)
	require.NotEmpty(c.t, attempts)
	require.WithinDuration(
		c.t, stalledAt, time.UnixMilli(attempts[0].StartedAtMs), recoveryStartLimit, "start of the first attempt",
	)
	for _, attempt := range attempts {
		require.NotEqual(c.t, wire.Outcome_RECOVERED, attempt.Outcome, "outcome of epoch %d", attempt.Epoch)
	}
}

func TestFrozenPictureWithLargePacketsDropped(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		// The limit is below the smallest MTU to which the data plane adapts, and applies to every route.
		const maxDatagramSize = 200
		c.requireStallReported(func() {
			c.expert.arrivalFilter.setRule(func(a arrival) bool { return len(a.encoded) > maxDatagramSize })
		})

		degradedAt := time.Now()
		waitUntil(
			t, "small packets still arrive", func() bool { return len(c.expert.audio.listEntries(degradedAt)) > 0 },
		)
		c.expert.arrivalFilter.clearRule()
		c.waitForStatus(client.Healthy)
		c.waitForServerStatus(client.Healthy)
	})
}

func TestSmallMTUCarriesVideoAndFiles(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		c.field.host.ChangeLinks(func(state *scenario.LinkState) { state.MTUBytes = 600 })
		c.field.sendFile("report.bin", smallFileSize).waitForCompletion()
		c.waitForStatus(client.Healthy)
		adaptedAt := time.Now()
		c.waitForFrames(30)
		c.requireMovingPicture(adaptedAt)
	})
}

func TestFrozenPictureWithBlockedDecoder(t *testing.T) {
	runOnTransports(t, func(t *testing.T, options callOptions) {
		c := startCall(t, options)
		report := c.field.sendFile("report.bin", endlessFileSize)
		report.waitForSave()
		releaseDecoder := sync.OnceFunc(c.expert.decoderMutex.Unlock)
		c.requireStallReported(func() {
			c.expert.decoderMutex.Lock()
			t.Cleanup(releaseDecoder)
		})

		degradedAt := time.Now()
		report.waitForSave()
		c.requireStatuses(degradedAt, client.Degraded)
		require.True(
			t,
			c.expert.statuses.contains(
				c.startedAt, func(status client.Status) bool { return status.Reason == client.ReasonDecoderStalled }),
		)
		releaseDecoder()
		c.waitForStatus(client.Healthy)
	})
}

func TestServerHealthEndsWithLease(t *testing.T) {
	t.Parallel()
	c := startCall(t, callOptions{})
	c.waitForServerStatus(client.Healthy)
	c.field.crash()
	c.expert.crash()
	leaseEnd := time.Now().Add(leaseLimit)
	waitUntil(t, "the server stops showing healthy", func() bool {
		expired := time.Now().After(leaseEnd)
		healthy := c.getServerStatus() == client.Healthy
		require.False(t, expired && healthy, "the server shows healthy after the lease")
		return !healthy
	})
	c.waitForServerStatus(client.Degraded)
}
