package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestFieldPeerThatReceivesNothingLeavesTheAttemptToTheExpert(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		epoch := expert.grant.Epoch
		// The expert's requests are lost, so a new epoch could only come from the field peer.
		defer s.expert.impairLinks(uplinkOnly, signalingBlackout)()
		defer s.field.impairLinks(downlinkOnly, impairment{Traffic: allTraffic, Loss: 1})()
		sim.RunFor(2500 * time.Millisecond)
		assert.Equal(t, wire.Status_RECOVERING, field.status.Status)
		assert.Equal(t, epoch, expert.grant.Epoch)
	})
}

// The backups bring every report first, so the satellite routes must learn their round trip from late copies.
func TestFileCrossesTwoSatellitesBesideFastBackups(t *testing.T) {
	uplinks := []uplinkConfig{
		{delay: 300 * time.Millisecond, rate: 1_000_000},
		{delay: 5 * time.Millisecond, rate: 1_000_000, cost: wire.CostBackup},
	}
	for seed := range uint64(4) {
		sim := newSimulator(seed, nil)
		sessions := []sessionConfig{{fieldUplinks: uplinks, expertUplinks: uplinks}}
		result := sim.runScript(config{nodeCount: 3, relayCount: 2, sessions: sessions}, func() {
			sim.RunFor(2 * joinDuration)
			expert := sim.sessions[0].expert.getNewestInstance()
			expert.sendFile(4 * chunkSize)
			assert.False(t, sim.RunUntil(15*time.Second, func() bool {
				return expert.status.Reason == wire.Reason_FILE_STALLED
			}), "seed %d", seed)
		})
		assert.Empty(t, result.Failures, "seed %d", seed)
	}
}
