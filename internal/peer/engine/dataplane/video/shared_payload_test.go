package video_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

func takeRecords(sender *video.Sender) (records [][]byte) {
	for sender.HasRecord() {
		var record []byte
		if sender.HasParity() {
			record, _ = sender.AppendParity(nil)
		} else {
			record, _, _ = sender.AppendFragment(nil, video.Protection{Delta: 0.5})
		}
		records = append(records, record)
	}
	return records
}

func TestSharedAndCopiedPayloadsGiveTheSameRecords(t *testing.T) {
	for _, frame := range []wire.Frame{
		{}, {Payload: make([]byte, 1)}, {Payload: make([]byte, 5000)},
		// The frame's header spans several fragments.
		{FrameHeader: wire.FrameHeader{Number: 1 << 30, CapturedAt: 1 << 50}, Payload: make([]byte, 20), ElidedSize: 9000},
	} {
		_, _ = rand.NewChaCha8([32]byte{}).Read(frame.Payload)
		var sharing, copying video.Sender
		copying.AddFrame(0, frame, 400)
		frame.IsPayloadImmutable = true
		sharing.AddFrame(0, frame, 400)
		expected := takeRecords(&sharing)
		require.NotEmpty(t, expected)
		clear(frame.Payload)
		require.Equal(t, expected, takeRecords(&copying))
	}
}
