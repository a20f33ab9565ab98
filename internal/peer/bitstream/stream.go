package bitstream

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/galewright/galewright/internal/wire"
)

// Stream follows the frames of one encoder. The zero value is ready to use.
type Stream struct {
	sets parameterSets
	// hasUnsentSets is true after parameter sets that came without a picture.
	hasUnsentSets bool
	// hasBidirectionalFrames is true if one has followed the newest keyframe.
	hasBidirectionalFrames bool
	// isRecognized is true once a keyframe has had a valid header.
	isRecognized bool
	repetitions  repetitionDetector
	payloadHash  uint64
}

// CompleteFrame makes an H.264 access unit, as a camera sends it, decodable from each keyframe on: it sets Keyframe
// from the unit types, and inserts the parameter sets that came earlier. It returns false if frame has no picture.
func (s *Stream) CompleteFrame(frame wire.Frame) (completed wire.Frame, hasPicture bool) {
	if frame.Codec != wire.CodecH264 || !isAnnexB(frame.Payload) {
		return frame, true
	}
	units := SplitUnits(frame.Payload)
	s.sets.addUnits(units)
	if !slices.ContainsFunc(units, isSlice) {
		s.hasUnsentSets = s.hasUnsentSets || slices.ContainsFunc(units, isParameterSet)
		return frame, false
	}
	frame.Keyframe = findUnit(frame.Payload, h264.NALUTypeIDR) != nil
	if frame.Keyframe || s.hasUnsentSets {
		frame.Payload, s.hasUnsentSets = insertUnits(frame.Payload, units, s.sets.listUnits()), false
	}
	return frame, true
}

// ValidateForwardedFrame is ValidateFrame, but after a B-frame it also refuses the next
// keyframe. A camera with B-frames thus gives one lasting error, instead of a picture at each keyframe.
func (s *Stream) ValidateForwardedFrame(frame wire.Frame) error {
	err, hadBidirectionalFrames := ValidateFrame(frame), s.hasBidirectionalFrames
	s.hasBidirectionalFrames = errors.Is(err, ErrBidirectionalFrame) || hadBidirectionalFrames && !frame.Keyframe
	if err == nil && hadBidirectionalFrames {
		return ErrBidirectionalFrame
	}
	return err
}

// insertUnits returns accessUnit, which consists of units, with sets in place of its own parameter sets unless it has them all.
func insertUnits(accessUnit []byte, units, sets [][]byte) []byte {
	isMissing := func(set []byte) bool {
		return !slices.ContainsFunc(units, func(unit []byte) bool { return bytes.Equal(unit, set) })
	}
	if !slices.ContainsFunc(sets, isMissing) {
		return accessUnit
	}
	units, index := slices.DeleteFunc(units, isParameterSet), 0
	if GetUnitType(units[0]) == h264.NALUTypeAccessUnitDelimiter {
		index++
	}
	return bytes.Join(slices.Concat([][]byte{nil}, units[:index], sets, units[index:]), []byte("\x00"+annexBStartCode))
}

// DetectRepetition takes the encoder's next frame, and reports whether that encodes an earlier picture again.
func (s *Stream) DetectRepetition(frame wire.Frame) (isRepeated bool) {
	summarize := s.summarizeH264
	if frame.Codec == wire.CodecVP8 {
		summarize = summarizeVP8
	}
	summary, isKnown := summarize(frame.Payload)
	previousHash := s.payloadHash
	s.payloadHash = maphash.Bytes(dataSeed, frame.Payload)
	isCopy := s.payloadHash == previousHash && !isFiller(frame.Payload)
	if s.isRecognized = isKnown && (s.isRecognized || summary.isIntra); !s.isRecognized {
		s.repetitions = repetitionDetector{}
		return isCopy
	}
	// The empty frames of a working camera can be equal too, since VP8 numbers no frames.
	return s.repetitions.addFrame(frame.FrameHeader, summary) || isCopy && !summary.isEmpty
}

// isFiller reports whether all bytes of payload after the first are equal.
// No codec produces that, so it identifies no picture.
func isFiller(payload []byte) bool {
	return len(payload) < 2 || bytes.Equal(payload[2:], payload[1:len(payload)-1])
}

// summarizeH264 merges the slices of an access unit. The quantizer is the coarsest of theirs.
func (s *Stream) summarizeH264(accessUnit []byte) (merged frameSummary, isKnown bool) {
	units := SplitUnits(accessUnit)
	s.sets.addUnits(units)
	merged = frameSummary{isIntra: true, isEmpty: true}
	for _, unit := range slices.DeleteFunc(units, func(unit []byte) bool { return !isSlice(unit) }) {
		var slice frameSummary
		if slice, isKnown = s.sets.summarizeSlice(unit); !isKnown {
			break
		}
		merged.isIntra, merged.isEmpty = merged.isIntra && slice.isIntra, merged.isEmpty && slice.isEmpty
		if merged.quantizer = max(merged.quantizer, slice.quantizer); !slice.isEmpty {
			merged.data = append(merged.data, slice.data...)
		}
	}
	return merged, isKnown
}
