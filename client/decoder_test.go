package client

import (
	"testing"

	"github.com/galewright/galewright/internal/wire"
)

// blockedDecoder blocks its queue in Reset until released is closed.
type blockedDecoder struct {
	t        *testing.T
	released chan struct{}
}

func (d blockedDecoder) Reset() { <-d.released }

func (d blockedDecoder) Decode(frame Frame) error {
	d.t.Errorf("a frame of epoch %d was decoded after epoch 2 was adopted", frame.Epoch)
	return nil
}

func TestFrameQueuedBeforeNewEpochIsNotDecoded(t *testing.T) {
	decoder := blockedDecoder{t, make(chan struct{})}
	application := &applicationOutput{session: &Session{config: Config{Decoder: decoder}}}
	application.GrantAdopted(&Grant{Epoch: 1})
	application.ResetDecoder()
	application.decodeFrameLocked(0, 1, Frame{FrameHeader: wire.FrameHeader{Epoch: 1}})
	application.GrantAdopted(&Grant{Epoch: 2})
	drained := make(chan struct{})
	application.decoder.post(func() { close(drained) })
	close(decoder.released)
	<-drained
}
