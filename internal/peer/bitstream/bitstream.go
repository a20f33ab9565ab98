// Package bitstream inspects encoded VP8 and H.264 frames without decoding them.
package bitstream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/galewright/galewright/internal/wire"
)

// Layout of a VP8 keyframe (RFC 6386, section 9.1) and of an H.264 access unit (ITU-T H.264, Annex B).
const (
	vp8StartCode     = "\x9d\x01\x2a"
	vp8HeaderSize    = 10
	vp8DimensionMask = 0x3fff
	annexBStartCode  = "\x00\x00\x01"
	unitTypeMask     = 0x1f
)

// ErrBidirectionalFrame refuses a B-frame, which would delay every picture by the encoder's reordering.
var ErrBidirectionalFrame = errors.New("an H.264 frame is a B-frame; disable B-frames in the encoder")

// Resolution is the size of a picture in pixels.
type Resolution struct{ Width, Height int }

// ValidateFrame explains why the other peer could not decode frame.
func ValidateFrame(frame wire.Frame) error {
	switch payload := frame.Payload; {
	case len(payload) > wire.MaxFrameSize:
		return fmt.Errorf("a frame has %d bytes, limit %d", len(payload), wire.MaxFrameSize)
	case frame.Encoding == wire.EncodingThumbnail && len(payload) > wire.MaxThumbnailSize:
		return fmt.Errorf("a thumbnail has %d bytes, limit %d", len(payload), wire.MaxThumbnailSize)
	case frame.Codec == wire.CodecVP8:
		if frame.Keyframe && isAnnexB(payload) && !isVP8Keyframe(payload) {
			return errors.New("a keyframe is in Annex B format, but the configured codec is VP8")
		}
	case !isAnnexB(payload):
		return errors.New("an H.264 frame does not begin with an Annex B start code")
	case hasBidirectionalSlice(payload):
		return ErrBidirectionalFrame
	case frame.Keyframe:
		for _, unitType := range []h264.NALUType{h264.NALUTypeSPS, h264.NALUTypePPS, h264.NALUTypeIDR} {
			if findUnit(payload, unitType) == nil {
				return fmt.Errorf("an H.264 keyframe has no %s; each needs SPS, PPS and IDR units", unitType)
			}
		}
	}
	return nil
}

// ParseResolution returns the resolution that a keyframe declares.
func ParseResolution(frame wire.Frame) (resolution Resolution, found bool) {
	var parameters h264.SPS
	switch {
	case !frame.Keyframe:
	case frame.Codec == wire.CodecVP8 && isVP8Keyframe(frame.Payload):
		return Resolution{
			Width:  int(binary.LittleEndian.Uint16(frame.Payload[6:]) & vp8DimensionMask),
			Height: int(binary.LittleEndian.Uint16(frame.Payload[8:]) & vp8DimensionMask),
		}, true
	case frame.Codec == wire.CodecH264 && parameters.Unmarshal(findUnit(frame.Payload, h264.NALUTypeSPS)) == nil:
		return Resolution{Width: parameters.Width(), Height: parameters.Height()}, true
	}
	return Resolution{}, false
}

func isVP8Keyframe(payload []byte) bool {
	return len(payload) >= vp8HeaderSize && string(payload[3:6]) == vp8StartCode
}

func isAnnexB(payload []byte) bool {
	rest := bytes.TrimLeft(payload, "\x00")
	return len(payload)-len(rest) >= 2 && len(rest) > 0 && rest[0] == 1
}

// hasBidirectionalSlice reads slice_type, which follows first_mb_in_slice (ITU-T H.264, section 7.3.3).
func hasBidirectionalSlice(accessUnit []byte) bool {
	reader := bitReader{data: findUnit(accessUnit, h264.NALUTypeNonIDR)}
	reader.readBits(8)
	reader.skipCodes(1)
	return reader.readUnsigned()%sliceTypeCount == sliceTypeB
}

// findUnit returns the first NAL unit of unitType, or nil. The library's parser
// is not used, because it refuses a picture with more than 50 slices.
func findUnit(accessUnit []byte, unitType h264.NALUType) []byte {
	for unit := range bytes.SplitSeq(accessUnit, []byte(annexBStartCode)) {
		if len(unit) > 0 && GetUnitType(unit) == unitType {
			return unit
		}
	}
	return nil
}

// SplitUnits returns the NAL units of an access unit in Annex B format. None is empty.
func SplitUnits(accessUnit []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(accessUnit, []byte(annexBStartCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// GetUnitType takes an element of SplitUnits.
func GetUnitType(unit []byte) h264.NALUType { return h264.NALUType(unit[0] & unitTypeMask) }

func isSlice(unit []byte) bool {
	return GetUnitType(unit) >= h264.NALUTypeNonIDR && GetUnitType(unit) <= h264.NALUTypeIDR
}

func isParameterSet(unit []byte) bool {
	return GetUnitType(unit) == h264.NALUTypeSPS || GetUnitType(unit) == h264.NALUTypePPS
}
