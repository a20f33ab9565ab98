package video

import (
	"errors"
	"fmt"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/packet"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/parity"
	"github.com/galewright/galewright/internal/peer/engine/dataplane/ring"
	"github.com/galewright/galewright/internal/wire"
)

// Receiver reassembles frames, and releases each after its references. The zero value is usable.
type Receiver struct {
	// symbols has nil for a missing fragment. It keeps those before nextIndex that parity or their frame needs.
	symbols ring.Ring[[]byte]
	// nextIndex is the lowest missing fragment that is still needed, and frameStart the first of its frame.
	nextIndex, frameStart uint64
	// chainIntact is true if the frame at frameStart may be a delta frame.
	chainIntact bool
	// isKeyframeRequested lasts until a keyframe is released.
	isKeyframeRequested bool
	decoder             parity.Decoder
	frames              []wire.Frame
}

// HandleFragment takes a fragment record, which it retains.
func (r *Receiver) HandleFragment(record []byte) error {
	reader := packet.Reader{Rest: record}
	index := reader.ReadNumber()
	return errors.Join(r.addSymbol(index, reader.Rest), r.addRestored())
}

// HandleParity takes a parity record.
func (r *Receiver) HandleParity(record []byte) error {
	reader := packet.Reader{Rest: record}
	start := reader.ReadNumber()
	window := parity.Window{Start: start, End: start + reader.ReadBounded(parity.MaxWindowCount)}
	window.Seed = reader.ReadNumber()
	if err := reader.GetError("parity"); err != nil || window.End <= r.nextIndex {
		return err
	}
	r.decoder.AddParity(window, reader.Rest, r.findSymbol)
	return r.addRestored()
}

// TakeFrames returns the frames released since the last call. The slice is valid until the next record.
func (r *Receiver) TakeFrames() []wire.Frame {
	frames := r.frames
	r.frames = r.frames[:0]
	return frames
}

// RequireKeyframe withholds all frames until the next keyframe.
func (r *Receiver) RequireKeyframe() { r.chainIntact = false }

// RequestKeyframe asks for a keyframe, and withholds nothing.
func (r *Receiver) RequestKeyframe() { r.isKeyframeRequested = true }

// GetStatus returns the lowest fragment that is still needed, and whether the sender must plan a keyframe.
func (r *Receiver) GetStatus() (nextIndex uint64, needsKeyframe bool) {
	return r.nextIndex, (!r.chainIntact || r.isKeyframeRequested) && r.symbols.GetEnd() > 0
}

func (r *Receiver) findSymbol(index uint64) []byte {
	if symbol := r.symbols.FindEntry(index); symbol != nil {
		return *symbol
	}
	return nil
}

func (r *Receiver) addRestored() error {
	for index, symbol := r.decoder.TakeRestored(); symbol != nil; index, symbol = r.decoder.TakeRestored() {
		if err := r.addSymbol(index, symbol); err != nil {
			return err
		}
	}
	r.decoder.DiscardBefore(r.nextIndex)
	return nil
}

func (r *Receiver) addSymbol(index uint64, symbol []byte) error {
	header, _, err := parseSymbol(symbol)
	if err == nil && header.position > index {
		err = fmt.Errorf("%w: video fragment %d at position %d", wire.ErrMalformed, index, header.position)
	}
	if err != nil {
		return err
	}
	start := index - header.position
	if index > r.frameStart+maxIndexDistance || index+maxIndexDistance < r.nextIndex {
		// Either this index or the one that has set the position is wrong, or the sender has discarded many frames.
		*r = Receiver{frames: r.frames}
		r.skipTo(start)
	}
	if index < r.nextIndex {
		return nil
	}
	for r.symbols.GetEnd() <= index {
		r.symbols.PushEntry(nil)
	}
	// The newer symbol wins, in case the older one had a wrong index.
	*r.symbols.FindEntry(index) = symbol
	r.decoder.AddSource(index, symbol)
	if header.keyframe && start > r.nextIndex && r.hasSymbols(start, start+header.count) {
		r.skipTo(start)
	}
	return r.releaseFrames()
}

// hasSymbols reports whether all fragments from start to end, exclusive, have arrived.
func (r *Receiver) hasSymbols(start, end uint64) bool {
	for end > start && r.findSymbol(end-1) != nil {
		end--
	}
	return end == start
}

// skipTo gives up the frames before the one that starts at index.
func (r *Receiver) skipTo(index uint64) {
	r.nextIndex, r.frameStart, r.chainIntact = index, index, false
	r.symbols.DropBefore(index)
}

func (r *Receiver) releaseFrames() (err error) {
	for symbol := r.findSymbol(r.nextIndex); symbol != nil; symbol = r.findSymbol(r.nextIndex) {
		r.nextIndex++
		header, _, _ := parseSymbol(symbol)
		if header.position != r.nextIndex-1-r.frameStart {
			// The frame is incomplete. One that starts with this fragment may still be a keyframe.
			r.frameStart, r.chainIntact = r.nextIndex-1, false
			if header.position > 0 {
				r.frameStart = r.nextIndex
				continue
			}
		}
		if header.position < header.count-1 {
			continue
		}
		if r.chainIntact = r.chainIntact || header.keyframe; r.chainIntact {
			err = errors.Join(err, r.releaseFrame(header.keyframe, int(header.count)*len(symbol)))
		}
		r.frameStart = r.nextIndex
		r.symbols.DropBefore(r.nextIndex - min(r.nextIndex, parity.MaxWindowCount))
	}
	return err
}

func (r *Receiver) releaseFrame(keyframe bool, expectedSize int) error {
	encoded := make([]byte, 0, expectedSize)
	for index := r.frameStart; index < r.nextIndex; index++ {
		_, data, _ := parseSymbol(r.findSymbol(index))
		encoded = append(encoded, data...)
	}
	frame, err := parseFrame(encoded)
	if r.chainIntact = err == nil; r.chainIntact {
		frame.Keyframe, r.isKeyframeRequested = keyframe, r.isKeyframeRequested && !keyframe
		r.frames = append(r.frames, frame)
	}
	return err
}
