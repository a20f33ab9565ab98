package recording

import (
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

func FuzzParseSegment(f *testing.F) {
	f.Add(AppendRecord(nil, BuildSpan(KindPause, time.Second, time.Minute)))
	f.Add([]byte("GWR"))
	f.Fuzz(func(t *testing.T, segment []byte) {
		records, err := ParseSegment(segment)
		size := len(Magic)
		for _, record := range records {
			size += RecordHeaderSize + len(record.Payload)
		}
		require.LessOrEqual(t, size, max(len(segment), len(Magic)))
		if err == nil {
			require.Zero(t, (len(segment)-size)%len(Magic))
			doubled, err := ParseSegment(slices.Concat(segment, segment))
			require.NoError(t, err)
			require.Equal(t, slices.Concat(records, records), doubled)
		}
	})
}
