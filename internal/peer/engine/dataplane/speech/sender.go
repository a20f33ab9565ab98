package speech

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/ring"
	"github.com/galewright/galewright/internal/wire"
)

type packetState uint8

const (
	queued packetState = iota
	inFlight
	delivered
)

type heldPacket struct {
	symbol  []byte
	addedAt time.Duration
	state   packetState
	speaker uint8
}

// Sender holds the packets that the other peer may still need. The zero value is usable.
type Sender struct {
	packets ring.Ring[heldPacket]
	// No packet before nextIndex is queued, and none from sentEnd on has been sent.
	nextIndex, sentEnd uint64
	parityCredit       float64
	// receiverNext is the newest Status.Next, or the first number that is meant for the listener.
	receiverNext uint64
	// maxDelay is the listener's bound, or 0 until it is known.
	maxDelay time.Duration
}

// AddPacket queues a copy of audio.
func (s *Sender) AddPacket(now time.Duration, audio wire.AudioPacket) {
	if s.packets.GetLength() == maxBacklogCount {
		s.packets.DropOldest()
	}
	symbol := AppendSymbol(make([]byte, 0, binary.MaxVarintLen64+len(audio.Payload)), audio)
	s.packets.PushEntry(heldPacket{symbol: symbol, addedAt: now, speaker: audio.Speaker})
}

// DiscardAll forgets every packet, so that none is sent, resent or covered by parity.
func (s *Sender) DiscardAll() { s.packets.DropBefore(s.packets.GetEnd()) }

// DiscardSpeaker is DiscardAll if a packet of speaker may be sent again, but queues the waiting packets of the other
// speakers under new numbers. Removing single packets would break the parity that the listener already has.
func (s *Sender) DiscardSpeaker(speaker uint8) {
	var kept []heldPacket
	isHeld := false
	for number := s.packets.GetStart(); number < s.packets.GetEnd(); number++ {
		if held := s.packets.FindEntry(number); held.speaker == speaker {
			isHeld = isHeld || held.state != delivered
		} else if held.state == queued {
			kept = append(kept, *held)
		}
	}
	if !isHeld {
		return
	}
	s.DiscardAll()
	for _, held := range kept {
		s.packets.PushEntry(held)
	}
}

// Restart returns an empty Sender for a new listener. It continues the numbers, which records in flight still name.
func (s *Sender) Restart() (restarted Sender) {
	restarted.packets.DropBefore(s.packets.GetEnd())
	restarted.receiverNext = s.packets.GetEnd()
	return restarted
}

// DiscardExpired forgets the oldest packets, as far as they have arrived or exceed the listener's bound.
func (s *Sender) DiscardExpired(now time.Duration) {
	maxDelay := cmp.Or(s.maxDelay, wire.DefaultAudioDelay)
	for oldest := s.packets.FindOldest(); oldest != nil; oldest = s.packets.FindOldest() {
		if oldest.state != delivered && now-oldest.addedAt <= maxDelay {
			return
		}
		s.packets.DropOldest()
	}
}

// HasRecord reports whether a packet is queued.
func (s *Sender) HasRecord() bool {
	s.nextIndex = max(s.nextIndex, s.packets.GetStart())
	for s.nextIndex < s.packets.GetEnd() && s.packets.FindEntry(s.nextIndex).state != queued {
		s.nextIndex++
	}
	return s.nextIndex < s.packets.GetEnd()
}

// GetQueuedAge returns for how long the oldest queued packet has been held. HasRecord precedes it.
func (s *Sender) GetQueuedAge(now time.Duration) time.Duration {
	return now - s.packets.FindEntry(s.nextIndex).addedAt
}

// TakeSymbol removes the oldest queued packet, and those before it, for a peer that cannot repair. HasRecord precedes it.
func (s *Sender) TakeSymbol() []byte {
	symbol := s.packets.FindEntry(s.nextIndex).symbol
	s.packets.DropBefore(s.nextIndex + 1)
	return symbol
}

// AppendRecord appends the oldest queued packets that fit in maxSize bytes, and at least one. Each new packet
// earns parityRatio parity symbols, unless it belongs to a backlog. HasRecord precedes it.
func (s *Sender) AppendRecord(buffer []byte, maxSize int, parityRatio float64) (extended []byte, id uint64) {
	header := recordHeader{floor: s.packets.GetStart(), first: s.nextIndex, end: s.nextIndex}
	limit, freeSize := len(buffer)+maxSize, maxSize-maxRecordHeaderSize
	for ; header.end < min(s.packets.GetEnd(), header.first+maxSourceCount); header.end++ {
		next := s.packets.FindEntry(header.end)
		if freeSize -= maxLengthSize + len(next.symbol); next.state != queued || freeSize < 0 && header.end > header.first {
			break
		}
		next.state = inFlight
	}
	if header.end > s.sentEnd && header.end == s.packets.GetEnd() {
		newCount := header.end - max(header.first, s.sentEnd)
		s.parityCredit = min(s.parityCredit+parityRatio*float64(newCount), MaxParityCount)
		header.windowCount = min(header.end-header.floor, maxWindowCount)
	}
	s.sentEnd = max(s.sentEnd, header.end)

	buffer = header.appendTo(buffer)
	for number := header.first; number < header.end; number++ {
		buffer = appendWithLength(buffer, s.getSymbol(number))
	}
	for index := 0; header.windowCount > 0 && s.parityCredit >= 1; index++ {
		sum := header.getWindow(index).Encode(s.getSymbol)
		if s.parityCredit--; len(buffer)+maxLengthSize+len(sum) > limit {
			break
		}
		buffer = appendWithLength(buffer, sum)
	}
	return buffer, header.first<<8 | (header.end - header.first)
}

// GetUnannouncedFloor returns the end of the discarded packets if the listener may wait for one of them, and
// no held packet will tell it so. Otherwise it returns 0.
func (s *Sender) GetUnannouncedFloor() uint64 {
	if s.packets.GetLength() > 0 || s.receiverNext >= s.packets.GetEnd() {
		return 0
	}
	return s.packets.GetEnd()
}

func (s *Sender) getSymbol(number uint64) []byte { return s.packets.FindEntry(number).symbol }

// ResolveRecord handles the delivery or the loss of the record with an ID from AppendRecord.
func (s *Sender) ResolveRecord(id uint64, isDelivered bool) {
	first, count := id>>8, id&maxSourceCount
	for number := first; number < first+count; number++ {
		switch held := s.packets.FindEntry(number); {
		case held == nil:
		case isDelivered:
			held.state = delivered
		case held.state == inFlight:
			held.state, s.nextIndex = queued, min(s.nextIndex, number)
		}
	}
}

// HandleStatus forgets the packets that the receiver no longer needs. If corrupt input has
// moved the receiver beyond all numbers in use, the stream continues from there.
func (s *Sender) HandleStatus(status Status) {
	if status.Next <= s.packets.GetEnd()+maxNumberStep {
		s.packets.DropBefore(status.Next)
		s.receiverNext, s.maxDelay = status.Next, max(status.MaxDelay, wire.MinAudioDelay)
	}
}
