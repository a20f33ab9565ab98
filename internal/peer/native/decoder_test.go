package native

import (
	"context"
	"log/slog"
	"testing"

	"github.com/galewright/galewright/internal/wire"
)

// blockedDecoder blocks its queue in Reset until released is closed.
type blockedDecoder struct {
	t        *testing.T
	released chan struct{}
}

func (d blockedDecoder) Reset() { <-d.released }

func (d blockedDecoder) Decode(frame wire.Frame) error {
	d.t.Errorf("an obsolete frame of epoch %d was decoded", frame.Epoch)
	return nil
}

// checkQueuedFrameIsDiscarded calls change while a frame of epoch 1 waits for the decoder.
func checkQueuedFrameIsDiscarded(t *testing.T, change func(*applicationOutput)) {
	decoder := blockedDecoder{t, make(chan struct{})}
	session := &Session{config: Config{Decoder: decoder, Logger: slog.New(slog.DiscardHandler)}}
	session.ctx, session.cancel = context.WithCancel(t.Context())
	application := &applicationOutput{session: session}
	application.GrantAdopted(&wire.Grant{Epoch: 1})
	application.decoder.post(decoder.Reset)
	application.DecodeFrame(1, wire.Frame{FrameHeader: wire.FrameHeader{Epoch: 1}})
	change(application)
	drained := make(chan struct{})
	application.decoder.post(func() { close(drained) })
	close(decoder.released)
	<-drained
}

func TestFrameQueuedBeforeNewEpochIsNotDecoded(t *testing.T) {
	checkQueuedFrameIsDiscarded(t, func(application *applicationOutput) { application.GrantAdopted(&wire.Grant{Epoch: 2}) })
}

func TestFrameQueuedBeforeCloseIsNotDecoded(t *testing.T) {
	checkQueuedFrameIsDiscarded(t, func(application *applicationOutput) { application.session.cancel() })
}
