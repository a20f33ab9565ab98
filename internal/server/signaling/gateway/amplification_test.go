package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewright/galewright/internal/wire"
)

func TestSmallMessagesCannotMultiplyALargeOne(t *testing.T) {
	const duration, costPerTick = 10 * time.Second, 18
	unknownField := protowire.AppendBytes(protowire.AppendTag(nil, 100, protowire.BytesType), make([]byte, 120<<10))
	report, join := new(wire.Report), wire.NewJoinRequest()
	intent := &wire.Request{Id: join.Id, Operation: &wire.Request_SetIntent{SetIntent: &wire.Intent{}}}
	for _, decode := range []func([]byte) error{report.UnmarshalVT, join.UnmarshalVT, intent.UnmarshalVT} {
		require.NoError(t, decode(unknownField))
	}
	signal, repeatedID := &wire.ClientMessage{Signal: &wire.Signal{}}, &wire.ClientMessage{Requests: []*wire.Request{{Id: join.Id}}}
	for name, test := range map[string]struct {
		first, repeated *wire.ClientMessage
		unfinishedCount int
		expectedRefusal string
	}{
		"report": {first: &wire.ClientMessage{Report: report}, repeated: signal, expectedRefusal: "limit 256"},
		"join":   {first: &wire.ClientMessage{Requests: []*wire.Request{join}}, repeated: repeatedID, expectedRefusal: "limit 256"},
		"intent": {first: &wire.ClientMessage{Requests: []*wire.Request{intent}}, repeated: repeatedID},
		"hello":  {first: signal, repeated: signal, unfinishedCount: 2 * wire.MaxUnfinishedTransferCount},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{})
			p := f.connectPeer()
			p.socket.unfinishedTransfers = make([]uint64, test.unfinishedCount)
			p.sendMessage(test.first)
			answer := p.getLastMessage()
			for range duration / TickInterval {
				for range costPerTick / (1 + len(test.repeated.Requests)) {
					p.sendMessage(test.repeated)
				}
				f.advanceTime(TickInterval)
			}
			forwardedSize := 0
			for _, forward := range f.forwards[firstLeader] {
				forwardedSize += forward.SizeVT()
			}
			require.Less(t, forwardedSize, (messageBurst+messageRate*int(duration.Seconds()))*bytesPerCost)
			require.Contains(t, answer.Error.GetMessage()+answer.Reply.GetMessage(), test.expectedRefusal)
		})
	}
}
