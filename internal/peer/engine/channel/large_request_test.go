package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestLargeRequestHasTheTimeToCrossANarrowUplink(t *testing.T) {
	f := newFixture()
	intent := &wire.Intent{CancelledTransfers: make([]uint64, 2*wire.MaxUnfinishedTransferCount)}
	f.Submit(0, &wire.Request{Operation: &wire.Request_SetIntent{SetIntent: intent}})
	f.sent = nil
	f.advanceBy(7 * time.Second)
	require.Len(t, f.dialedURLs, 1)
	for _, message := range f.sent[1:] {
		require.Empty(t, message.Requests)
	}
	f.advanceBy(2 * time.Second)
	require.Greater(t, len(f.dialedURLs), 1)
}
