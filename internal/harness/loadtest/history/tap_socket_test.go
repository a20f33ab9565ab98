package history_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/wire"
)

func TestEarlyJoinIsRecordedOnceAndBeforeItsReply(t *testing.T) {
	recorder := history.NewRecorder(func() time.Duration { return 0 })
	socket, hello := recorder.StartInstance(wire.Role_FIELD).OpenSocket(), &wire.Hello{Token: "secret"}
	reply, err := (&wire.ServerMessage{Reply: &wire.Reply{RequestId: wire.JoinRequestID}}).MarshalVT()
	require.NoError(t, err)
	repetition, err := (&wire.ClientMessage{Hello: hello, Requests: []*wire.Request{wire.NewJoinRequest()}}).MarshalVT()
	require.NoError(t, err)

	socket.RecordEarlyHello(hello)
	socket.RecordReceived(reply)
	socket.RecordSent(repetition)

	messages := recorder.Finish(0, history.Description{}).Messages
	require.Len(t, messages, 3)
	for index, expectedRequestCount := range map[int]int{0: 1, 2: 0} {
		var sent wire.ClientMessage
		require.NoError(t, sent.UnmarshalVT(messages[index].Encoded))
		require.Len(t, sent.Requests, expectedRequestCount)
		require.Empty(t, sent.Hello.Token)
	}
}
