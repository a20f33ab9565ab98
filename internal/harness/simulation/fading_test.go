package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// holdPackets stops the queue of l until resume is called.
func (l *link) holdPackets() (resume func()) {
	l.ChangeProperties(func(properties *linkmodel.Properties) { properties.Rate = 0 })
	return l.updateRate
}

// runFadingSession runs script on a healthy call whose uplink has just held its packets for a while.
func runFadingSession(t *testing.T, script func(sim *simulator, s *session)) {
	runCellularSession(t, func(sim *simulator, s *session) {
		sim.Schedule(1200*time.Millisecond, s.field.uplinks[0].up.holdPackets())
		sim.RunFor(8 * time.Second)
		s.checkStatuses(t, wire.Status_HEALTHY)
		script(sim, s)
	})
}

func TestWaitOnAFadingLinkOpensWhenTheFieldPeerCanLearnIt(t *testing.T) {
	runFadingSession(t, func(sim *simulator, s *session) {
		expert, faded := s.expert.getNewestInstance(), s.field.uplinks[0]
		epoch := expert.grant.Epoch
		resumeUp, resumeDown := faded.up.holdPackets(), faded.down.holdPackets()
		sim.RunFor(2*time.Second - inspectTimeout)
		assert.Equal(t, wire.Status_RECOVERING, expert.status.Status)
		assert.Equal(t, wire.Status_RECOVERING, s.getServerStatus())

		resumeUp()
		sim.RunFor(4 * time.Second)
		assert.Equal(t, epoch, expert.grant.Epoch)
		assert.NotEqual(t, wire.Status_HEALTHY, expert.status.Status, "a picture of the old epoch is no recovery")

		resumeDown()
		require.True(t, sim.RunUntil(3*time.Second, func() bool { return s.hasStatus(wire.Status_HEALTHY) }))
		assert.Equal(t, epoch+1, expert.grant.Epoch)
		assert.Equal(t, wire.Step_WAIT, expert.grant.Step)
	})
}

// A fade holds signaling too, so routes that are silent beside working signaling have failed.
func TestWaitPrecedesTheOtherStepsWhenTheRoutesOfAFadingLinkFail(t *testing.T) {
	cellular := newSessionConfig(25*time.Millisecond, 5*time.Millisecond)
	cellular.fieldUplinks[0].rate, cellular.expertUplinks[0].rate = 4_000_000, 4_000_000
	// Frames of several packets let the field peer, too, see that the link delivers irregularly.
	video := scenario.Video{FPS: 15, MinKbps: 300, MaxKbps: 1200, KeyframeRatio: 4}
	chosen := config{relayCount: 2, video: video, sessions: []sessionConfig{cellular}}
	for _, affected := range []directions{bothDirections, uplinkOnly} {
		runTicketScript(t, chosen, func(sim *simulator, s *session) {
			for range 60 {
				sim.Schedule(sim.DrawDuration(150*time.Millisecond), s.field.uplinks[0].up.holdPackets())
				sim.RunFor(200 * time.Millisecond)
			}
			sim.Schedule(1200*time.Millisecond, s.field.uplinks[0].up.holdPackets())
			sim.RunFor(5 * time.Second)
			s.checkStatuses(t, wire.Status_HEALTHY)
			expert := s.expert.getNewestInstance()
			epoch := expert.grant.Epoch
			defer s.field.impairLinks(affected, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})()
			require.True(t, sim.RunUntil(10*time.Second, func() bool { return expert.grant.Epoch > epoch }))
			require.Equal(t, wire.Step_WAIT, expert.grant.Step)
			sim.RunFor(time.Second)
			assert.Equal(t, epoch+1, expert.grant.Epoch, "the wait lasts until its deadline")
			assert.True(t, sim.RunUntil(2*time.Second, func() bool { return expert.grant.Step == wire.Step_PATH_RESTART }))
		})
	}
}
