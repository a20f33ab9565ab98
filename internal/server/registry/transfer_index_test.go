package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// checkTransferIndex compares the indexed reads with those that visit every transfer.
func checkTransferIndex(t *testing.T, f fixture, baseVersion uint64) {
	session := f.getSession()
	require.Equal(t, session.SizeVT(), f.MeasureSession(session))
	require.True(t, session.BuildUpdate(baseVersion).EqualVT(f.BuildUpdate(session, baseVersion)))
}

// finishFile commits the four steps of a small file, and reads what a shard leader then does.
func (f fixture) finishFile(id uint64) {
	for index, change := range []*wire.TransferChange{
		registrytest.NewOffer(id), registrytest.NewSave(id, 0, registrytest.ChunkCount),
		{Id: id, State: finalizing}, {Id: id, State: completed},
	} {
		session := f.getSession()
		f.submitRequest([]wire.Role{field, expert}[min(index, 1)], registrytest.NewChanges(change))
		f.BuildUpdate(session, session.Version-1)
		f.MeasureSession(session)
	}
}

func TestIndexFollowsPruningBehindAnUnfinishedTransfer(t *testing.T) {
	f := newFixture(t)
	f.requireApplied(field, registrytest.NewChanges(registrytest.NewOffer(1)))
	for id := range uint64(registry.MaxFinishedTransferCount + 10) {
		f.finishFile(2 + id)
	}
	session := f.getSession()
	require.Len(t, session.Transfers, registry.MaxFinishedTransferCount+1)
	require.Equal(t, []uint64{1, 12}, []uint64{session.Transfers[0].Id, session.Transfers[1].Id})
	require.Nil(t, f.FindTransfer(session, 11))
	checkTransferIndex(t, f, 0)
	checkTransferIndex(t, f, session.Version-20)
}

func BenchmarkFileAfterFinishedFiles(b *testing.B) {
	for _, finishedCount := range []uint64{0, registry.MaxFinishedTransferCount} {
		b.Run(fmt.Sprint(finishedCount), func(b *testing.B) {
			f, id := newFixture(b), uint64(1)
			for ; id <= finishedCount; id++ {
				f.finishFile(id)
			}
			for ; b.Loop(); id++ {
				if finishedCount == 0 && id%16 == 0 {
					b.StopTimer()
					f = newFixture(b)
					b.StartTimer()
				}
				f.finishFile(id)
			}
		})
	}
}
