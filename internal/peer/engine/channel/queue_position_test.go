package channel_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestResentRequestStatesItsWaitUnlessItWasRefused(t *testing.T) {
	for _, result := range []wire.Result{wire.Result_QUEUED, wire.Result_RETRY_LATER} {
		f, request := newFixture(), wire.NewJoinRequest()
		f.Submit(0, request)
		sentAt := f.now
		f.advanceBy(100 * time.Millisecond)
		f.HandleReply(f.now, &wire.Reply{RequestId: request.Id, Result: result})
		f.HandleSocketClose(f.now, 1, "")
		f.advanceBy(3 * time.Second)
		f.HandleSocketOpen(f.now, f.getLastDialID(), "wifi")
		require.Len(t, f.getLastSent().Requests, 1)
		if result == wire.Result_QUEUED {
			require.Equal(t, []uint32{uint32((f.now - sentAt).Milliseconds())}, f.getLastSent().QueuedMs)
		} else {
			require.Empty(t, f.getLastSent().QueuedMs)
		}
	}
}
