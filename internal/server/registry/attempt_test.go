package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func beginStep(step wire.Step, usePath uint32) *wire.Request {
	return registrytest.NewAttempt(wire.Outcome_RECOVERED, step, usePath)
}

func escalateToStep(step wire.Step) *wire.Request {
	return registrytest.NewAttempt(wire.Outcome_OPEN, step, 0)
}

func TestPathsAfterRequests(t *testing.T) {
	for name, test := range map[string]struct {
		requests []*wire.Request
		expected string
	}{
		"wait changes none": {
			[]*wire.Request{beginStep(wire.Step_WAIT, 0)},
			"1:direct:active:preferred 2:relay:spare",
		},
		"second restart drops the first and keeps the active path": {
			[]*wire.Request{beginStep(wire.Step_PATH_RESTART, 0), escalateToStep(wire.Step_PATH_RESTART)},
			"1:direct:active 2:relay:spare 4:direct:preferred",
		},
		"old path wins under the new epoch": {
			[]*wire.Request{beginStep(wire.Step_PATH_RESTART, 0), registrytest.NewCompletion(1)},
			"1:direct:active:preferred 2:relay:spare",
		},
		"fallback uses the standby": {
			[]*wire.Request{beginStep(wire.Step_RELAY_FALLBACK, 2)},
			"1:direct:active 2:relay:preferred",
		},
		"recovery on a relay keeps the newest direct path as a spare": {
			[]*wire.Request{
				beginStep(wire.Step_PATH_RESTART, 0), escalateToStep(wire.Step_RELAY_FALLBACK),
				registrytest.NewCompletion(4),
			},
			"3:direct:spare 4:relay:active:preferred",
		},
		"rejoin prefers the kind of the active path": {
			[]*wire.Request{
				beginStep(wire.Step_RELAY_FALLBACK, 2), registrytest.NewCompletion(2), beginStep(wire.Step_REJOIN, 0),
			},
			"2:relay:active 3:direct 4:relay:preferred",
		},
		"dropping the preferred path prefers the active one": {
			[]*wire.Request{beginStep(wire.Step_PATH_RESTART, 0), registrytest.NewDrop(3)},
			"1:direct:active:preferred 2:relay:spare",
		},
		"dropping the active path leaves a spare unused": {
			[]*wire.Request{registrytest.NewDrop(1)},
			"2:relay:spare",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireApplied(field, test.requests...)
			require.Equal(t, test.expected, f.describePaths())
		})
	}
}

func TestDelayedEscalation(t *testing.T) {
	recovery := registrytest.NewCompletion(1)
	for name, test := range map[string]struct {
		delayed  wire.Step
		meantime []*wire.Request
		expected wire.Result
	}{
		"restart after the session healed": {wire.Step_PATH_RESTART, []*wire.Request{recovery}, wire.Result_STALE},
		"restart after another wait": {
			wire.Step_PATH_RESTART, []*wire.Request{escalateToStep(wire.Step_WAIT)}, wire.Result_STALE,
		},
		"rejoin after another wait": {
			wire.Step_REJOIN, []*wire.Request{escalateToStep(wire.Step_WAIT)}, wire.Result_APPLIED,
		},
		"rejoin after a restart": {
			wire.Step_REJOIN, []*wire.Request{escalateToStep(wire.Step_PATH_RESTART)}, wire.Result_STALE,
		},
		"rejoin after the session healed": {wire.Step_REJOIN, []*wire.Request{recovery}, wire.Result_STALE},
		"rejoin during the next stall": {
			wire.Step_REJOIN, []*wire.Request{recovery, beginStep(wire.Step_WAIT, 0)}, wire.Result_STALE,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireApplied(expert, beginStep(wire.Step_WAIT, 0))
			f.requireApplied(expert, test.meantime...)
			require.Equal(t, test.expected, f.applyCommand(f.buildCommand(field, 2, escalateToStep(test.delayed))).Code)
		})
	}
}

func TestMissingAdmissionOrRelay(t *testing.T) {
	f := newFixture(t)
	rejoin := f.buildCommand(field, 1, beginStep(wire.Step_REJOIN, 0))
	rejoin.Request.Admitted, rejoin.Request.Relay = false, nil
	require.Equal(t, wire.Result_QUEUED, f.applyCommand(rejoin).Code)

	fallback := f.buildCommand(field, 1, beginStep(wire.Step_RELAY_FALLBACK, 0))
	fallback.Request.Relay = nil
	require.Equal(t, wire.Result_RETRY_LATER, f.applyCommand(fallback).Code)

	rejoin.Request.Admitted = true
	require.Equal(t, wire.Result_APPLIED, f.applyCommand(rejoin).Code)
	require.Equal(t, "1:direct:active 2:relay:spare 3:direct:preferred", f.describePaths())
}

func TestNewInstanceSupersedesAttemptAndBlocksOtherSteps(t *testing.T) {
	f := newFixture(t)
	f.registerInstance(field, registrytest.NewInstance(3))
	require.Equal(t, wire.Result_STALE, f.submitRequest(expert, beginStep(wire.Step_PATH_RESTART, 0)))
	require.Equal(t, wire.Result_STALE, f.submitRequest(expert, registrytest.NewJoin()))
	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0))
	require.Equal(t, wire.Result_STALE, f.submitRequest(field, registrytest.NewCompletion(1)))

	require.Equal(t, wire.Result_APPLIED, f.applyCommand(f.buildCommand(field, 0, registrytest.NewJoin())).Code)
	require.Equal(t, wire.Outcome_SUPERSEDED, f.getSession().CloneWithHistory().Attempts[1].Outcome)
	require.Equal(t, "3:direct:preferred 4:relay", f.describePaths())
	require.EqualValues(t, 2, f.getSession().Grant.FieldGeneration)
}

func TestMalformedRequestIsInvalid(t *testing.T) {
	unbounded := beginStep(wire.Step_WAIT, 0)
	unbounded.GetBeginAttempt().TimeoutMs++
	for name, request := range map[string]*wire.Request{
		"no operation":      {},
		"unknown step":      beginStep(wire.Step_REJOIN+1, 0),
		"timeout too long":  unbounded,
		"wait with a path":  beginStep(wire.Step_WAIT, 1),
		"no path kind":      registrytest.NewSparePath(wire.PathKind_NO_PATH_KIND, 0),
		"future generation": registrytest.NewIntent(&wire.Intent{Generation: 2}),
		"transfer ID 0":     registrytest.NewChanges(registrytest.NewOffer(0)),
	} {
		require.Equal(t, wire.Result_INVALID, newFixture(t).submitRequest(field, request), name)
	}
}

func TestRefusalAfterHealingSurvivesSnapshotAndBindsOneInstance(t *testing.T) {
	original := newFixture(t)
	buildRejoin := func(role wire.Role, id uint64) *registry.Command {
		rejoin := registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_REJOIN, 0)
		rejoin.Id = id
		return original.buildCommand(role, 1, rejoin)
	}
	restoreReplica := func() fixture {
		replica := fixture{registry.New(), t}
		require.NoError(t, replica.Restore(original.takeSnapshot()))
		return replica
	}
	refusal := buildRejoin(expert, 7)
	refusal.Request.Admitted, refusal.Request.RecoveredWhileQueued = false, true
	require.Equal(t, wire.Result_STALE, original.applyCommand(refusal).Code)

	for id, expected := range map[uint64]wire.Result{
		6: wire.Result_STALE, 7: wire.Result_STALE, 8: wire.Result_APPLIED,
	} {
		require.Equal(t, expected, restoreReplica().applyCommand(buildRejoin(expert, id)).Code, "request %d", id)
	}
	require.Equal(t, wire.Result_APPLIED, restoreReplica().applyCommand(buildRejoin(field, 7)).Code)
	original.registerInstance(expert, registrytest.NewInstance(3))
	original.requireApplied(expert, registrytest.NewJoin())
}
