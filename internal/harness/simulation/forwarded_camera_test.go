package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// startForwardedCall starts a call whose camera encodes 15 frames a second by itself.
func startForwardedCall(delay time.Duration, rate wire.Bitrate, encoder fixedEncoder) *session {
	sim := newSimulator(1, nil)
	sim.startCluster(config{nodeCount: 3, relayCount: 3, video: scenario.Video{FPS: 15}})
	chosen := newSessionConfig(delay, 10*time.Millisecond)
	chosen.fieldUplinks[0].rate, chosen.expertUplinks[0].rate, chosen.fixedEncoder = rate, 10*rate, &encoder
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	s.field.uplinks[0].up.setBottleneck(rate, max(2*delay, 150*time.Millisecond))
	for _, p := range s.listPeers() {
		p.startInstance()
	}
	return s
}

func TestForwardedPictureContinuesAfterAnOutageWithoutRewinding(t *testing.T) {
	t.Parallel()
	s := startForwardedCall(20*time.Millisecond, 4_000_000, fixedEncoder{keyframeInterval: 300, keyframeSize: 15_000, deltaSize: 8000})
	sim := s.simulator
	sim.RunFor(12 * time.Second)
	sim.runFault(3*time.Second, s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Loss: 1}))
	sim.RunFor(2500 * time.Millisecond)
	assert.Equal(t, wire.Status_HEALTHY, s.expert.getNewestInstance().status.Status)
	for index, picture := range s.pictures[1:] {
		require.Greater(t, picture.takenAt, s.pictures[index].takenAt)
	}
}

func TestKeyframeIsNeededOnlyWhileAReloadedExpertIsFarBehind(t *testing.T) {
	t.Parallel()
	s := startForwardedCall(20*time.Millisecond, 2_000_000, fixedEncoder{keyframeInterval: 900, keyframeSize: 30_000, deltaSize: 6000})
	field := s.field.getNewestInstance()
	s.simulator.RunFor(15 * time.Second)
	assert.False(t, field.engine.NeedsForwardedKeyframe(field.getTime(), wire.CameraTrack))
	s.expert.restartProgram(500*time.Millisecond, false)
	s.simulator.RunFor(3 * time.Second)
	assert.True(t, field.engine.NeedsForwardedKeyframe(field.getTime(), wire.CameraTrack))
	assert.Contains(t, s.expert.getNewestInstance().status.Detail, "the link is catching up")
	s.simulator.RunFor(10 * time.Second)
	assert.False(t, field.engine.NeedsForwardedKeyframe(field.getTime(), wire.CameraTrack))
	assert.Equal(t, wire.Status_HEALTHY, s.expert.getNewestInstance().status.Status)
}

func TestKeyframesThatInterruptThePictureAreNamedAndCauseNoStep(t *testing.T) {
	t.Parallel()
	s := startForwardedCall(290*time.Millisecond, 1_500_000, fixedEncoder{keyframeInterval: 60, keyframeSize: 250_000, deltaSize: 2000})
	s.simulator.RunFor(30 * time.Second)
	expert, lapseCount := s.expert.getNewestInstance(), 0
	for range 200 {
		if s.simulator.RunFor(100 * time.Millisecond); expert.status.Status != wire.Status_HEALTHY {
			lapseCount++
			require.Contains(t, expert.status.Detail, "keyframes are too large", "reason %v", expert.status.Reason)
			require.LessOrEqual(t, expert.grant.Step, wire.Step_WAIT)
		}
	}
	assert.Positive(t, lapseCount)
}

func TestBothPeersAndTheServerKnowWhetherACaptureIsVerified(t *testing.T) {
	for _, encoder := range []*fixedEncoder{nil, {keyframeInterval: 20, keyframeSize: 4000, deltaSize: 1000}} {
		chosen := newSessionConfig(40*time.Millisecond, 5*time.Millisecond)
		chosen.fixedEncoder = encoder
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(2 * joinDuration)
			for _, p := range s.listPeers() {
				assert.Equal(t, wire.Status_HEALTHY, p.getNewestInstance().status.Status)
				assert.Equal(t, encoder != nil, p.getNewestInstance().status.CaptureUnverified)
			}
			sim.cluster.inspectSessions()
			sim.RunFor(time.Second)
			assert.Equal(t, encoder != nil, s.detail.Summary.IsCaptureUnverified)
		})
	}
}
