package acceptance

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

type userChoices interface {
	GetVideoPaused() bool
	GetMuted() bool
	GetPausedTransfers() []uint64
}

func TestOfflineChoicesHoldThroughEveryStep(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]wire.Step{
		"link returns first": ladderSteps,
		// Only the peer's disk knows the choices when it crashes.
		"peer crashes first": slices.Concat(ladderSteps[3:], ladderSteps[:3]),
	} {
		t.Run(name, func(t *testing.T) {
			runOnTransports(t, func(t *testing.T, options callOptions) { testOfflineChoices(t, options, steps) })
		})
	}
}

func testOfflineChoices(t *testing.T, options callOptions, steps []wire.Step) {
	options.tuning.DisableStandby = true
	c := startCall(t, options)
	paused, cancelled := c.field.sendFile("paused.bin", mediumFileSize), c.field.sendFile(
		"cancelled.bin", endlessFileSize,
	)
	refused := c.expert.sendFile("refused.bin", endlessFileSize)
	paused.waitForSave()
	waitUntil(t, "audio arrives", func() bool { return c.expert.audio.getLast().Payload != nil })

	epoch := c.getEpoch()
	c.startBlackout()
	require.NoError(t, c.field.SetVideoPaused(true))
	require.NoError(t, c.field.SetMuted(true))
	require.NoError(t, c.field.SetTransferPaused(paused.id, true))
	require.NoError(t, c.field.CancelTransfer(cancelled.id))
	require.NoError(t, c.field.CancelTransfer(refused.id))
	chosenAt := time.Now()

	for _, step := range steps {
		c.injectFault(step)
		taken := c.waitForRecovery(epoch)
		require.Equal(t, step, taken[len(taken)-1])
		c.waitForStatus(client.Paused)
		waitUntil(t, "both peers and the registry show the choices", func() bool {
			committed := c.inspectSession().State.Field.Peer.Intent
			views := []userChoices{c.field.settings.getLast().Local, c.expert.settings.getLast().Remote, committed}
			return !slices.ContainsFunc(views, func(view userChoices) bool {
				return !view.GetVideoPaused() || !view.GetMuted() ||
					!slices.Contains(view.GetPausedTransfers(), uint64(paused.id))
			})
		})
		waitUntil(t, "only the active path and a direct one are left", func() bool {
			expectedCounts := map[client.PathKind]int{client.PathDirect: 1, client.PathRelay: 2}
			return len(c.inspectSession().State.Grant.Paths) == expectedCounts[c.getActivePathKind()]
		})
		epoch = c.getEpoch()
	}
	for _, started := range c.instances {
		if started.GetRole() == client.Field {
			require.False(t, started.departures.contains(chosenAt, datagram.hasVideo), "frames sent while paused")
			require.False(t, started.departures.contains(chosenAt, datagram.hasAudio), "audio sent while muted")
			require.False(t, started.departures.contains(chosenAt, datagram.hasSegment),
				"chunks sent of a paused or cancelled transfer")
		}
	}
	require.Equal(t, client.TransferCancelled, cancelled.waitForEnd())
	require.Equal(t, client.TransferCancelled, refused.waitForEnd())

	resumedAt := time.Now()
	require.NoError(t, c.field.SetVideoPaused(false))
	require.NoError(t, c.field.SetMuted(false))
	require.NoError(t, c.field.SetTransferPaused(paused.id, false))
	c.waitForStatus(client.Healthy)
	paused.waitForCompletion()
	require.NotEmpty(t, c.expert.audio.listSince(resumedAt))
}
