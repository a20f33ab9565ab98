package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/wire"
)

func TestFileStallOverTwoSatelliteHopsIsNoticedWithinTheDeadline(t *testing.T) {
	const delay = 330 * time.Millisecond
	chosen := newSessionConfig(delay, delay)
	chosen.isVideoDisabled = true
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(30 * time.Second)
		sender := s.field.getNewestInstance()
		sender.sendFile(30 * chunkSize)
		sim.RunFor(10 * time.Second)
		defer s.field.dropRecords(packet.KindSegment, packet.KindPiece)()
		sim.RunFor(4*delay + 300*time.Millisecond + recoveryStartDeadline)
		assert.Equal(t, wire.Status_RECOVERING, sender.status.Status, "2 s after the last acknowledgement")
	})
}

func TestServerHealthEndsWithinALeaseOfTheLastEvidence(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(sim *simulator, s *session) (undo func())
		// noticeDelay ends just before a peer would report the stall.
		noticeDelay time.Duration
	}{
		"picture": {func(sim *simulator, s *session) func() { return failMedia(sim, s.field) }, 950 * time.Millisecond},
		"file": {func(sim *simulator, s *session) func() {
			s.field.getNewestInstance().sendFile(100 * chunkSize)
			sim.RunFor(2 * time.Second)
			return s.field.dropRecords(packet.KindSegment, packet.KindPiece)
		}, 1750 * time.Millisecond},
		"heartbeat": {func(sim *simulator, s *session) func() {
			s.field.getNewestInstance().applyAction(choiceKey{setting: wire.Setting_PAUSE_VIDEO}, true)
			sim.RunFor(time.Second + sim.Now()%wire.ReportInterval)
			return s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic | relayTraffic, Loss: 1})
		}, 1450 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runCellularSession(t, func(sim *simulator, s *session) {
				defer test.injectFault(sim, s)()
				sim.RunFor(test.noticeDelay)
				for _, p := range s.listPeers() {
					defer p.impairLinks(bothDirections, blackout)()
				}
				sim.RunFor(wire.HealthLease + 250*time.Millisecond - test.noticeDelay)
				assert.Equal(t, wire.Status_RECOVERING, s.getServerStatus(), "one lease after the last evidence")
			})
		})
	}
}

func TestLeaseOfASatelliteCallSurvivesALostReport(t *testing.T) {
	runConfiguredSession(t, newSessionConfig(300*time.Millisecond, 5*time.Millisecond), func(sim *simulator, s *session) {
		sim.RunFor(3 * joinDuration)
		for range 4 {
			sim.Schedule(time.Second, s.field.impairLinks(uplinkOnly, signalingBlackout))
			for range 45 {
				sim.RunFor(100 * time.Millisecond)
				assert.Equal(t, wire.Status_HEALTHY, s.getServerStatus(), "at %v", sim.Now())
			}
		}
	})
}
