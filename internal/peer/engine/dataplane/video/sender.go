package video

import (
	"cmp"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/parity"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/ring"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxParityCredit is the number of parity records that may wait behind queued fragments.
	maxParityCredit = 3
)

// Protection is the number of parity records that one fragment earns. Urgent
// applies to keyframes and to resent fragments, for which the picture already waits.
type Protection struct{ Delta, Urgent float64 }

type fragmentState uint8

const (
	fragmentQueued fragmentState = iota
	fragmentInFlight
	fragmentDelivered
)

type fragment struct {
	// The fragment's symbol is prefix, followed by sharedData, which is part of an immutable payload.
	prefix, sharedData []byte
	createdAt          time.Duration
	elidedSize         int32
	state              fragmentState
	keyframe, isLast   bool
}

func (f *fragment) getSize() int { return len(f.prefix) + len(f.sharedData) + int(f.elidedSize) }

func (f *fragment) appendSymbol(buffer []byte) []byte {
	return append(append(buffer, f.prefix...), f.sharedData...)
}

// Sender holds the fragments that the receiver may still need. The zero value is usable.
type Sender struct {
	// The oldest fragment is not delivered. None before nextIndex is queued, and none from sentEnd on was ever sent.
	fragments          ring.Ring[fragment]
	nextIndex, sentEnd uint64
	queuedSize         int
	// parityEnd follows the fragment that was sent last, and ends the window of the next parity.
	parityEnd    uint64
	parityCredit float64
	// isAtResentEnd is true if that fragment was resent, and is the last of its frame.
	isAtResentEnd bool
	paritySeed    uint64
	// scratch holds the header of a frame, or one symbol.
	scratch []byte
	// departedAt and undeliveredSince are the results of GetProgress.
	departedAt, undeliveredSince time.Duration
}

// AddFrame queues frame in fragments of equal size, whose records have at most maxRecordSize bytes.
func (s *Sender) AddFrame(now time.Duration, frame wire.Frame, maxRecordSize int) {
	s.undeliveredSince = cmp.Or(s.undeliveredSince, now)
	s.scratch = appendFrameHeader(s.scratch[:0], frame)
	header, payload, elidedSize := s.scratch, frame.Payload, frame.ElidedSize
	count := (len(header)+len(payload)+elidedSize-1)/(maxRecordSize-maxRecordOverhead) + 1
	bufferSize := len(header) + 4*count
	if !frame.IsPayloadImmutable {
		bufferSize += len(payload)
	}
	buffer := make([]byte, 0, bufferSize)
	for position := range count {
		dataPart, elidedPart := (len(header)+len(payload))/(count-position), elidedSize/(count-position)
		headerPart := min(dataPart, len(header))
		buffer = symbolHeader{uint64(position), uint64(count), frame.Keyframe}.appendTo(buffer[len(buffer):])
		buffer = append(buffer, header[:headerPart]...)
		sharedData := payload[:dataPart-headerPart]
		header, payload, elidedSize = header[headerPart:], payload[len(sharedData):], elidedSize-elidedPart
		if !frame.IsPayloadImmutable {
			buffer, sharedData = append(buffer, sharedData...), nil
		}
		added := fragment{buffer, sharedData, now, int32(elidedPart), fragmentQueued, frame.Keyframe, position == count-1}
		s.fragments.PushEntry(added)
		s.queuedSize += added.getSize()
	}
}

// HasRecord reports whether a fragment or parity is due.
func (s *Sender) HasRecord() bool { return s.queuedSize > 0 || s.HasParity() }

// HasParity reports whether the next record is parity, which follows the queued fragments so that it covers them.
func (s *Sender) HasParity() bool {
	isDue := s.parityCredit >= 1 && (s.queuedSize == 0 || s.isAtResentEnd) || s.parityCredit >= maxParityCredit
	return isDue && s.parityEnd > s.fragments.GetStart()
}

// HasResentFrame reports whether the newest record ended a resent frame, with its parity.
func (s *Sender) HasResentFrame() bool { return s.isAtResentEnd && !s.HasParity() }

// findOldestQueued returns the index of the oldest queued fragment, which must exist.
func (s *Sender) findOldestQueued() uint64 {
	index := max(s.nextIndex, s.fragments.GetStart())
	for s.fragments.FindEntry(index).state != fragmentQueued {
		index++
	}
	return index
}

// AppendFragment appends the record of the oldest queued fragment to buffer.
// The caller passes index to MarkDelivered or MarkLost.
func (s *Sender) AppendFragment(buffer []byte, protection Protection) (extended []byte, elidedSize int, index uint64) {
	index = s.findOldestQueued()
	next := s.fragments.FindEntry(index)
	s.setState(next, fragmentInFlight)
	s.nextIndex, s.parityEnd, s.isAtResentEnd = index+1, index+1, next.isLast && index < s.sentEnd
	if next.keyframe || index < s.sentEnd {
		s.parityCredit += protection.Urgent
	} else {
		s.parityCredit += protection.Delta
	}
	if s.sentEnd = max(s.sentEnd, index+1); next.isLast {
		s.departedAt = max(s.departedAt, next.createdAt)
	}
	return next.appendSymbol(packet.AppendNumbers(buffer, index)), int(next.elidedSize), index
}

// AppendParity appends a parity record for the newest undelivered fragments to buffer.
func (s *Sender) AppendParity(buffer []byte) (extended []byte, elidedSize int) {
	s.parityCredit--
	s.paritySeed = (s.paritySeed + 1) % seedCount
	count, nominalSize := min(s.parityEnd-s.fragments.GetStart(), parity.MaxWindowCount), 0
	window := parity.Window{Start: s.parityEnd - count, End: s.parityEnd, Seed: s.paritySeed}
	sum := window.Encode(func(index uint64) []byte {
		source := s.fragments.FindEntry(index)
		nominalSize = max(nominalSize, source.getSize()+parity.LengthSize)
		s.scratch = source.appendSymbol(s.scratch[:0])
		return s.scratch
	})
	return append(packet.AppendNumbers(buffer, window.Start, count, window.Seed), sum...), nominalSize - len(sum)
}

// MarkDelivered records that the receiver holds a fragment. It may follow MarkLost.
func (s *Sender) MarkDelivered(index uint64) {
	if delivered := s.fragments.FindEntry(index); delivered != nil {
		s.setState(delivered, fragmentDelivered)
		s.ConfirmBefore(0)
	}
}

// MarkLost queues a fragment again, unless it has been delivered or discarded.
func (s *Sender) MarkLost(index uint64) {
	if lost := s.fragments.FindEntry(index); lost != nil && lost.state == fragmentInFlight {
		s.setState(lost, fragmentQueued)
		s.nextIndex = min(s.nextIndex, index)
	}
}

// ConfirmBefore is DiscardBefore for fragments that the receiver holds or no longer needs.
func (s *Sender) ConfirmBefore(index uint64) {
	start := s.GetStart()
	if s.DiscardBefore(index); s.GetStart() == start {
		return
	}
	if s.undeliveredSince = 0; s.GetStart() < s.GetEnd() {
		s.undeliveredSince = s.fragments.FindOldest().createdAt
	}
}

// GetProgress returns two times of AddFrame: that of the newest frame which has left in full, and that of the
// oldest frame, discarded or not, behind the newest confirmed fragment. Each is 0 if there is no such frame.
func (s *Sender) GetProgress() (departedAt, undeliveredSince time.Duration) {
	return s.departedAt, s.undeliveredSince
}

// DiscardBefore forgets the fragments below index, and the delivered ones that follow them.
func (s *Sender) DiscardBefore(index uint64) {
	for oldest := s.fragments.FindOldest(); oldest != nil; oldest = s.fragments.FindOldest() {
		if s.fragments.GetStart() >= index && oldest.state != fragmentDelivered {
			return
		}
		s.setState(oldest, fragmentDelivered)
		s.fragments.DropOldest()
	}
	s.parityCredit = 0
}

// GetEnd returns the index of the first fragment of the next frame.
func (s *Sender) GetEnd() uint64 { return s.fragments.GetEnd() }

// GetStart returns the index of the oldest fragment that is neither delivered nor discarded, or GetEnd.
func (s *Sender) GetStart() uint64 { return s.fragments.GetStart() }

// GetBacklog returns the size of the queued fragments, and the age of the oldest of them.
func (s *Sender) GetBacklog(now time.Duration) (size int, age time.Duration) {
	if s.queuedSize > 0 {
		age = now - s.fragments.FindEntry(s.findOldestQueued()).createdAt
	}
	return s.queuedSize, age
}

func (s *Sender) setState(target *fragment, state fragmentState) {
	if target.state == fragmentQueued {
		s.queuedSize -= target.getSize()
	}
	if target.state = state; state == fragmentQueued {
		s.queuedSize += target.getSize()
	}
}
