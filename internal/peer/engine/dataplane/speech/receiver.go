package speech

import (
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/parity"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/ring"
	"github.com/galewright/galewright/internal/wire"
)

// Receiver restores the order of one sender instance's packets. The zero value is usable.
type Receiver struct {
	// symbols has nil for a missing packet. It keeps the maxWindowCount before next, which parity may cover.
	symbols      ring.Ring[[]byte]
	next         uint64
	decoder      parity.Decoder
	isStarted    bool
	skippedCount uint64
	// isSenderNew is true if every packet of the sender, from number 0, is meant for this receiver.
	isSenderNew bool
	// unnumberedAt is the capture time of the newest packet that HandleUnnumbered has released.
	unnumberedAt time.Duration
}

// ExpectNewSender states that the sender has started after this listener, so that the packets before its first record count as skipped.
func (r *Receiver) ExpectNewSender() { r.isSenderNew = true }

// HandleUnnumbered appends the packet of a packet.KindAudio record to released, or skips it if a later one has overtaken it.
func (r *Receiver) HandleUnnumbered(symbol []byte, released []wire.AudioPacket) []wire.AudioPacket {
	audio := ParseSymbol(symbol)
	// A lag above wire.MaxAudioDelay means that unnumberedAt was corrupt.
	if lag := r.unnumberedAt - audio.CapturedAt; len(audio.Payload) == 0 || lag > 0 && lag <= wire.MaxAudioDelay {
		r.skippedCount++
		return released
	}
	r.unnumberedAt = audio.CapturedAt
	return append(released, audio)
}

// HandleRecord appends the packets that record releases to released. An error wraps wire.ErrMalformed.
func (r *Receiver) HandleRecord(record []byte, released []wire.AudioPacket) ([]wire.AudioPacket, error) {
	reader := packet.Reader{Rest: record}
	header := readRecordHeader(&reader)
	if err := reader.GetError("speech"); err != nil {
		return released, err
	}
	if !r.isStarted {
		r.isStarted, r.next = true, header.floor
		r.symbols.DropBefore(header.floor)
		if r.isSenderNew {
			r.skippedCount += header.floor
		}
	}
	if header.floor > r.next+maxNumberStep {
		return released, fmt.Errorf("%w: speech packet %d after %d", wire.ErrMalformed, header.floor, r.next)
	}
	released = r.releasePackets(header.floor, released)
	for number := header.first; number < header.end; number++ {
		if symbol := reader.ReadBytes(); r.storeSymbol(number, symbol) {
			r.decoder.AddSource(number, symbol)
		}
	}
	for index := 0; index < MaxParityCount && len(reader.Rest) > 0 && header.end > r.next; index++ {
		if sum := reader.ReadBytes(); len(sum) > 0 {
			r.decoder.AddParity(header.getWindow(index), sum, r.findSymbol)
		}
	}
	for number, symbol := r.decoder.TakeRestored(); symbol != nil; number, symbol = r.decoder.TakeRestored() {
		r.storeSymbol(number, symbol)
	}
	return r.releasePackets(header.floor, released), reader.GetError("speech")
}

func (r *Receiver) findSymbol(number uint64) []byte {
	if symbol := r.symbols.FindEntry(number); symbol != nil {
		return *symbol
	}
	return nil
}

// storeSymbol reports whether the packet was missing.
func (r *Receiver) storeSymbol(number uint64, symbol []byte) bool {
	if len(symbol) == 0 || number < r.next || r.findSymbol(number) != nil {
		return false
	}
	for r.symbols.GetEnd() <= number {
		r.symbols.PushEntry(nil)
	}
	*r.symbols.FindEntry(number) = symbol
	return true
}

// releasePackets appends the packets that wait for no earlier one. It skips those that are missing before floor.
func (r *Receiver) releasePackets(floor uint64, released []wire.AudioPacket) []wire.AudioPacket {
	for ; r.next < r.symbols.GetEnd(); r.next++ {
		symbol := r.findSymbol(r.next)
		if symbol == nil && r.next >= floor {
			break
		}
		// The application owns the payload, and parity still needs the symbol.
		if audio := ParseSymbol(slices.Clone(symbol)); len(audio.Payload) > 0 {
			released = append(released, audio)
		} else {
			r.skippedCount++
		}
	}
	if r.next < floor {
		r.skippedCount += floor - r.next
		r.next = floor
	}
	r.symbols.DropBefore(r.next - min(r.next, maxWindowCount))
	r.decoder.DiscardBefore(r.next)
	return released
}

// GetNext returns the lowest packet number that is still needed; false before the first record.
func (r *Receiver) GetNext() (uint64, bool) { return r.next, r.isStarted }

// TakeSkippedCount returns how many packets have been given up since the last call.
func (r *Receiver) TakeSkippedCount() (count uint64) {
	count, r.skippedCount = r.skippedCount, 0
	return count
}
