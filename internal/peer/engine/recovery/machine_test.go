package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/health"
	"github.com/galewright/galewright/internal/peer/engine/recovery"
	"github.com/galewright/galewright/internal/wire"
)

const start = time.Hour

// fixture drives a Machine. Path 1 is preferred, path 2 is in use too, and path 3 is a standby.
type fixture struct {
	*recovery.Machine
	observed recovery.Observation
}

func newWorkingFixture(t *testing.T, role wire.Role) *fixture {
	f := &fixture{Machine: recovery.NewMachine(start, role, false), observed: recovery.Observation{Now: start}}
	f.setGrant(1, wire.Outcome_RECOVERED)
	require.Equal(t, recovery.Working, f.observeEvidence(1, true))
	return f
}

func (f *fixture) setGrant(epoch uint64, outcome wire.Outcome) {
	f.observed.Grant = &wire.Grant{
		Epoch: epoch, Outcome: outcome, Reason: wire.Reason_VIDEO_STALLED, PreferredPath: 1,
		Paths: []*wire.Path{{Id: 1, InUse: true}, {Id: 2, InUse: true}, {Id: 3}},
	}
}

func (f *fixture) observeVerdict(verdict health.Verdict, path wire.PathID) recovery.State {
	f.observed.Now += time.Second
	f.observed.Verdict, f.observed.EvidencePath = verdict, path
	f.Observe(f.observed)
	return f.GetState()
}

func (f *fixture) observeEvidence(path wire.PathID, sustained bool) recovery.State {
	return f.observeVerdict(health.Verdict{Sustained: sustained, EvidenceAt: f.observed.Now}, path)
}

func (f *fixture) observeStall(stall wire.Reason) recovery.State {
	return f.observeVerdict(health.Verdict{Stall: stall, EvidenceAt: f.observed.Now}, 0)
}

func TestOutageEndsOnlyWithSustainedEvidenceUnderNewRecoveredEpoch(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_EXPERT)
	require.Equal(t, recovery.Stalled, f.observeStall(wire.Reason_VIDEO_STALLED))
	require.Equal(t, recovery.Resuming, f.observeEvidence(1, false))
	require.Equal(t, recovery.Confirming, f.observeEvidence(1, true))
	require.True(t, f.NeedsAttempt())
	status, reason := f.GetStatus(start + 15*time.Second)
	require.Equal(t, wire.Status_DEGRADED, status)
	require.Equal(t, wire.Reason_REGISTRY_UNAVAILABLE, reason)

	f.setGrant(2, wire.Outcome_OPEN)
	require.Equal(t, recovery.Confirming, f.observeEvidence(3, true))
	require.False(t, f.NeedsAttempt())
	require.EqualValues(t, 3, f.GetRecoveredPath())
	f.setGrant(2, wire.Outcome_RECOVERED)
	require.Equal(t, recovery.Working, f.observeEvidence(3, true))
}

func TestTimedOutAttemptIsFollowedByAnother(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_EXPERT)
	f.setGrant(2, wire.Outcome_TIMED_OUT)
	f.observeStall(wire.Reason_VIDEO_STALLED)
	require.True(t, f.NeedsAttempt())
}

func TestFieldPeerFollowsExpertsAttempt(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_FIELD)
	f.setGrant(2, wire.Outcome_OPEN)
	require.Equal(t, recovery.Confirming, f.observeEvidence(0, true))
}

func TestPreferredPathGetsTimeToDeliver(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_EXPERT)
	f.setGrant(2, wire.Outcome_OPEN)
	f.observeEvidence(2, true)
	require.Zero(t, f.GetRecoveredPath())
	f.observeEvidence(2, true)
	require.EqualValues(t, 2, f.GetRecoveredPath())
}

func TestOccasionalFrameOfSlowLinkEndsNoAttempt(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_EXPERT)
	f.setGrant(2, wire.Outcome_OPEN)
	f.observed.Grant.Reason = wire.Reason_LOW_BANDWIDTH
	f.observeStall(wire.Reason_LOW_BANDWIDTH)
	f.observeEvidence(1, false)
	require.Zero(t, f.GetRecoveredPath())
}

func TestRelayThatConnectsLateDoesNotWaitForPreferredPath(t *testing.T) {
	f := newWorkingFixture(t, wire.Role_EXPERT)
	f.setGrant(2, wire.Outcome_OPEN)
	f.observeStall(wire.Reason_VIDEO_STALLED)
	f.observeEvidence(2, true)
	require.EqualValues(t, 2, f.GetRecoveredPath())
}

func TestOnlyExpertEndsVideoStallWithoutVideo(t *testing.T) {
	for role, expectedPath := range map[wire.Role]wire.PathID{wire.Role_FIELD: 0, wire.Role_EXPERT: 1} {
		machine := recovery.NewMachine(time.Second, role, true)
		machine.Observe(recovery.Observation{
			Now: time.Second, Verdict: health.Verdict{Sustained: true}, IsVideoOff: true, EvidencePath: 1,
			Grant: &wire.Grant{
				Epoch: 2, Outcome: wire.Outcome_OPEN, Reason: wire.Reason_VIDEO_STALLED, Paths: []*wire.Path{{Id: 1}},
			},
		})
		require.Equal(t, expectedPath, machine.GetRecoveredPath(), role)
	}
}
