package check_test

import (
	"testing"

	"github.com/galewright/galewright/internal/harness/loadtest/history/historytest"
	"github.com/galewright/galewright/internal/wire"
)

func TestJoinReplies(t *testing.T) {
	// requestRejoin sends a rejoin at 10 s, then a ping each second. Pongs arrive from firstPongAt.
	requestRejoin := func(firstPongAt float64, reply *wire.Reply) func(b *builder) {
		return func(b *builder) {
			request := historytest.NewBeginRequest(1, recovered, rejoin)
			b.AddRequest(10, field, request)
			if reply != nil {
				reply.RequestId = request.Id
				b.AddReceived(10.1, field, &wire.ServerMessage{Reply: reply})
			}
			for second := uint64(11); second < 20; second++ {
				b.AddSent(float64(second), field, &wire.ClientMessage{Ping: second})
				b.AddReceived(max(firstPongAt, float64(second)+0.1), field, &wire.ServerMessage{Pong: second})
			}
		}
	}
	runCases(t, 6, []historyCase{
		{"queued", "", requestRejoin(0, &wire.Reply{Result: wire.Result_QUEUED})},
		{"refused", "", requestRejoin(0, &wire.Reply{Result: wire.Result_RETRY_LATER, DelayMs: 1000})},
		{"refused without a delay", "without a retry-after", requestRejoin(0, &wire.Reply{Result: wire.Result_RETRY_LATER})},
		{"dropped by a running node", "has no reply", requestRejoin(0, nil)},
		{"held by a paused node", "", requestRejoin(25, nil)},
		{"socket refused without a delay", "without a retry-after", func(b *builder) {
			b.AddReceived(10, field, &wire.ServerMessage{Error: &wire.SocketError{Code: wire.ErrorCode_NODE_OVERLOADED}})
		}},
	})
}
