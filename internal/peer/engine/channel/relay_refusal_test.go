package channel_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestLackOfRelayHoldsWhileTheRetryIsQueued(t *testing.T) {
	f, request := newFixture(), &wire.Request{}
	f.Submit(0, request)
	for _, step := range []struct {
		result     wire.Result
		reason     wire.Reason
		lacksRelay bool
	}{
		{wire.Result_QUEUED, 0, false},
		{wire.Result_RETRY_LATER, wire.Reason_RELAY_UNAVAILABLE, true},
		{wire.Result_QUEUED, 0, true},
		{wire.Result_RETRY_LATER, 0, false},
	} {
		f.HandleReply(f.now, &wire.Reply{RequestId: request.Id, Result: step.result, Reason: step.reason})
		require.Equal(t, step.lacksRelay, f.LacksRelay(0), step)
	}
}
