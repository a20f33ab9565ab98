package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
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
