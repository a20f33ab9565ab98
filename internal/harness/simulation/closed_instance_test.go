package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestDecoderThatReturnsAfterCloseCausesNoCallback(t *testing.T) {
	runConfiguredSession(t, newSessionConfig(300*time.Millisecond, 5*time.Millisecond), func(sim *simulator, s *session) {
		sim.RunFor(3 * joinDuration)
		expert := s.expert.getNewestInstance()
		adopted := expert.grant
		defer failMedia(sim, s.expert)()
		require.True(t, sim.RunUntil(5*time.Second, func() bool { return sim.cluster.readSession(s.id).Grant.Epoch > adopted.Epoch }))
		// The expert then has the new grant, and waits for the field peer to adopt it first.
		sim.RunFor(100 * time.Millisecond)
		expert.handleEvent(expert.engine.Close)
		sim.RunFor(3 * time.Second)
		require.True(t, expert.isStopped)
		expert.engine.HandleDecodedFrame(expert.getTime(), 1, wire.FrameHeader{Epoch: wire.Epoch(adopted.Epoch)})
		assert.Equal(t, adopted.Epoch, expert.grant.Epoch, "GrantAdopted followed EngineStopped")
		s.expert.crashDevice(false)
		s.expert.startInstance()
	})
}
