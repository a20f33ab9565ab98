package message

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// transferRecords loses a fifth of the records, until all have arrived.
func transferRecords(t *testing.T, sender, receiver *Multiplexer) {
	random := rand.New(rand.NewPCG(1, 1))
	for sender.HasRecord() {
		if record := sender.TakeRecord(); random.IntN(5) == 0 {
			sender.RecordLost(record.ID)
		} else {
			require.NoError(t, receiver.RecordReceived(record.Bytes))
			sender.RecordAcknowledged(record.ID)
		}
	}
}

func TestFramesOfAnySizePassAnApplicationThatIsBehind(t *testing.T) {
	var sender, receiver Multiplexer
	sender.SendFrame([]byte("for the previous instance"))
	sender.PeerRestarted()
	receiver.Application.SetBackpressure(true)
	transferRecords(t, &receiver, &sender)
	require.NoError(t, sender.Application.Send(wire.Message{Topic: "chat"}))
	expected := [][]byte{[]byte("first"), bytes.Repeat([]byte("abc"), MaxBufferedSize), []byte("last")}
	for _, frame := range expected {
		sender.SendFrame(frame)
		sender.SendFrame(make([]byte, maxTunnelBufferSize+1))
	}
	transferRecords(t, &sender, &receiver)
	require.Equal(t, expected, receiver.TakeFrames())
	require.Empty(t, receiver.Application.TakeMessages())
}
