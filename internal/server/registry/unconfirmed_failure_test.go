package registry_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestReceiverCanFailAVerifiedTransferAsUnconfirmed(t *testing.T) {
	for failure, isUnconfirmed := range map[string]bool{"damaged": false, "missing" + wire.UnconfirmedFailureSuffix: true} {
		f := newFixture(t)
		newChangeAction(field, registrytest.NewOffer(1))(f)
		newChangeAction(expert, registrytest.NewSave(1, 0, registrytest.ChunkCount))(f)
		newChangeAction(expert, &wire.TransferChange{Id: 1, State: finalizing})(f)
		newChangeAction(expert, &wire.TransferChange{Id: 1, State: wire.TransferState_TRANSFER_FAILED, Failure: failure})(f)
		require.Equal(t, isUnconfirmed, f.getSession().Transfers[0].UnconfirmedSince != 0, failure)
	}
}
