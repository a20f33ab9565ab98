package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

func TestSaveIntervalHoldsOnlySavedRanges(t *testing.T) {
	save := []*wire.TransferChange{{Id: 1, Saved: []*wire.ChunkRange{{End: 1}}}}
	withOutcome := append([]*wire.TransferChange{{Id: 2, State: wire.TransferState_TRANSFER_COMPLETED}}, save...)
	var manager Manager
	batcher := &manager.batcher
	require.Equal(t, save, batcher.spacing.admitChanges(time.Second, save))

	manager.SetSaveInterval(time.Hour)
	require.Nil(t, batcher.spacing.admitChanges(2*time.Second, save))
	require.Equal(t, time.Second+wire.MaxSaveInterval, batcher.getDeadline())
	require.Equal(t, save, batcher.spacing.admitChanges(batcher.getDeadline(), save))
	require.Equal(t, clock.Never, batcher.getDeadline())
	require.Equal(t, withOutcome, batcher.spacing.admitChanges(batcher.spacing.sentAt, withOutcome))
}
