package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

func TestShortSleepLeavesTheRoundTripUnchanged(t *testing.T) {
	chosen := newSessionConfig(300*time.Millisecond, 300*time.Millisecond)
	chosen.isVideoDisabled, chosen.speech = true, scenario.Speech{Format: sparseSpeech}
	// The first sleeps shorten the check that opens a route, and the later ones the round trip of a report.
	for sleepAt := 3 * time.Second; sleepAt < 9*time.Second; sleepAt += 500 * time.Millisecond {
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			sim.RunFor(sleepAt)
			expert := s.expert.getNewestInstance()
			resume := expert.suspendInstance(true)
			sim.RunFor(700 * time.Millisecond)
			resume()
			sim.RunFor(30 * time.Second)
			assert.Equal(t, wire.Reason_NO_REASON, expert.status.AudioReason, "sleep at %v", sleepAt)
		})
	}
}

func TestLadderClimbsWhenTheOnlyRoundTripSampleHasQueued(t *testing.T) {
	chosen := newSessionConfig(300*time.Millisecond, 300*time.Millisecond)
	chosen.needsRelay, chosen.hasFixedCandidates = true, true
	for _, queueDelay := range []time.Duration{4 * time.Second, 8 * time.Second} {
		runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
			endQueue := s.expert.impairLinks(downlinkOnly, newMediaDelay(queueDelay))
			sim.RunFor(joinDuration + 6*queueDelay)
			// No route answers after the queue, so none measures a shorter round trip.
			s.field.uplinks[0].generation++
			s.expert.uplinks[0].generation++
			endQueue()
			// The stall, the wait, the path restart and three adoptions of a grant take this long at a round trip of 4 s.
			sim.RunFor(70 * time.Second)
			expert := s.expert.getNewestInstance()
			assert.Less(t, sim.Now()-expert.referenceFrame, 2*time.Second, "queue delay %v", queueDelay)
			// Across two satellite links, a moving picture cannot be proved fresh.
			assert.Equal(t, wire.Reason_VIDEO_LATE, expert.status.Reason, "queue delay %v", queueDelay)
		})
	}
}
