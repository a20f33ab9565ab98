package bitstream

// skipContextTables has m and n of ctxIdx 11 for each cabac_init_idc (ITU-T H.264, table 9-13).
// That is the context of mb_skip_flag in a P slice whose earlier macroblocks are all skipped.
var skipContextTables = [...]struct{ slope, offset int }{{23, 33}, {22, 25}, {29, 16}}

// leastProbableRanges is rangeTabLPS (table 9-44), without the state that only end_of_slice_flag has.
var leastProbableRanges = [...][4]uint8{
	{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195},
	{111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150},
	{85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116},
	{66, 80, 95, 110}, {62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89},
	{51, 62, 73, 85}, {48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72}, {41, 50, 59, 69},
	{39, 48, 56, 65}, {37, 45, 54, 62}, {35, 43, 51, 59}, {33, 41, 48, 56}, {32, 39, 46, 53},
	{30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45}, {26, 31, 37, 43}, {24, 30, 35, 41},
	{23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33}, {19, 23, 27, 31},
	{18, 22, 26, 30}, {17, 21, 25, 28}, {16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24},
	{14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19},
	{11, 13, 15, 18}, {10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14},
	{8, 10, 12, 14}, {8, 9, 11, 13}, {7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11},
	{6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
}

// statesAfterLeastProbable is transIdxLPS (table 9-45).
var statesAfterLeastProbable = [len(leastProbableRanges)]uint8{
	0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12, 13, 13, 15, 15, 16, 16, 18, 18, 19, 19, 21, 21, 22, 22, 23, 24,
	24, 25, 26, 26, 27, 27, 28, 29, 29, 30, 30, 30, 31, 32, 32, 33, 33, 33, 34, 34, 35, 35, 35, 36, 36, 36, 37, 37, 37, 38, 38,
}

// skipDecoder is the arithmetic decoder of section 9.3, with only the context that a run of skipped macroblocks needs.
type skipDecoder struct {
	reader               *bitReader
	width, offset, state int
	mostProbable         bool
}

func newSkipDecoder(reader *bitReader, contextTable, quantizer int) skipDecoder {
	table := skipContextTables[contextTable]
	initial := min(max(table.slope*min(max(quantizer, 0), 51)>>4+table.offset, 1), 126)
	return skipDecoder{
		reader: reader, width: 510, offset: reader.readBits(9), state: max(63-initial, initial-64), mostProbable: initial > 63,
	}
}

func (d *skipDecoder) decodeSkipFlag() bool {
	leastProbableWidth, value := int(leastProbableRanges[d.state][d.width>>6&3]), d.mostProbable
	if d.width -= leastProbableWidth; d.offset < d.width {
		d.state = min(d.state+1, len(leastProbableRanges)-1)
	} else {
		value, d.offset, d.width = !value, d.offset-d.width, leastProbableWidth
		d.mostProbable, d.state = d.mostProbable != (d.state == 0), int(statesAfterLeastProbable[d.state])
	}
	d.renormalize()
	return value
}

func (d *skipDecoder) decodeEndOfSlice() bool {
	if d.width -= 2; d.offset >= d.width {
		return true
	}
	d.renormalize()
	return false
}

func (d *skipDecoder) renormalize() {
	for d.width < 256 {
		d.width, d.offset = d.width<<1, d.offset<<1|d.reader.readBits(1)
	}
}
