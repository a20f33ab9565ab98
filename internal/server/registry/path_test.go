package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestRecoveryOnStandbyPutsNoPathInUse(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0), registrytest.NewCompletion(2))
	require.Equal(t, wire.Outcome_RECOVERED, f.getSession().Grant.Outcome)
	require.Equal(t, "1:direct:active:preferred 2:relay:spare", f.describePaths())
}

func TestSecondStandbyLastsUntilDirectPathIsActive(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(expert, beginStep(wire.Step_RELAY_FALLBACK, 2), registrytest.NewCompletion(2))
	f.requireApplied(expert, registrytest.NewSparePath(wire.PathKind_RELAY, f.getSession().Grant.Version))
	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0), registrytest.NewCompletion(2))
	require.Equal(t, "1:direct:spare 2:relay:active:preferred 3:relay:spare", f.describePaths())
	f.requireApplied(expert, beginStep(wire.Step_PATH_RESTART, 1), registrytest.NewCompletion(1))
	require.Equal(t, "1:direct:active:preferred 3:relay:spare", f.describePaths())
}

func TestRetiredStandbyStaysBesideItsReplacementWhileItCarriesTheSession(t *testing.T) {
	f := newFixture(t)
	addStandby := func(formatVersion uint32) wire.Result {
		grant := f.getSession().Grant
		command := f.buildCommand(expert, grant.Epoch, registrytest.NewSparePath(wire.PathKind_RELAY, grant.Version))
		command.FormatVersion = formatVersion
		return f.applyCommand(command).Code
	}
	require.Equal(t, wire.Result_STALE, addStandby(registry.FormatVersion))
	f.applyCommand(&registry.Command{RetirePath: 2})
	require.Equal(t, wire.Result_STALE, addStandby(2), "a node of the previous release would refuse it")
	require.Equal(t, wire.Result_APPLIED, addStandby(registry.FormatVersion))
	f.applyCommand(&registry.Command{RetirePath: 3})
	require.Equal(t, wire.Result_STALE, addStandby(registry.FormatVersion), "a third spare")

	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0), registrytest.NewCompletion(2))
	require.Equal(t, "1:direct:active:preferred 2:relay:spare 3:relay:spare", f.describePaths())
	f.requireApplied(expert, beginStep(wire.Step_WAIT, 0), registrytest.NewCompletion(1))
	require.Equal(t, "1:direct:active:preferred 3:relay:spare", f.describePaths())
}
