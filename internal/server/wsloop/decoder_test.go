package wsloop

import (
	"slices"
	"strings"
	"testing"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

const decoderLimit = 200

func encodeFrame(opCode ws.OpCode, isFinal bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(opCode, isFinal, []byte(payload)), [4]byte{1, 2, 3, 4}))
}

func decodeInChunks(input []byte, chunkSize int) (payloads []string, err error) {
	d := decoder{state: ws.StateServerSide, maxMessageSize: decoderLimit}
	for chunk := range slices.Chunk(slices.Clone(input), chunkSize) {
		if err = d.decodeFrames(
			chunk, func(_ ws.OpCode, payload []byte) { payloads = append(payloads, string(payload)) },
		); err != nil {
			break
		}
		clear(chunk)
	}
	return payloads, err
}

var fragmentsAroundPing = slices.Concat(
	encodeFrame(ws.OpBinary, false, "abc"), encodeFrame(ws.OpPing, true, "ping"),
	encodeFrame(ws.OpContinuation, true, "defgh"), encodeFrame(ws.OpBinary, true, ""),
)

func TestDecodeFrames(t *testing.T) {
	longest := strings.Repeat("x", decoderLimit)
	for name, test := range map[string]struct {
		input       []byte
		expected    []string
		expectedErr error
	}{
		"fragments around a ping": {input: fragmentsAroundPing, expected: []string{"ping", "abcdefgh", ""}},
		"longest message": {
			input: slices.Repeat(encodeFrame(ws.OpBinary, true, longest), 2), expected: []string{longest, longest},
		},
		"oversized frame": {
			input: slices.Repeat(encodeFrame(ws.OpBinary, true, longest+"yz"), 2), expected: []string{longest + "y"},
		},
		"oversized fragments": {
			input:    append(encodeFrame(ws.OpBinary, false, longest), encodeFrame(ws.OpContinuation, false, "yz")...),
			expected: []string{longest + "y"},
		},
		"no mask": {
			input: ws.MustCompileFrame(ws.NewBinaryFrame(nil)), expectedErr: ws.ErrProtocolMaskRequired,
		},
		"unexpected continuation": {
			input: encodeFrame(ws.OpContinuation, true, "a"), expectedErr: ws.ErrProtocolContinuationUnexpected,
		},
		"oversized ping": {
			input: encodeFrame(ws.OpPing, true, longest), expectedErr: ws.ErrProtocolControlPayloadOverflow,
		},
	} {
		for _, chunkSize := range []int{1, 7, len(test.input)} {
			payloads, err := decodeInChunks(test.input, chunkSize)
			require.Equal(t, test.expected, payloads, name)
			require.Equal(t, test.expectedErr, err, name)
		}
	}
}

func FuzzDecodingIsIndependentOfChunkSize(f *testing.F) {
	f.Add(fragmentsAroundPing, uint8(2))
	f.Add(append([]byte{0x82}, slices.Repeat([]byte{0xff}, 300)...), uint8(0))
	f.Fuzz(func(t *testing.T, input []byte, chunkSize uint8) {
		expected, expectedErr := decodeInChunks(input, len(input)+1)
		payloads, err := decodeInChunks(input, int(chunkSize)+1)
		require.Equal(t, expected, payloads)
		require.Equal(t, expectedErr, err)
	})
}
