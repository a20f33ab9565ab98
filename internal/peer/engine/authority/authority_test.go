package authority_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/authority"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

func newGrant(version, epoch uint64, outcome wire.Outcome) *wire.Grant {
	return &wire.Grant{
		Version: version, Epoch: epoch, Step: wire.Step_WAIT, Outcome: outcome, FieldGeneration: 1, ExpertGeneration: 1,
		Paths: []*wire.Path{{Id: 1, Kind: wire.PathKind_DIRECT}},
	}
}

func newAdmittedExpert() *authority.Authority {
	expert := authority.New(wire.Role_EXPERT)
	expert.HandleRegistration(&wire.Peer{Role: wire.Role_EXPERT, Generation: 1})
	expert.HandleRegistryGrant(newGrant(5, 1, wire.Outcome_RECOVERED), 0)
	expert.AdoptNewest()
	return expert
}

func TestExcessivePeerVersionDoesNotSuppressRegistry(t *testing.T) {
	expert := newAdmittedExpert()
	require.False(t, expert.HandleControl(&wire.Control{Grant: newGrant(1<<60, 1, wire.Outcome_RECOVERED)}, 0))
	require.True(t, expert.HandleControl(&wire.Control{Grant: newGrant(1<<60, 2, wire.Outcome_OPEN)}, 0))
	require.False(t, expert.HandleRegistryGrant(newGrant(6, 1, wire.Outcome_RECOVERED), 0), "an older epoch")
	require.True(t, expert.HandleRegistryGrant(newGrant(7, 2, wire.Outcome_OPEN), 0))
	require.EqualValues(t, 7, expert.GetNewest().Version)
}

func TestNewEpochWaitsUntilSeenOrOverdue(t *testing.T) {
	expert := newAdmittedExpert()
	expert.HandleRegistryGrant(newGrant(6, 2, wire.Outcome_OPEN), time.Second)
	expert.HandleRegistryGrant(newGrant(7, 3, wire.Outcome_OPEN), 2*time.Second)
	expert.HandlePeerEpoch(1)
	require.Equal(t, time.Second, expert.GetAdoptionDeadline())
	require.False(t, expert.IsSettled())
	expert.HandlePeerEpoch(3)
	require.Zero(t, expert.GetAdoptionDeadline())
	expert.AdoptNewest()
	require.Equal(t, clock.Never, expert.GetAdoptionDeadline())
	require.True(t, expert.IsSettled())
}

func TestGrantIsRepeatedUntilPeerShowsIt(t *testing.T) {
	expert := newAdmittedExpert()
	var first, second wire.Control
	expert.FillControl(&first)
	require.NotNil(t, first.Grant)
	expert.HandleControl(&first, 0)
	expert.FillControl(&second)
	require.Nil(t, second.Grant)
}

func TestCopyNeitherAdmitsInstancesNorClosesPaths(t *testing.T) {
	expert := newAdmittedExpert()
	copied := newGrant(6, 2, wire.Outcome_OPEN)
	copied.ExpertGeneration = 2
	require.False(t, expert.HandleControl(&wire.Control{Grant: copied}, 0))
	copied.ExpertGeneration, copied.Paths = 1, nil
	require.True(t, expert.HandleControl(&wire.Control{Grant: copied}, 0))
	require.NotNil(t, expert.GetNewest().FindPath(1))
}

func TestCopyMayLeadOnlyByWhatAPeerWithoutANodeCanHaveMissed(t *testing.T) {
	expert := newAdmittedExpert()
	expert.SetNodeResponsive(time.Hour, true)
	require.False(t, expert.HandleControl(&wire.Control{Grant: newGrant(60, 50, wire.Outcome_OPEN)}, 0))
	expert.SetNodeResponsive(time.Hour+time.Minute, false)
	require.True(t, expert.HandleControl(&wire.Control{Grant: newGrant(60, 50, wire.Outcome_OPEN)}, 0))
	require.False(t, expert.HandleControl(&wire.Control{Grant: newGrant(61, 1<<40, wire.Outcome_OPEN)}, 0))
}

func TestRejoinOverridesCopyWithHigherEpoch(t *testing.T) {
	expert := newAdmittedExpert()
	require.True(t, expert.HandleControl(&wire.Control{Grant: newGrant(1<<60, 4, wire.Outcome_RECOVERED)}, 0))
	rejoin := newGrant(6, 2, wire.Outcome_OPEN)
	rejoin.FieldGeneration, rejoin.Paths = 2, []*wire.Path{{Id: 3, Kind: wire.PathKind_DIRECT}}
	require.True(t, expert.HandleRegistryGrant(rejoin, time.Hour))
	require.Zero(t, expert.GetAdoptionDeadline())
	expert.AdoptNewest()
	require.Nil(t, expert.GetGrant().FindPath(1), "the path of the replaced instance")
	require.EqualValues(t, 5, expert.GetEpoch())
	require.EqualValues(t, 2, expert.GetConfirmedEpoch())

	expert.SetNodeResponsive(time.Hour, true)
	require.Nil(t, expert.GetOverdueBase(time.Hour+time.Second))
	require.Same(t, rejoin, expert.GetOverdueBase(time.Hour+3*time.Second))
}
