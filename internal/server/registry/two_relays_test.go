package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestSessionInSeveralRegionsKeepsTwoRelayPathsThroughEachSwitch(t *testing.T) {
	f := newFixture(t)
	addStandby := func() wire.Result {
		grant := f.getSession().Grant
		command := f.buildCommand(expert, grant.Epoch, registrytest.NewSparePath(wire.PathKind_RELAY, grant.Version))
		command.Request.KeepsTwoRelays = true
		return f.applyCommand(command).Code
	}
	f.requireApplied(expert, registrytest.NewDrop(2))
	require.Equal(t, wire.Result_APPLIED, addStandby())
	require.Equal(t, wire.Result_APPLIED, addStandby())
	require.Equal(t, wire.Result_STALE, addStandby(), "a third standby")

	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0), registrytest.NewCompletion(1))
	require.Equal(t, "1:direct:active:preferred 3:relay:spare 4:relay:spare", f.describePaths())
	f.requireApplied(expert, beginStep(wire.Step_RELAY_FALLBACK, 4), registrytest.NewCompletion(4))
	require.Equal(t, "1:direct:spare 3:relay:spare 4:relay:active:preferred", f.describePaths())
	f.requireApplied(expert, beginStep(wire.Step_PATH_RESTART, 1), registrytest.NewCompletion(1))
	require.Equal(t, "1:direct:active:preferred 3:relay:spare 4:relay:spare", f.describePaths())

	f.applyCommand(&registry.Command{RetirePath: 4})
	require.Equal(t, wire.Result_STALE, addStandby(), "the retired relay may be reinstated")
	f.requireApplied(expert, beginStep(wire.Step_RELAY_FALLBACK, 0), registrytest.NewCompletion(5))
	require.Equal(t, "1:direct:spare 5:relay:active:preferred", f.describePaths(), "a new path replaces standbys that failed")
}

func TestRelayedSessionInALargeFleetKeepsThreeRelayPaths(t *testing.T) {
	f := newFixture(t)
	addStandby := func() wire.Result {
		grant := f.getSession().Grant
		command := f.buildCommand(expert, grant.Epoch, registrytest.NewSparePath(wire.PathKind_RELAY, grant.Version))
		command.Request.KeepsThirdRelay = true
		return f.applyCommand(command).Code
	}
	f.requireApplied(expert, beginStep(wire.Step_RELAY_FALLBACK, 2), registrytest.NewCompletion(2))
	require.Equal(t, wire.Result_APPLIED, addStandby())
	require.Equal(t, wire.Result_APPLIED, addStandby())
	require.Equal(t, wire.Result_STALE, addStandby(), "a fourth relay path")

	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0), registrytest.NewCompletion(2))
	require.Equal(t, "1:direct:spare 2:relay:active:preferred 3:relay:spare 4:relay:spare", f.describePaths())
	f.applyCommand(&registry.Command{RetirePath: 2})
	f.requireApplied(expert, beginStep(wire.Step_RELAY_FALLBACK, 3), registrytest.NewCompletion(3))
	require.Equal(t, "1:direct:spare 3:relay:active:preferred 4:relay:spare", f.describePaths())
	require.Equal(t, wire.Result_APPLIED, addStandby())

	for path := uint32(3); path <= 5; path++ {
		f.applyCommand(&registry.Command{RetirePath: path})
	}
	require.Equal(t, wire.Result_APPLIED, addStandby(), "the replacement of three retired paths needs no drop")
	require.Equal(t, wire.Result_STALE, addStandby())
	f.requireApplied(expert, beginStep(wire.Step_PATH_RESTART, 1), registrytest.NewCompletion(1))
	require.Equal(t, "1:direct:active:preferred 6:relay:spare", f.describePaths())
}
