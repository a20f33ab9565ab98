package message

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// fragment is a part of one encoded reliable message.
type fragment struct {
	body  []byte
	kind  recordKind
	state recordState
}

// reliableSender keeps each reliable message until it and all earlier ones are acknowledged and consumed.
type reliableSender struct {
	// fragments starts at the beginning of a message.
	fragments []fragment
	// firstIndex and firstSequence belong to fragments[0]. Indexes form record IDs and are never
	// reused. Sequence numbers start at 0 for each receiving instance.
	firstIndex, firstSequence uint64
	// dueOffset is the offset in fragments of the first due fragment, or len(fragments).
	dueOffset                   int
	bufferedCount, bufferedSize int

	receiptSupport receiptSupport
	// receipt holds the highest counts so far.
	receipt receipt
	// isAwaitingReceipt is true while the first fragment without a receipt is acknowledged, since awaitedSince.
	isAwaitingReceipt bool
	awaitedSince      time.Duration
}

func (s *reliableSender) addMessage(message wire.Message) error {
	encoded := encodeMessage(message)
	if s.bufferedCount == MaxBufferedCount || s.bufferedSize+len(encoded) > MaxBufferedSize {
		return fmt.Errorf("%w: %d messages with %d bytes are not consumed yet, limits %d and %d",
			ErrBufferFull, s.bufferedCount, s.bufferedSize, MaxBufferedCount, MaxBufferedSize)
	}
	s.bufferedCount++
	s.bufferedSize += len(encoded)
	for body := range slices.Chunk(encoded, maxBodySize) {
		s.fragments = append(s.fragments, fragment{body: body})
	}
	s.fragments[len(s.fragments)-1].kind = kindLastFragment
	return nil
}

func (s *reliableSender) hasRecord() bool { return s.dueOffset < len(s.fragments) }

func (s *reliableSender) takeRecord() Record {
	offset := uint64(s.dueOffset)
	taken := &s.fragments[offset]
	taken.state = stateInFlight
	s.advanceDueOffset()
	return Record{
		ID:    getFragmentID(s.firstIndex + offset),
		Bytes: encodeRecord(taken.kind, s.firstSequence+offset, taken.body),
	}
}

func (s *reliableSender) advanceDueOffset() {
	for s.hasRecord() && s.fragments[s.dueOffset].state != stateDue {
		s.dueOffset++
	}
}

func (s *reliableSender) findOffset(index uint64) (offset int, found bool) {
	return int(index - s.firstIndex), index-s.firstIndex < uint64(len(s.fragments))
}

func (s *reliableSender) markFragmentLost(index uint64) {
	if offset, found := s.findOffset(index); found && s.fragments[offset].state == stateInFlight {
		s.fragments[offset].state = stateDue
		s.dueOffset = min(s.dueOffset, offset)
	}
}

func (s *reliableSender) acknowledgeFragment(index uint64) {
	if offset, found := s.findOffset(index); found {
		s.fragments[offset].state = stateAcknowledged
		s.advanceDueOffset()
		s.releaseMessages()
	}
}

// handleReceipt ignores the part of a receipt that exceeds what has been queued.
func (s *reliableSender) handleReceipt(received receipt) {
	queuedCount := s.firstSequence + uint64(len(s.fragments))
	if count := min(received.receivedCount, queuedCount); count > s.receipt.receivedCount {
		s.receipt.receivedCount, s.isAwaitingReceipt = count, false
	}
	s.receipt.consumedCount = max(s.receipt.consumedCount, min(received.consumedCount, s.receipt.receivedCount))
	s.releaseMessages()
}

// resendOverdue makes the acknowledged fragments without a receipt due once the first has lacked it for receiptTimeout.
func (s *reliableSender) resendOverdue(now time.Duration) {
	switch first := s.findUnreceivedOffset(); {
	case first == len(s.fragments) || s.fragments[first].state != stateAcknowledged:
		s.isAwaitingReceipt = false
	case !s.isAwaitingReceipt:
		s.isAwaitingReceipt, s.awaitedSince = true, now
	case now-s.awaitedSince >= receiptTimeout:
		s.fragments[first].kind |= resetFlag
		s.resendUnreceived()
	}
}

// findUnreceivedOffset returns the offset of the first fragment that no receipt covers, or len(fragments).
func (s *reliableSender) findUnreceivedOffset() int {
	return int(max(s.receipt.receivedCount, s.firstSequence) - s.firstSequence)
}

func (s *reliableSender) resendUnreceived() {
	for offset := s.findUnreceivedOffset(); offset < len(s.fragments); offset++ {
		if s.fragments[offset].state == stateAcknowledged {
			s.fragments[offset].state, s.dueOffset = stateDue, min(s.dueOffset, offset)
		}
	}
	s.isAwaitingReceipt = false
}

func (s *reliableSender) releaseMessages() {
	for s.releaseFirstMessage() {
		s.bufferedCount--
	}
}

// releaseFirstMessage removes the oldest message if all its fragments are acknowledged and, with receipts, consumed.
func (s *reliableSender) releaseFirstMessage() bool {
	count := 1 + slices.IndexFunc(s.fragments, func(candidate fragment) bool {
		return candidate.state != stateAcknowledged || candidate.kind.isLastFragment()
	})
	if count == 0 || s.fragments[count-1].state != stateAcknowledged ||
		s.receiptSupport != supportAbsent && s.firstSequence+uint64(count) > s.receipt.consumedCount {
		return false
	}
	for _, released := range s.fragments[:count] {
		s.bufferedSize -= len(released.body)
	}
	clear(s.fragments[:count])
	s.fragments = s.fragments[count:]
	s.firstIndex += uint64(count)
	s.firstSequence += uint64(count)
	s.dueOffset -= count
	return true
}

// restartSequence first drops the messages that are consumed, but whose acknowledgements were lost.
func (s *reliableSender) restartSequence() {
	for offset := range s.fragments {
		if s.firstSequence+uint64(offset) < s.receipt.consumedCount {
			s.fragments[offset].state = stateAcknowledged
		}
	}
	s.releaseMessages()
	for offset := range s.fragments {
		s.fragments[offset].state = stateDue
		s.fragments[offset].kind &^= resetFlag
	}
	s.receiptSupport, s.receipt, s.isAwaitingReceipt = supportUnknown, receipt{}, false
	s.firstIndex += uint64(len(s.fragments))
	s.firstSequence = 0
	s.dueOffset = 0
}
