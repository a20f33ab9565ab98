package media

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestFrameHeaderDoesNotOverwriteBytesAfterPayload(t *testing.T) {
	// An application can slice consecutive frames from one buffer.
	buffer := make([]byte, 200)
	NewSender().EnqueueFrame(0, wire.Frame{FrameHeader: wire.FrameHeader{Epoch: 1, Keyframe: true}, Payload: buffer[:100]})
	require.Equal(t, make([]byte, 100), buffer[100:])
}
