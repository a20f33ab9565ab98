package bitstream

import (
	"bytes"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	maxSequenceSetID, maxPictureSetID = 31, 255
	// maxParameterSetSize exceeds a set with every scaling list and timing parameter.
	maxParameterSetSize = 4096
	// sequenceSetIDOffset follows the unit's header, the profile, the constraint flags and the level.
	sequenceSetIDOffset = 32
	baseQuantizer       = 26
)

type sequenceSet struct {
	unit []byte
	h264.SPS
	isValid bool
}

// pictureSet holds the fields of a PPS that a slice header depends on (section 7.3.2.2).
type pictureSet struct {
	unit                                                   []byte
	sequenceSetID, referenceCount, quantizer               int
	usesCABAC, hasBottomFieldOrder, hasWeights             bool
	hasDeblockingControl, hasRedundantCount, isInterpreted bool
}

// parameterSets holds the newest SPS and PPS of each ID. The zero value is empty.
type parameterSets struct {
	sequences map[int]*sequenceSet
	pictures  map[int]*pictureSet
}

// addUnits stores the parameter sets among units.
func (p *parameterSets) addUnits(units [][]byte) {
	if p.sequences == nil {
		p.sequences, p.pictures = map[int]*sequenceSet{}, map[int]*pictureSet{}
	}
	for _, unit := range units {
		switch unitType := GetUnitType(unit); {
		case len(unit) > maxParameterSetSize:
		case unitType == h264.NALUTypeSPS:
			reader := bitReader{data: h264.EmulationPreventionRemove(unit)}
			reader.readBits(sequenceSetIDOffset)
			if id := reader.readUnsigned(); id <= maxSequenceSetID {
				set := &sequenceSet{unit: bytes.Clone(unit)}
				set.isValid = set.Unmarshal(unit) == nil
				p.sequences[id] = set
			}
		case unitType == h264.NALUTypePPS:
			if id, set := parsePictureSet(unit); id <= maxPictureSetID {
				p.pictures[id] = set
			}
		}
	}
}

func parsePictureSet(unit []byte) (id int, set *pictureSet) {
	reader := bitReader{data: h264.EmulationPreventionRemove(unit[1:])}
	id, set = reader.readUnsigned(), &pictureSet{unit: bytes.Clone(unit)}
	set.sequenceSetID = reader.readUnsigned()
	set.usesCABAC, set.hasBottomFieldOrder = reader.readFlag(), reader.readFlag()
	hasSliceGroups := reader.readUnsigned() > 0
	set.referenceCount = reader.readUnsigned() + 1
	reader.skipCodes(1) // num_ref_idx_l1_default_active_minus1
	set.hasWeights = reader.readFlag()
	reader.readBits(2) // weighted_bipred_idc
	set.quantizer = baseQuantizer + reader.readSigned()
	reader.skipCodes(2) // pic_init_qs_minus26, chroma_qp_index_offset
	set.hasDeblockingControl = reader.readFlag()
	reader.readFlag() // constrained_intra_pred_flag
	set.hasRedundantCount = reader.readFlag()
	set.isInterpreted = reader.err == nil && !hasSliceGroups
	return id, set
}

// listUnits returns every SPS and then every PPS.
func (p *parameterSets) listUnits() (units [][]byte) {
	for _, id := range slices.Sorted(maps.Keys(p.sequences)) {
		units = append(units, p.sequences[id].unit)
	}
	for _, id := range slices.Sorted(maps.Keys(p.pictures)) {
		units = append(units, p.pictures[id].unit)
	}
	return units
}
