package leader

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestFreezeReportWithAnImpossibleClockIsInvalid(t *testing.T) {
	for _, sentAtMs := range []int64{math.MinInt64, -1 << 50, -3_600_000, math.MaxInt64} {
		f := newFixture(t, Policy{})
		_, expert := f.stallSession(5 * time.Second)
		request := registrytest.NewFreezes(&wire.Freeze{StartedAtMs: max(sentAtMs, 0) - 2000, DurationMs: 2000, Sequence: 1})
		request.Id, request.Epoch = expert.lastRequestID+1, expert.grant.Epoch
		message := &wire.ClientMessage{KnownVersion: expert.knownVersion, Requests: []*wire.Request{request}, SentAtMs: sentAtMs}
		payload, err := message.MarshalVT()
		require.NoError(t, err)
		expert.socket.HandleMessage(payload)
		f.advanceTime(200 * time.Millisecond)

		require.Equal(t, wire.Result_INVALID, expert.getReply(request.Id).GetResult(), "sent_at_ms %d", sentAtMs)
		require.Empty(t, expert.listFreezes())
	}
}
