package recording

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestSegmentHasTheDocumentedBytes(t *testing.T) {
	source := Source{Instance: 7, ClockOrigin: 256 * time.Microsecond, ParticipantID: "a"}
	frame := Record{Kind: KindFrame, Flags: FlagKeyframe, Codec: wire.CodecH264, Track: 9, Time: 5 * time.Microsecond, Payload: []byte{0xff}}
	segment := AppendRecord(AppendRecord(nil, source.BuildRecord()), frame)
	require.Equal(t, "47575231"+"010000"+"00000000"+"0000000000000100"+"00000009"+"000000000000000761"+
		"020101"+"00000009"+"0000000000000005"+"00000001"+"ff", hex.EncodeToString(segment))

	records, err := ParseSegment(segment)
	require.NoError(t, err)
	require.Equal(t, []Record{source.BuildRecord(), frame}, records)
	parsed, isValid := ParseSource(records[0])
	require.True(t, isValid)
	require.Equal(t, source, parsed)

	records, err = ParseSegment(segment[:len(segment)-1])
	require.ErrorIs(t, err, ErrInvalidSegment)
	require.Len(t, records, 1)
}

func trimMagic(encoded []byte) []byte {
	for bytes.HasPrefix(encoded, []byte(Magic)) {
		encoded = encoded[len(Magic):]
	}
	return encoded
}

func FuzzParseSegment(f *testing.F) {
	f.Add(AppendRecord(nil, BuildSpan(KindPause, time.Second, time.Minute)))
	f.Add([]byte("GWR"))
	f.Fuzz(func(t *testing.T, segment []byte) {
		records, err := ParseSegment(segment)
		rest, hasMagic := bytes.CutPrefix(segment, []byte(Magic))
		for _, record := range records {
			// A time is not compared, because it may overflow in nanoseconds.
			const timeStart, timeEnd = 7, 15
			encoded := AppendRecord(nil, record)[len(Magic):]
			rest = trimMagic(rest)
			require.Equal(t, encoded[:timeStart], rest[:timeStart])
			require.Equal(t, encoded[timeEnd:], rest[timeEnd:len(encoded)])
			rest = rest[len(encoded):]
		}
		require.Equal(t, hasMagic && len(trimMagic(rest)) == 0, err == nil)
		if err == nil {
			doubled, err := ParseSegment(slices.Concat(segment, segment))
			require.NoError(t, err)
			require.Equal(t, slices.Concat(records, records), doubled)
		}
	})
}
