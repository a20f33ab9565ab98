package message

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func newMessage(payload string) wire.Message {
	return wire.Message{Topic: "chat", Payload: []byte(payload)}
}

func newValue(topic, payload string) wire.Message {
	return wire.Message{Topic: topic, Payload: []byte(payload), LatestValue: true}
}

// deliverRecords moves every due record without loss, and returns the completed messages.
func deliverRecords(t *testing.T, sender, receiver *Stream) []wire.Message {
	for sender.HasRecord() {
		record := sender.TakeRecord()
		require.LessOrEqual(t, len(record.Bytes), MaxRecordSize)
		require.NoError(t, receiver.RecordReceived(record.Bytes))
		sender.RecordAcknowledged(record.ID)
	}
	return receiver.TakeMessages()
}

func TestMessagesSurviveLossDuplicationAndReordering(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sender, receiver Stream
		var expected []wire.Message
		var inFlight []Record
		const messageCount = 40
		for len(expected) < messageCount || sender.HasRecord() || len(inFlight) > 0 {
			switch action := random.IntN(10); {
			case action == 0 && len(expected) < messageCount:
				number := strconv.Itoa(len(expected))
				message := wire.Message{Topic: number, Payload: bytes.Repeat([]byte(number), random.IntN(1500))}
				expected = append(expected, message)
				require.NoError(t, sender.Send(message))
				require.NoError(t, sender.Send(newValue("pointer", number)))
			case action < 5 && sender.HasRecord():
				inFlight = append(inFlight, sender.TakeRecord())
			case len(inFlight) > 0:
				index := random.IntN(len(inFlight))
				record := inFlight[index]
				arrived := random.IntN(3) > 0
				if arrived {
					require.NoError(t, receiver.RecordReceived(record.Bytes))
				}
				if arrived && random.IntN(3) > 0 {
					sender.RecordAcknowledged(record.ID)
				} else {
					sender.RecordLost(record.ID)
				}
				if duplicated := random.IntN(5) == 0; !duplicated {
					inFlight = slices.Delete(inFlight, index, index+1)
				}
			}
		}
		var reliable []wire.Message
		lastValue := -1
		for _, message := range receiver.TakeMessages() {
			if !message.LatestValue {
				reliable = append(reliable, message)
				continue
			}
			value, err := strconv.Atoi(string(message.Payload))
			require.NoError(t, err)
			require.Greater(t, value, lastValue, "seed %d", seed)
			lastValue = value
		}
		require.Equal(t, expected, reliable, "seed %d", seed)
		require.Equal(t, messageCount-1, lastValue, "seed %d", seed)
		require.Zero(t, sender.reliable.bufferedSize+sender.reliable.bufferedCount, "seed %d", seed)
	}
}

func TestRestartedPeerGetsUnacknowledgedMessagesAndLastValues(t *testing.T) {
	var local, previous, restarted Stream
	require.NoError(t, previous.Send(newMessage("from the previous instance")))
	require.NoError(t, previous.Send(newValue("pointer", "previous")))
	require.Len(t, deliverRecords(t, &previous, &local), 2)
	require.NoError(t, local.Send(newMessage("acknowledged")))
	require.NoError(t, local.Send(newValue("pointer", "1,2")))
	require.Len(t, deliverRecords(t, &local, &previous), 2)

	interrupted := newMessage(strings.Repeat("x", 1000))
	require.NoError(t, local.Send(interrupted))
	local.RecordAcknowledged(local.TakeRecord().ID)
	lateID := local.TakeRecord().ID
	previous.SetBackpressure(true)
	deliverRecords(t, &previous, &local)
	local.PeerRestarted()
	local.RecordAcknowledged(lateID)
	require.ElementsMatch(
		t,
		[]wire.Message{interrupted, newValue("pointer", "1,2")},
		deliverRecords(t, &local, &restarted),
	)

	expected := []wire.Message{newValue("pointer", "restarted"), newMessage("from the restarted instance")}
	for _, message := range expected {
		require.NoError(t, restarted.Send(message))
	}
	require.Equal(t, expected, deliverRecords(t, &restarted, &local))
}

func TestLatestValueOvertakesReliableBacklog(t *testing.T) {
	var sender, receiver Stream
	require.NoError(t, sender.Send(wire.Message{Payload: make([]byte, wire.MaxMessageSize)}))
	sender.TakeRecord()
	require.NoError(t, sender.Send(newValue("pointer", "old")))
	require.NoError(t, sender.Send(newValue("pointer", "new")))
	require.NoError(t, receiver.RecordReceived(sender.TakeRecord().Bytes))
	require.Equal(t, []wire.Message{newValue("pointer", "new")}, receiver.TakeMessages())

	require.NoError(t, sender.Send(newValue("pointer", "newer")))
	_, reliable := parseRecordID(sender.TakeRecord().ID)
	require.True(t, reliable, "latest values starve reliable messages")
}

func TestBackpressureFillsSendBufferWithoutLoss(t *testing.T) {
	for payloadSize, expectedCount := range map[int]int{0: MaxBufferedCount, wire.MaxMessageSize: 63} {
		var sender, receiver Stream
		receiver.SetBackpressure(true)
		require.Empty(t, deliverRecords(t, &receiver, &sender))
		message := wire.Message{Payload: make([]byte, payloadSize)}
		for range expectedCount {
			require.NoError(t, sender.Send(message))
		}
		require.ErrorIs(t, sender.Send(message), ErrBufferFull)
		require.NoError(t, sender.Send(newValue("pointer", "1,2")))
		require.Equal(t, []wire.Message{newValue("pointer", "1,2")}, deliverRecords(t, &sender, &receiver))

		receiver.SetBackpressure(false)
		deliverRecords(t, &receiver, &sender)
		require.Len(t, deliverRecords(t, &sender, &receiver), expectedCount)
		require.NoError(t, sender.Send(message))
	}
}

func TestSendEnforcesLimits(t *testing.T) {
	var sender, receiver Stream
	for _, invalid := range []wire.Message{
		{Topic: strings.Repeat("t", wire.MaxTopicSize+1)},
		{Topic: backpressureTopic, LatestValue: true},
		{Payload: make([]byte, wire.MaxMessageSize+1)},
		{Payload: make([]byte, wire.MaxLatestValueSize+1), LatestValue: true},
	} {
		require.ErrorIs(t, sender.Send(invalid), wire.ErrInvalidMessage)
	}
	sender.SetBackpressure(false)
	for index := range MaxTopicCount {
		topic := strings.Repeat("t", wire.MaxTopicSize-3) + strconv.Itoa(index)
		require.NoError(t, sender.Send(newValue(topic, strings.Repeat("v", wire.MaxLatestValueSize))))
	}
	require.ErrorIs(t, sender.Send(newValue("extra", "")), ErrTooManyTopics)
	require.Len(t, deliverRecords(t, &sender, &receiver), MaxTopicCount)
}

func FuzzRecordReceived(f *testing.F) {
	f.Add(encodeRecord(kindLastFragment, 0, encodeMessage(newMessage("text"))), []byte{})
	f.Add(encodeRecord(kindLatestValue, 1, []byte{200}), encodeRecord(kindFragment, receiveWindow, nil))
	f.Add(encodeRecord(kindLastFragment, 1, []byte{0xfe}), encodeRecord(kindFragment, 0, []byte{1}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var receiver Stream
		_ = receiver.RecordReceived(first)
		_ = receiver.RecordReceived(second)
		for _, message := range receiver.TakeMessages() {
			require.NoError(t, message.Validate())
		}
	})
}
