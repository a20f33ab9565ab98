package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func (f fixture) describeEvents() (descriptions []string) {
	for _, event := range f.CopyOutbox().Events {
		descriptions = append(descriptions, fmt.Sprint(event.Sequence, " ", event.Kind))
	}
	return descriptions
}

func TestEachChangeGivesOneEventThatStaysUntilAcknowledged(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(7)))
	f.requireApplied(expert, registrytest.NewChanges(registrytest.NewSave(7, 0, 2)))
	for _, command := range []*registry.Command{
		{SetDegraded: new(true)}, {SetDegraded: new(false)}, {End: wire.Reason_OPERATOR_ENDED},
	} {
		command.RecordEvents = true
		f.applyCommand(command)
		f.applyCommand(command)
	}
	f.applyCommand(&registry.Command{Sweep: &registry.Sweep{ElapsedMs: 1}})
	require.Nil(t, f.getSession())

	restored := fixture{registry.New(), t}
	require.NoError(t, restored.Restore(f.takeSnapshot()))
	require.Equal(
		t, []string{"1 SESSION_DEGRADED", "2 SESSION_RECOVERED", "3 TRANSFER_FINISHED", "4 SESSION_ENDED"},
		restored.describeEvents(),
	)
	require.EqualValues(t, 2*wire.ChunkSize, restored.CopyOutbox().Events[2].SavedBytes)
	restored.applyCommand(&registry.Command{AcknowledgedEvents: []uint64{1, 3, 9}})
	require.Equal(t, []string{"2 SESSION_RECOVERED", "4 SESSION_ENDED"}, restored.describeEvents())
}

func TestEventsAreRecordedOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	f.applyCommand(&registry.Command{End: wire.Reason_OPERATOR_ENDED})
	require.Empty(t, f.describeEvents())
}

// expireSessions returns the outbox after the expiry of excessCount more sessions than it has space for.
func expireSessions(excessCount int, formatVersion uint32) *registry.Outbox {
	shard := registry.New()
	for index := range registry.MaxOutboxLength + excessCount {
		shard.Apply((&registry.Command{SessionId: fmt.Sprintf("s%06d", index), Create: true, FormatVersion: formatVersion}).Encode())
	}
	shard.Apply((&registry.Command{RecordEvents: true, Sweep: &registry.Sweep{ElapsedMs: 1}, FormatVersion: formatVersion}).Encode())
	return shard.CopyOutbox()
}

func TestFullOutboxKeepsEveryEvent(t *testing.T) {
	outbox := expireSessions(3, registry.FormatVersion)
	require.Zero(t, outbox.EvictedCount)
	require.Len(t, outbox.Events, registry.MaxOutboxLength+3)
}

func TestFullOutboxOfFormat4EvictsExpiryEventsInSessionOrder(t *testing.T) {
	const excessCount = 3
	outbox := expireSessions(excessCount, 4)
	require.EqualValues(t, excessCount, outbox.EvictedCount)
	require.Len(t, outbox.Events, registry.MaxOutboxLength)
	require.Equal(t, "s000003", outbox.Events[0].SessionId)
	require.Equal(t, wire.Reason_EXPIRED, outbox.Events[0].Reason)
}

func TestRestoreOfABackupCountsNoEviction(t *testing.T) {
	snapshot := &registry.Snapshot{FormatVersion: registry.FormatVersion, Outbox: &registry.Outbox{EvictedCount: 7}}
	backup, err := snapshot.MarshalVT()
	require.NoError(t, err)
	f := fixture{registry.New(), t}
	restore := &registry.RestoreChunk{Digest: []byte{1}, Data: backup, IsLast: true}
	require.Equal(t, wire.Result_APPLIED, f.applyCommand(&registry.Command{Restore: restore}).Code)
	require.Zero(t, f.CopyOutbox().EvictedCount)

	stored := new(registry.Snapshot)
	require.NoError(t, stored.UnmarshalVT(f.takeSnapshot()))
	require.EqualValues(t, 7, stored.Outbox.EvictedCount, "the replicated state has changed")
}
