package bitstream

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxSliceHeaderSize covers idr_pic_id, which differs between consecutive keyframes and shifts the bits after it.
	maxSliceHeaderSize = 16
	// sliceTrailerSize covers the stop bit and the padding.
	sliceTrailerSize = 2
	// maxPixelsPerByte excludes a flat scene, whose keyframes have too few coefficients for noise to change one.
	maxPixelsPerByte = 32
	// skippedPixelsPerByte bounds the data of a frame that skips every macroblock.
	skippedPixelsPerByte = 32768
)

// RepetitionDetector finds H.264 frames that encode an earlier picture again. The noise of a working sensor can vanish
// from predicted frames, but changes some coefficient of a detailed keyframe. So only equal keyframes begin a repetition.
// The zero value is ready to use.
type RepetitionDetector struct {
	// keyframe holds the slices of the newest keyframe. It is nil once a later frame may have changed the picture.
	keyframe [][]byte
	// maxSkippedSize is the size of a frame that skips every macroblock of that keyframe.
	maxSkippedSize int
	isRepeating    bool
}

// AddFrame takes the encoder's next frame, and reports whether it repeats an earlier picture.
func (d *RepetitionDetector) AddFrame(frame wire.Frame) (isRepeated bool) {
	switch {
	case frame.Codec != wire.CodecH264:
	case frame.Keyframe:
		d.addKeyframe(frame)
	default:
		if _, size := listSlices(frame.Payload, h264.NALUTypeNonIDR); size > d.maxSkippedSize {
			*d = RepetitionDetector{}
		}
	}
	return d.isRepeating
}

func (d *RepetitionDetector) addKeyframe(frame wire.Frame) {
	keyframe, size := listSlices(frame.Payload, h264.NALUTypeIDR)
	for index, slice := range keyframe {
		keyframe[index] = h264.EmulationPreventionRemove(slice)
	}
	resolution, found := ParseResolution(frame)
	pixelCount := resolution.Width * resolution.Height
	d.isRepeating = found && size*maxPixelsPerByte >= pixelCount && slices.EqualFunc(d.keyframe, keyframe, hasEqualData)
	d.keyframe, d.maxSkippedSize = keyframe, len(keyframe)*maxSliceHeaderSize+pixelCount/skippedPixelsPerByte
}

// listSlices returns the NAL units of unitType, and the sum of their sizes.
func listSlices(accessUnit []byte, unitType h264.NALUType) (units [][]byte, size int) {
	for unit := range bytes.SplitSeq(accessUnit, []byte(annexBStartCode)) {
		if hasType(unit, unitType) {
			unit = bytes.TrimRight(unit, "\x00")
			units, size = append(units, unit), size+len(unit)
		}
	}
	return units, size
}

// hasEqualData reports whether the bits of two slices are equal between their headers and trailers.
func hasEqualData(first, second []byte) bool {
	if max(len(first), len(second))-min(len(first), len(second)) > maxSliceHeaderSize {
		return false
	}
	for bitCount := range uint(8) {
		shifted := new(big.Int).Lsh(new(big.Int).SetBytes(first), bitCount).Bytes()
		end := max(len(shifted)-sliceTrailerSize, 0)
		if bytes.Contains(second, shifted[min(maxSliceHeaderSize, end):end]) {
			return true
		}
	}
	return false
}
