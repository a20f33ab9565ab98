package bitstream

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Values of ITU-T H.264, section 7.4.3 and annex A.
const (
	sliceTypeP, sliceTypeB, sliceTypeI = 0, 1, 2
	sliceTypeCount                     = 5
	referenceMask                      = 0x60
	endOfModifications                 = 3
	maxReferenceCount                  = 32
	maxCounterSizeMinus4               = 12
	maxMacroblockCount                 = 139_264
	// cabacTrailerSize covers the bits that an encoder may choose freely when it flushes, which x264 varies.
	cabacTrailerSize = 2
	stopByte         = 0x80
)

// markingArgumentCounts has the number of arguments of each memory_management_control_operation.
var markingArgumentCounts = [...]int{0, 1, 1, 2, 1, 0, 1}

// sliceParser reads one slice (section 7.3.3).
type sliceParser struct {
	bitReader
	sequence *sequenceSet
	picture  *pictureSet
	isField  bool
}

// summarizeSlice returns false if unit is not a P or I slice whose header can be read.
func (p *parameterSets) summarizeSlice(unit []byte) (summary frameSummary, isKnown bool) {
	parser := sliceParser{bitReader: bitReader{data: h264.EmulationPreventionRemove(unit[1:])}}
	parser.skipCodes(1) // first_mb_in_slice
	sliceType := parser.readUnsigned() % sliceTypeCount
	if parser.picture = p.pictures[parser.readUnsigned()]; parser.picture == nil || !parser.picture.isInterpreted {
		return summary, false
	}
	parser.sequence = p.sequences[parser.picture.sequenceSetID]
	if sequence := parser.sequence; sequence == nil || !sequence.isValid || sliceType != sliceTypeP && sliceType != sliceTypeI ||
		max(sequence.Log2MaxFrameNumMinus4, sequence.Log2MaxPicOrderCntLsbMinus4) > maxCounterSizeMinus4 {
		return summary, false
	}
	isIDR, isPredicted := GetUnitType(unit) == h264.NALUTypeIDR, sliceType == sliceTypeP
	parser.skipPictureIdentity(isIDR)
	isWeighted := isPredicted && parser.readReferences()
	if unit[0]&referenceMask != 0 {
		parser.skipReferenceMarking(isIDR)
	}
	contextTable := 0
	if parser.picture.usesCABAC && isPredicted {
		contextTable = parser.readUnsigned()
	}
	summary.quantizer = parser.picture.quantizer + parser.readSigned()
	if parser.picture.hasDeblockingControl && parser.readUnsigned() != 1 {
		parser.skipCodes(2) // The offsets of the deblocking filter.
	}
	if parser.picture.usesCABAC {
		parser.readBits(-parser.offset & 7)
	}
	if parser.err != nil || contextTable >= len(skipContextTables) {
		return summary, false
	}
	summary.isIntra, summary.data = !isPredicted, parser.copyRest()
	summary.isEmpty = isPredicted && !isWeighted && parser.skipsEveryMacroblock(summary, contextTable)
	if parser.picture.usesCABAC {
		summary.data = summary.data[:max(len(summary.data)-cabacTrailerSize, 0)]
	}
	return summary, true
}

// skipPictureIdentity reads from colour_plane_id to redundant_pic_cnt.
func (p *sliceParser) skipPictureIdentity(isIDR bool) {
	if p.sequence.SeparateColourPlaneFlag {
		p.readBits(2)
	}
	p.readBits(int(p.sequence.Log2MaxFrameNumMinus4) + 4)
	if p.isField = !p.sequence.FrameMbsOnlyFlag && p.readFlag(); p.isField {
		p.readFlag()
	}
	if isIDR {
		p.skipCodes(1)
	}
	hasOrderDeltas := p.sequence.PicOrderCntType == 1 && !p.sequence.DeltaPicOrderAlwaysZeroFlag
	if p.sequence.PicOrderCntType == 0 {
		p.readBits(int(p.sequence.Log2MaxPicOrderCntLsbMinus4) + 4)
	} else if hasOrderDeltas {
		p.skipCodes(1)
	}
	if (p.sequence.PicOrderCntType == 0 || hasOrderDeltas) && p.picture.hasBottomFieldOrder && !p.isField {
		p.skipCodes(1)
	}
	if p.picture.hasRedundantCount {
		p.skipCodes(1)
	}
}

// readReferences reads a P slice's reference list and weights. It reports whether weights
// apply to the first reference, so that even a skipped macroblock changes.
func (p *sliceParser) readReferences() (isWeighted bool) {
	referenceCount := p.picture.referenceCount
	if p.readFlag() {
		referenceCount = p.readUnsigned() + 1
	}
	if p.readFlag() {
		for p.readUnsigned() != endOfModifications && p.err == nil {
			p.skipCodes(1)
		}
	}
	if !p.picture.hasWeights {
		return false
	}
	// Each plane has a weight and an offset, and the two chroma planes share a flag and a denominator.
	codeCounts := []int{2, 4}
	if p.sequence.ChromaFormatIdc == 0 || p.sequence.SeparateColourPlaneFlag {
		codeCounts = codeCounts[:1]
	}
	p.skipCodes(len(codeCounts))
	for index := range min(referenceCount, maxReferenceCount) {
		for _, codeCount := range codeCounts {
			if p.readFlag() {
				p.skipCodes(codeCount)
				isWeighted = isWeighted || index == 0
			}
		}
	}
	return isWeighted
}

func (p *sliceParser) skipReferenceMarking(isIDR bool) {
	if isIDR {
		p.readBits(2)
	} else if p.readFlag() {
		for operation := p.readUnsigned(); operation > 0 && operation < len(markingArgumentCounts); operation = p.readUnsigned() {
			p.skipCodes(markingArgumentCounts[operation])
		}
	}
}

// skipsEveryMacroblock reads the data of a P slice up to its first coded macroblock (section 7.3.4).
func (p *sliceParser) skipsEveryMacroblock(slice frameSummary, contextTable int) bool {
	if !p.picture.usesCABAC {
		return p.readUnsigned() > 0 && bytes.Equal(p.copyRest(), []byte{stopByte})
	}
	decoder := newSkipDecoder(&p.bitReader, contextTable, slice.quantizer)
	hasPairs := p.sequence.MbAdaptiveFrameFieldFlag && !p.isField
	for range maxMacroblockCount {
		if !decoder.decodeSkipFlag() || hasPairs && !decoder.decodeSkipFlag() || p.err != nil {
			return false
		}
		if decoder.decodeEndOfSlice() {
			return true
		}
	}
	return false
}
