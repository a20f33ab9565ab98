package speech_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/speech"
	"github.com/galewright/galewright/internal/wire"
)

const (
	packetDuration = 20 * time.Millisecond
	maxRecordSize  = 1100
)

type record struct {
	body []byte
	id   uint64
}

type stream struct {
	*testing.T
	sender     speech.Sender
	receiver   speech.Receiver
	addedCount int
	played     []wire.AudioPacket
}

func buildPacket(index int) wire.AudioPacket {
	return wire.AudioPacket{
		CapturedAt: time.Duration(index) * packetDuration, Payload: bytes.Repeat([]byte{byte(index)}, 1+index*37%90),
	}
}

func (s *stream) getTime() time.Duration { return time.Duration(s.addedCount) * packetDuration }

func (s *stream) addPacket() {
	s.sender.AddPacket(s.getTime(), buildPacket(s.addedCount))
	s.addedCount++
}

func (s *stream) takeRecords(parityRatio float64) (records []record) {
	for s.sender.DiscardExpired(s.getTime()); s.sender.HasRecord(); {
		body, id := s.sender.AppendRecord(nil, maxRecordSize, parityRatio)
		require.LessOrEqual(s, len(body), maxRecordSize)
		records = append(records, record{body, id})
	}
	return records
}

func (s *stream) deliverRecords(records ...record) {
	for _, delivered := range records {
		var err error
		s.played, err = s.receiver.HandleRecord(delivered.body, s.played)
		require.NoError(s, err)
	}
}

func (s *stream) deliverStatus(maxDelay time.Duration) {
	next, _ := s.receiver.GetNext()
	status, err := speech.ParseStatus(speech.Status{Next: next, MaxDelay: maxDelay}.AppendTo(nil))
	require.NoError(s, err)
	s.sender.HandleStatus(status)
}

// requirePlayed requires exactly the packets from first on.
func (s *stream) requirePlayed(first int) {
	require.Len(s, s.played, s.addedCount-first)
	for index, audio := range s.played {
		require.Equal(s, buildPacket(first+index), audio)
	}
}

func TestEveryPacketIsPlayedOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		s, random := &stream{T: t}, rand.New(rand.NewPCG(seed, 0))
		lossRatio, parityRatio := random.Float64()/2, 2*random.Float64()
		var inFlight []record
		for s.addedCount < 300 || len(inFlight) > 0 || s.sender.HasRecord() {
			if s.addedCount < 300 {
				s.addPacket()
			}
			if random.IntN(3) > 0 {
				inFlight = append(inFlight, s.takeRecords(parityRatio)...)
			}
			for len(inFlight) > 0 && random.IntN(2) == 0 {
				index := random.IntN(min(len(inFlight), 5))
				resolved, isDelivered := inFlight[index], random.Float64() > lossRatio
				inFlight = append(inFlight[:index], inFlight[index+1:]...)
				if isDelivered {
					s.deliverRecords(resolved, resolved)
				}
				// A route also declares packets lost that have arrived.
				s.sender.ResolveRecord(resolved.id, isDelivered && random.IntN(5) > 0)
			}
			if random.IntN(4) == 0 {
				s.deliverStatus(wire.MaxAudioDelay)
			}
		}
		s.requirePlayed(0)
		require.Zero(t, s.receiver.TakeSkippedCount())
	}
}

func TestParityRestoresABurstWithoutFeedback(t *testing.T) {
	s := &stream{T: t}
	for index := range 14 {
		s.addPacket()
		if records := s.takeRecords(2); index < 4 || index >= 10 {
			s.deliverRecords(records...)
		}
	}
	s.requirePlayed(0)
}

func TestBacklogKeepsTheNewestSpeechWithinTheListenersBound(t *testing.T) {
	s := &stream{T: t}
	s.addPacket()
	s.deliverRecords(s.takeRecords(0)...)
	s.deliverStatus(time.Second)
	s.played = nil
	for range 150 {
		s.addPacket()
	}
	s.deliverRecords(s.takeRecords(0)...)
	s.requirePlayed(101)
	require.EqualValues(t, 100, s.receiver.TakeSkippedCount())
}

func TestDiscardedPacketsAreNeitherResentNorRestored(t *testing.T) {
	s := &stream{T: t}
	s.addPacket()
	lost := s.takeRecords(0)
	s.addPacket()
	s.sender.DiscardAll()
	s.sender.ResolveRecord(lost[0].id, false)
	for range 10 {
		s.addPacket()
		s.deliverRecords(s.takeRecords(speech.MaxParityCount)...)
	}
	s.requirePlayed(2)
}

func TestStreamContinuesAfterACorruptNumber(t *testing.T) {
	s := &stream{T: t}
	s.addPacket()
	s.deliverRecords(s.takeRecords(0)...)
	s.deliverRecords(record{body: packet.AppendNumbers(nil, 1<<30, 0, 0, 0)})
	s.deliverStatus(time.Second)
	s.addPacket()
	s.deliverRecords(s.takeRecords(0)...)
	s.requirePlayed(0)
}

// FuzzHandleRecord requires that any record leaves a stream that one status repairs.
func FuzzHandleRecord(f *testing.F) {
	f.Add(packet.AppendNumbers(nil, 1, 4000, 1, 0, 2, 5, 5))
	f.Add(packet.AppendNumbers(nil, 1<<41, 0, 0, 0))
	f.Add(packet.AppendNumbers(nil, 0, 3, 0, 3, 4, 0, 1, 7, 7))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := &stream{T: t}
		s.addPacket()
		s.deliverRecords(s.takeRecords(0)...)
		_, _ = s.receiver.HandleRecord(body, nil)
		s.deliverStatus(time.Second)
		for range 300 {
			s.addPacket()
			s.deliverRecords(s.takeRecords(0)...)
			s.deliverStatus(time.Second)
		}
		require.Equal(t, buildPacket(s.addedCount-1), s.played[len(s.played)-1])
	})
}

func TestOvertakenUnnumberedPacketIsSkippedAndCounted(t *testing.T) {
	s := &stream{T: t}
	for _, index := range []int{0, 2, 1, 3} {
		s.played = s.receiver.HandleUnnumbered(speech.AppendSymbol(nil, buildPacket(index)), s.played)
	}
	require.Equal(t, []wire.AudioPacket{buildPacket(0), buildPacket(2), buildPacket(3)}, s.played)
	require.EqualValues(t, 1, s.receiver.TakeSkippedCount())
}
