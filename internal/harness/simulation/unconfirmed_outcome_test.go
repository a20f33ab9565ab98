package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/knownissue"
)

func TestOutcomesAgreeWhileTheReceiverIsCutOffAtTheEnd(t *testing.T) {
	knownissue.ExpectFailure(t, "the peers report different outcomes")
	runSession(t, func(sim *simulator, s *session) {
		id := sendUntilVerified(sim, s, chunkSize)
		defer s.expert.impairLinks(uplinkOnly, signalingBlackout)()
		sender, receiver := s.field.getNewestInstance(), s.expert.getNewestInstance()
		sender.applyAction(leaveKey, true)
		sim.RunFor(time.Minute)
		assert.Equal(t, receiver.transfers[id].State, sender.transfers[id].State, "the peers report different outcomes")
	})
}
