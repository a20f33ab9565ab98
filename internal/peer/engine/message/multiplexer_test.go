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
	for sender.Poll(0); sender.HasRecord(); sender.Poll(0) {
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
	sender.HandlePeerRestart()
	sender.SetReceiptSupport(false)
	receiver.SetReceiptSupport(false)
	receiver.Application.latest.replaceValue(wire.Message{Topic: backpressureTopic, Payload: []byte{1}})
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

func TestFramesLargerThanTheSendBufferPassWithReceipts(t *testing.T) {
	var sender, receiver Multiplexer
	sender.SetReceiptSupport(true)
	receiver.SetReceiptSupport(true)
	// A frame with a wrong size precedes the real ones.
	require.NoError(t, sender.tunnel.Send(wire.Message{Payload: []byte{0, 0, 1, 0, 'x'}}))
	expected := [][]byte{bytes.Repeat([]byte("abc"), MaxBufferedSize), []byte("last")}
	for _, frame := range expected {
		sender.SendFrame(frame)
	}
	var received [][]byte
	for range 5 {
		transferRecords(t, &sender, &receiver)
		received = append(received, receiver.TakeFrames()...)
		transferRecords(t, &receiver, &sender)
	}
	require.Equal(t, expected, received)
}
