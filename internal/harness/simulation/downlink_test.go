package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

func TestFieldPeerThatHearsNothingLeavesTheAttemptToTheExpert(t *testing.T) {
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		epoch := expert.grant.Epoch
		// The expert's requests are lost, so a new epoch could only come from the field peer.
		defer s.expert.impairLinks(uplinkOnly, impairment{Traffic: signalingTraffic, Loss: 1})()
		defer s.field.impairLinks(downlinkOnly, impairment{Traffic: allTraffic, Loss: 1})()
		sim.RunFor(2500 * time.Millisecond)
		assert.Equal(t, wire.Status_RECOVERING, field.status.Status)
		assert.Equal(t, epoch, expert.grant.Epoch)
	})
}
