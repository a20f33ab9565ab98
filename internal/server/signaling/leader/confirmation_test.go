package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestVerifiedTransferFailsOnlyAfterItsReceiverIsSilentAlsoAcrossAFailover(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	field.changeTransfers(1, registrytest.NewOffer)
	expert.changeTransfers(1, func(id uint64) *wire.TransferChange {
		change := registrytest.NewSave(id, 0, registrytest.ChunkCount)
		change.State = wire.TransferState_TRANSFER_FINALIZING
		return change
	})
	field.submitRequest(registrytest.NewIntent(&wire.Intent{Generation: 1, Left: true}))
	field.Close()
	getRecord := func() *wire.Transfer { return f.inspectSession(field.sessionID).State.Transfers[0] }

	f.advanceTime(2 * confirmationTimeout)
	require.Equal(t, wire.Reason_USER_LEFT, expert.endReason)
	require.Equal(t, wire.TransferState_TRANSFER_FINALIZING, getRecord().State)

	expert.Close()
	f.electLeader(sessionShard, 2)
	f.advanceTime(confirmationTimeout + time.Second)
	require.Equal(t, wire.TransferState_TRANSFER_FAILED, getRecord().State)
	require.NotZero(t, getRecord().UnconfirmedSince)
}
