package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestTicketPathCompletesAnAttemptFromFormat5(t *testing.T) {
	for version, expected := range map[uint32]wire.Result{4: wire.Result_STALE, 5: wire.Result_APPLIED} {
		f := newFixture(t)
		f.requireApplied(expert, beginStep(wire.Step_WAIT, 0))
		command := f.buildCommand(expert, f.getSession().Grant.Epoch, registrytest.NewCompletion(uint32(wire.FirstTicketPathID)))
		command.FormatVersion = version
		require.Equal(t, expected, f.applyCommand(command).Code, "format %d", version)
		require.Equal(t, expected == wire.Result_APPLIED, f.getSession().Grant.Outcome == wire.Outcome_RECOVERED)
		require.Equal(t, "1:direct:active:preferred 2:relay:spare", f.describePaths())
	}
}
