package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/wire"
)

func TestUncommittedTransferIsRecordedOnlyIfClientReportsIt(t *testing.T) {
	const reportedID, unreportedID = 1, 2
	recorder := history.NewRecorder(func() time.Duration { return 0 })
	sender := &instance{
		peer: &peer{session: &Session{}}, record: recorder.StartInstance(wire.Role_FIELD),
		transfers: map[wire.TransferID]history.Progress{reportedID: {}, unreportedID: {}},
	}
	sender.transferProgressedLocked(transfer.Progress{ID: reportedID})
	sender.settingsChangedLocked(engine.Settings{})

	reports := recorder.Finish(0, history.Description{}).Transfers
	require.Len(t, reports, 1)
	require.Equal(t, history.Progress{Transfer: reportedID}, reports[0].Progress)
}
