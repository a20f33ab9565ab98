package wire_test

import (
	"testing"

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
	f.Add(append(wire.AppendDatagramHeader(nil, 300, []byte("control")), "packet"...))
	f.Add([]byte{1, 0x80})
	f.Add([]byte{1, 2, 0})
	f.Fuzz(func(t *testing.T, datagram []byte) {
		epoch, control, packet, err := wire.ParseDatagram(datagram)
		if err != nil {
			require.ErrorIs(t, err, wire.ErrMalformed)
			return
		}
		encoded := append(wire.AppendDatagramHeader(nil, epoch, control), packet...)
		parsedEpoch, parsedControl, parsedPacket, err := wire.ParseDatagram(encoded)
		require.NoError(t, err)
		require.Equal(t, []any{epoch, control, packet}, []any{parsedEpoch, parsedControl, parsedPacket})
	})
}
