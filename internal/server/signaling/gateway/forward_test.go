package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestOnlySavedRangesWaitForTick(t *testing.T) {
	save := registrytest.NewSave(1, 0, 1)
	for _, change := range []*wire.TransferChange{
		save, registrytest.NewOffer(1), {Id: 1, State: wire.TransferState_TRANSFER_FINALIZING},
	} {
		f := newFixture(t, Config{})
		request := registrytest.NewChanges(change)
		request.Id = 1
		f.connectPeer().sendMessage(&wire.ClientMessage{Requests: []*wire.Request{request}})
		require.Equal(t, change == save, len(f.forwards[firstLeader]) == 0)
		f.advanceTime(TickInterval)
		require.Len(t, f.forwards[firstLeader], 1)
		require.Len(t, f.forwards[firstLeader][0].Requests, 1)
	}
}
