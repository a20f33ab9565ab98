package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestInstanceOrder(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		name       string
		instance   *wire.Instance
		isReplaced bool
	}{
		{"restart", &wire.Instance{Id: 10, StoreId: "store-1", StartCount: 3}, false},
		{"resume", &wire.Instance{Id: 10, StoreId: "store-1", StartCount: 3}, false},
		{"delayed hello of an earlier start", &wire.Instance{Id: 11, StoreId: "store-1", StartCount: 2}, true},
		{"restart that lost its start count", &wire.Instance{Id: 12, StoreId: "store-1", StartCount: 3}, false},
		{"instance replaced by an equal count", &wire.Instance{Id: 10, StoreId: "store-1", StartCount: 3}, true},
		{"other machine", &wire.Instance{Id: 13, StoreId: "other", StartCount: 1}, false},
		{"first instance", registrytest.NewInstance(1), true},
		{"restart on the first machine", &wire.Instance{Id: 14, StoreId: "store-1", StartCount: 4}, false},
		{"replaced machine", &wire.Instance{Id: 13, StoreId: "other", StartCount: 1}, true},
	} {
		require.Equal(
			t, step.isReplaced, f.registerInstance(field, step.instance) == wire.ErrorCode_INSTANCE_REPLACED, step.name,
		)
	}
	require.EqualValues(t, 5, f.getSession().GetPeer(field).Generation)
}

func TestInstanceStaysReplacedAfterManyOthers(t *testing.T) {
	f := newFixture(t)
	for id := range uint64(100) {
		f.registerInstance(field, registrytest.NewInstance(10+id))
	}
	result := f.applyCommand(&registry.Command{Register: &registry.RegisterInstance{
		Role: field, Instance: registrytest.NewInstance(1), SessionKnown: true,
	}})
	require.Equal(t, wire.ErrorCode_INSTANCE_REPLACED, result.Error)
}

func TestIntentSurvivesRejoinAndOlderIntent(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(field, registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 2, Muted: true}))
	require.Equal(
		t, wire.Result_STALE, f.submitRequest(field, registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: 1})),
	)
	f.registerInstance(field, registrytest.NewInstance(3))
	f.requireApplied(field, registrytest.NewJoin())
	require.True(t, f.getSession().GetPeer(field).Intent.Muted)

	f.requireApplied(field, registrytest.NewIntent(&wire.Intent{Generation: 2, Left: true}))
	require.Equal(t, wire.Reason_USER_LEFT, f.getSession().EndReason)
	require.Equal(t, wire.Outcome_CANCELLED, f.getSession().Grant.Outcome)
}

func TestIdleSessionExpiresAndCannotBeRevived(t *testing.T) {
	f := newFixture(t)
	sweepRepeatedly := func(count int, activeIDs ...string) {
		for range count {
			f.applyCommand(
				&registry.Command{
					Sweep: &registry.Sweep{
						ElapsedMs:        10,
						IdleTimeoutMs:    100,
						RetentionMs:      50,
						ActiveSessionIds: activeIDs,
					},
				},
			)
		}
	}
	sweepRepeatedly(30, sessionID)
	sweepRepeatedly(10)
	require.False(t, f.getSession().HasEnded())
	sweepRepeatedly(6)
	require.Equal(t, wire.Reason_EXPIRED, f.getSession().EndReason)
	sweepRepeatedly(1, sessionID)

	for _, register := range []*registry.RegisterInstance{{SessionKnown: true, TokenRecent: true}, {}} {
		register.Role, register.Instance = field, registrytest.NewInstance(1)
		require.Equal(t, wire.ErrorCode_SESSION_NOT_FOUND, f.applyCommand(&registry.Command{Register: register}).Error)
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	snapshot, err := (&registry.Snapshot{FormatVersion: registry.FormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	require.ErrorIs(t, registry.New().Restore(snapshot), registry.ErrUnsupportedFormat)

	command, err := (&registry.Command{FormatVersion: registry.FormatVersion + 1}).MarshalVT()
	require.NoError(t, err)
	require.Panics(t, func() { registry.New().Apply(command) })
}
