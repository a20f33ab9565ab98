package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func TestFreezeThatWasOpenInABackupIsNotContinued(t *testing.T) {
	f := newFixture(t)
	f.applyCommand(&registry.Command{TimeMs: 20_000, FreezeEstimate: &wire.Freeze{StartedAtMs: 10_000, DurationMs: 10_000}})
	require.NotNil(t, f.getSession().Freezes.Open)
	f.applyCommand(&registry.Command{TimeMs: 60_000, MarkRollback: true})
	require.Nil(t, f.getSession().Freezes.Open)
}

func TestStatusEventsAlternateAcrossARestore(t *testing.T) {
	knownissue.ExpectFailure(t, "session.degraded follows session.degraded")
	f := newFixture(t)
	backup := f.takeSnapshot()
	f.applyCommand(&registry.Command{SetDegraded: new(true), RecordEvents: true})
	require.Len(t, f.CopyOutbox().Events, 1)

	require.NoError(t, f.Restore(backup))
	f.applyCommand(&registry.Command{TimeMs: 60_000, MarkRollback: true})
	f.applyCommand(&registry.Command{SetDegraded: new(true), RecordEvents: true})
	require.Empty(t, f.CopyOutbox().Events, "session.degraded follows session.degraded")
}
