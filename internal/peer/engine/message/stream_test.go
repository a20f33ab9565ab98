package message

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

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

// newStreams returns the two ends of a stream, which know whether the other supports receipts.
func newStreams(hasReceipts bool) (sender, receiver *Stream) {
	sender, receiver = new(Stream), new(Stream)
	sender.SetReceiptSupport(hasReceipts)
	receiver.SetReceiptSupport(hasReceipts)
	return sender, receiver
}

// consumeMessages also delivers the resulting receipt or flow control.
func consumeMessages(t *testing.T, sender, receiver *Stream, count int) {
	for range count {
		receiver.MarkConsumed()
	}
	receiver.Poll(0)
	require.Empty(t, deliverRecords(t, receiver, sender))
}

func sendNumbers(t *testing.T, sender *Stream, count int) (sent []wire.Message) {
	for number := range count {
		sent = append(sent, newMessage(strconv.Itoa(number)))
		require.NoError(t, sender.Send(sent[number]))
	}
	return sent
}

func TestMessagesSurviveLossDuplicationAndReordering(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		sender, receiver := newStreams(seed%2 == 0)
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
		consumeMessages(t, sender, receiver, messageCount)
		require.Zero(t, sender.reliable.bufferedSize+sender.reliable.bufferedCount, "seed %d", seed)
	}
}

func TestRestartedPeerGetsUnacknowledgedMessagesAndLastValues(t *testing.T) {
	var local, previous, restarted Stream
	for _, stream := range []*Stream{&local, &previous, &restarted} {
		stream.SetReceiptSupport(false)
	}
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
	previous.latest.replaceValue(wire.Message{Topic: backpressureTopic, Payload: []byte{1}})
	deliverRecords(t, &previous, &local)
	local.HandlePeerRestart()
	require.False(t, local.HasRecord())
	local.SetReceiptSupport(false)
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

func TestSlowApplicationFillsSendBufferWithoutLoss(t *testing.T) {
	for _, hasReceipts := range []bool{false, true} {
		for payloadSize, bufferedCount := range map[int]int{0: MaxBufferedCount, wire.MaxMessageSize: 63} {
			sender, receiver := newStreams(hasReceipts)
			message, sentCount, receivedCount := wire.Message{Payload: make([]byte, payloadSize)}, 0, 0
			for ; sender.Send(message) == nil; sentCount++ {
				receivedCount += len(deliverRecords(t, sender, receiver))
				consumeMessages(t, sender, receiver, 0)
			}
			if !hasReceipts {
				bufferedCount += backpressureCount
			}
			require.Equal(t, bufferedCount, sentCount)
			require.ErrorIs(t, sender.Send(message), ErrBufferFull)
			require.NoError(t, sender.Send(newValue("pointer", "1,2")))
			require.Equal(t, []wire.Message{newValue("pointer", "1,2")}, deliverRecords(t, sender, receiver))

			consumeMessages(t, sender, receiver, receivedCount)
			require.Len(t, deliverRecords(t, sender, receiver), sentCount-receivedCount)
			require.NoError(t, sender.Send(message))
		}
	}
}

func TestRestartedPeerGetsWhatItsApplicationHadNotConsumed(t *testing.T) {
	sender, receiver := newStreams(true)
	sent := sendNumbers(t, sender, 155)
	require.Equal(t, sent, deliverRecords(t, sender, receiver))
	consumeMessages(t, sender, receiver, 92)
	sender.HandlePeerRestart()
	sender.SetReceiptSupport(true)
	require.Equal(t, sent[92:], deliverRecords(t, sender, new(Stream)))
}

func TestConsumingMessagesOfAnEarlierSenderReleasesNoneOfItsSuccessor(t *testing.T) {
	previous, receiver := newStreams(true)
	sendNumbers(t, previous, 3)
	deliverRecords(t, previous, receiver)
	receiver.HandlePeerRestart()
	receiver.SetReceiptSupport(true)
	sender, _ := newStreams(true)
	sendNumbers(t, sender, 3)
	deliverRecords(t, sender, receiver)
	consumeMessages(t, sender, receiver, 4)
	require.Equal(t, 2, sender.reliable.bufferedCount)
}

func TestWrongSequenceNumberIsRepaired(t *testing.T) {
	for _, wrongSequence := range []uint64{0, 2, 3, 7} {
		sender, receiver := newStreams(true)
		sent := sendNumbers(t, sender, 2)
		require.NoError(t, receiver.RecordReceived(sender.TakeRecord().Bytes))
		sender.TakeRecord()
		wrong := encodeRecord(kindLastFragment, wrongSequence, encodeMessage(sent[1]))
		require.NoError(t, receiver.RecordReceived(appendChecksum(wrong)))
		sender.RecordAcknowledged(getFragmentID(0))
		sender.RecordAcknowledged(getFragmentID(1))
		var received []wire.Message
		for now := time.Duration(0); now <= 2*receiptTimeout; now += time.Second {
			sent = append(sent, sendNumbers(t, sender, 2)...)
			sender.Poll(now)
			received = append(received, deliverRecords(t, sender, receiver)...)
			consumeMessages(t, sender, receiver, 0)
		}
		require.Equal(t, sent, received, "sequence number %d", wrongSequence)
	}
}

func TestDamagedRecordIsRefused(t *testing.T) {
	sender, receiver := newStreams(true)
	sendNumbers(t, sender, 1)
	record := sender.TakeRecord().Bytes
	for bit := range 8 * len(record) {
		damaged := slices.Clone(record)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, receiver.RecordReceived(damaged), wire.ErrMalformed, "bit %d", bit)
	}
	require.Empty(t, receiver.TakeMessages())
}

func TestNewEpochRepairsWrongVersionAndRepeatsNoValue(t *testing.T) {
	sender, receiver := newStreams(true)
	wrong := encodeRecord(kindLatestValue, 1<<40, encodeMessage(newValue("zoom", "1")))
	require.NoError(t, receiver.RecordReceived(appendChecksum(wrong)))
	require.NoError(t, sender.Send(newValue("zoom", "2")))
	require.NoError(t, sender.Send(newValue("pointer", "1,2")))
	require.Equal(t, []wire.Message{newValue("zoom", "1"), newValue("pointer", "1,2")}, deliverRecords(t, sender, receiver))
	sender.HandleNewEpoch()
	receiver.HandleNewEpoch()
	require.Equal(t, []wire.Message{newValue("zoom", "2")}, deliverRecords(t, sender, receiver))
}

func TestSendEnforcesLimits(t *testing.T) {
	sender, receiver := newStreams(true)
	for _, invalid := range []wire.Message{
		{Topic: strings.Repeat("t", wire.MaxTopicSize+1)},
		{Topic: backpressureTopic, LatestValue: true},
		{Payload: make([]byte, wire.MaxMessageSize+1)},
		{Payload: make([]byte, wire.MaxLatestValueSize+1), LatestValue: true},
	} {
		require.ErrorIs(t, sender.Send(invalid), wire.ErrInvalidMessage)
	}
	sender.latest.replaceValue(wire.Message{Topic: backpressureTopic})
	for index := range MaxTopicCount {
		topic := strings.Repeat("t", wire.MaxTopicSize-3) + strconv.Itoa(index)
		require.NoError(t, sender.Send(newValue(topic, strings.Repeat("v", wire.MaxLatestValueSize))))
	}
	require.ErrorIs(t, sender.Send(newValue("extra", "")), ErrTooManyTopics)
	require.Len(t, deliverRecords(t, sender, receiver), MaxTopicCount)
}

// FuzzRecordReceived gives two arbitrary records to each end of a stream. They may
// damage the messages near them, but after a new epoch the stream must work again.
func FuzzRecordReceived(f *testing.F) {
	f.Add(encodeRecord(kindLastFragment, 0, encodeMessage(newMessage("text"))), []byte{})
	f.Add(encodeRecord(kindLatestValue, 1, []byte{200}), encodeRecord(kindFragment, receiveWindow, nil))
	f.Add(encodeRecord(kindLastFragment, 1, []byte{0xfe}), encodeRecord(kindFragment|resetFlag, 0, []byte{1}))
	f.Add(encodeRecord(kindFragment, 6, nil), encodeRecord(kindLastFragment, 7, nil))
	f.Add(encodeRecord(kindLatestValue, 1<<60, encodeMessage(receipt{1 << 60, 1 << 60}.encodeValue())),
		encodeRecord(kindLatestValue, 1<<60, encodeMessage(wire.Message{Topic: backpressureTopic, Payload: []byte{1}})))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		sender, receiver := newStreams(true)
		streams := []*Stream{sender, receiver}
		sendNumbers(t, sender, 5)
		for _, stream := range streams {
			for _, record := range [][]byte{first, second} {
				if stream.RecordReceived(record) != nil && len(record) > 0 {
					_ = stream.RecordReceived(appendChecksum(slices.Clone(record)))
				}
			}
			stream.HandleNewEpoch()
		}
		expected := []wire.Message{newValue("pointer", "last"), newMessage("last")}
		var received []wire.Message
		for now := time.Duration(0); now < 5*receiptTimeout; now += time.Second {
			switch now {
			case 3 * receiptTimeout:
				require.NoError(t, errors.Join(sender.Send(newValue("pointer", "first")), sender.Send(newMessage("first"))))
			case 4 * receiptTimeout:
				require.NoError(t, errors.Join(sender.Send(expected[0]), sender.Send(expected[1])))
			}
			for index, stream := range streams {
				for stream.Poll(now); stream.HasRecord(); {
					record := stream.TakeRecord()
					_ = streams[1-index].RecordReceived(record.Bytes)
					stream.RecordAcknowledged(record.ID)
				}
			}
			for _, message := range receiver.TakeMessages() {
				require.NoError(t, message.Validate())
				if received = append(received, message); !message.LatestValue {
					receiver.MarkConsumed()
				}
			}
		}
		require.Subset(t, received, expected)
	})
}
