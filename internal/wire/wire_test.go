package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestFileInfoRejectsInvalidGeometry(t *testing.T) {
	digest := make([]byte, 32)
	require.NoError(t, (&wire.FileInfo{Name: "a", ChunkSize: wire.ChunkSize, Digest: digest}).Validate())
	for _, file := range []*wire.FileInfo{
		{Name: "a", Size: 1, Digest: digest},
		{Name: "a", Size: wire.MaxChunkCount + 1, ChunkSize: 1, Digest: digest},
		{Name: "a", Size: 1, ChunkSize: 1},
	} {
		require.ErrorIs(t, file.Validate(), wire.ErrMalformed)
	}
}

func FuzzParseDatagram(f *testing.F) {
	f.Add(append(wire.AppendDatagramHeader(nil, wire.KindSegment, 300), "body"...))
	f.Add([]byte{byte(wire.KindControl), 0x80})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		kind, epoch, body, err := wire.ParseDatagram(datagram)
		if err != nil {
			require.ErrorIs(t, err, wire.ErrMalformed)
			return
		}
		parsedKind, parsedEpoch, parsedBody, err := wire.ParseDatagram(append(wire.AppendDatagramHeader(nil, kind, epoch), body...))
		require.NoError(t, err)
		require.Equal(t, []any{kind, epoch, body}, []any{parsedKind, parsedEpoch, parsedBody})
	})
}

func FuzzFrameHeader(f *testing.F) {
	f.Add([]byte("payload"), uint64(7), uint32(9), uint32(1234), true)
	f.Fuzz(func(t *testing.T, payload []byte, epoch uint64, number, microseconds uint32, keyframe bool) {
		if frame, err := wire.ParseFrame(payload); err == nil {
			require.Len(t, frame.Payload, len(payload)-wire.FrameHeaderSize)
		}
		header := wire.FrameHeader{
			Epoch: wire.Epoch(epoch), Number: number, CapturedAt: time.Duration(microseconds) * time.Microsecond, Keyframe: keyframe,
		}
		frame, err := wire.ParseFrame(wire.AppendFrameHeader([]byte(string(payload)), header))
		require.NoError(t, err)
		require.Equal(t, header, frame.FrameHeader)
		require.Equal(t, string(payload), string(frame.Payload))
	})
}
