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
	return &wire.Grant{Version: version, Epoch: epoch, Outcome: outcome, FieldGeneration: 1, ExpertGeneration: 1}
}

func newAdmittedExpert() *authority.Authority {
	expert := authority.New(wire.Role_EXPERT)
	expert.InstanceRegistered(&wire.Peer{Role: wire.Role_EXPERT, Generation: 1})
	expert.RegistryGrantReceived(newGrant(5, 1, wire.Outcome_RECOVERED), 0)
	expert.AdoptNewest()
	return expert
}

func TestExcessivePeerVersionDoesNotSuppressRegistry(t *testing.T) {
	expert := newAdmittedExpert()
	require.False(t, expert.ControlReceived(&wire.Control{Grant: newGrant(1<<60, 1, wire.Outcome_RECOVERED)}, 0))
	require.True(t, expert.ControlReceived(&wire.Control{Grant: newGrant(1<<60, 2, wire.Outcome_OPEN)}, 0))
	require.False(t, expert.RegistryGrantReceived(newGrant(6, 1, wire.Outcome_RECOVERED), 0), "an older epoch")
	require.True(t, expert.RegistryGrantReceived(newGrant(7, 2, wire.Outcome_OPEN), 0))
	require.EqualValues(t, 7, expert.GetNewest().Version)
}

func TestNewEpochWaitsUntilSeenOrOverdue(t *testing.T) {
	expert := newAdmittedExpert()
	expert.RegistryGrantReceived(newGrant(6, 2, wire.Outcome_OPEN), time.Second)
	expert.RegistryGrantReceived(newGrant(7, 3, wire.Outcome_OPEN), 2*time.Second)
	expert.EpochSeen(1)
	require.Equal(t, time.Second, expert.GetAdoptionDeadline())
	require.False(t, expert.IsSettled())
	expert.EpochSeen(3)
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
	expert.ControlReceived(&first, 0)
	expert.FillControl(&second)
	require.Nil(t, second.Grant)
}
