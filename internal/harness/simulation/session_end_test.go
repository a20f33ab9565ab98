package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/wire"
)

func TestLeavingWithoutSignalingRecordsNoFreeze(t *testing.T) {
	knownissue.ExpectFailure(t, "the time after the leave is recorded as a freeze")
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		restoreSignaling := s.field.impairLinks(bothDirections, signalingBlackout)
		s.field.leaveCall()
		sim.runFault(15*time.Second, restoreSignaling)
		require.Equal(t, wire.Reason_PEER_ABSENT, s.expert.getNewestInstance().status.Reason)
		sim.RunFor(30 * time.Second)
		require.Equal(t, wire.Status_ENDED, s.expert.getNewestInstance().status.Status)
		require.Empty(t, s.listFreezeRecords(), "the time after the leave is recorded as a freeze")
	})
}

func TestAbsenceThatLastsUntilTheEndIsRecorded(t *testing.T) {
	knownissue.ExpectFailure(t, "the absence has no record")
	runSession(t, func(sim *simulator, s *session) {
		sim.RunFor(joinDuration)
		expert := s.expert.getNewestInstance()
		expert.handleEvent(expert.engine.Close)
		sim.RunFor(100 * time.Millisecond)
		s.expert.crashDevice(false)
		defer s.expert.ensureInstance()
		sim.runFault(time.Minute, s.field.leaveCall)
		sim.RunFor(30 * time.Second)
		require.Equal(t, wire.Status_ENDED, s.field.getNewestInstance().status.Status)
		require.NotEmpty(t, s.listFreezeRecords(), "the absence has no record")
	})
}
