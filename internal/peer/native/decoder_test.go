package native

import (
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

type unreachableDialer struct{}

func (unreachableDialer) DialSocket(context.Context, string, netip.Addr) (Socket, error) {
	return nil, syscall.ENETUNREACH
}

type recordingDecoder struct{ numbers []uint32 }

func (*recordingDecoder) Reset() {}

func (d *recordingDecoder) Decode(frame wire.Frame) error {
	d.numbers = append(d.numbers, frame.Number)
	return nil
}

// manualClock has real timers and a time that only the test advances.
type manualClock struct {
	clock.Clock
	now atomic.Int64
}

func (c *manualClock) Now() time.Duration { return time.Duration(c.now.Load()) }

func newExpertConfig(t *testing.T, decoder Decoder) Config {
	keys, err := token.NewKeySet(token.Key{ID: "1", Secret: []byte(strings.Repeat("x", token.MinSecretBytes))})
	require.NoError(t, err)
	return Config{
		URLs: []string{"ws://127.0.0.1"}, Dialer: unreachableDialer{}, Store: chunkstore.New(t.TempDir()),
		Token:   func(context.Context) (string, error) { return keys.Issue("a", "expert", time.Now(), time.Hour) },
		Decoder: decoder,
	}
}

func connectExpert(t *testing.T) (*Session, *recordingDecoder) {
	decoder := &recordingDecoder{}
	config := newExpertConfig(t, decoder)
	config.Clock = &manualClock{Clock: clock.NewSystem()}
	session, err := Connect(t.Context(), config)
	require.NoError(t, err)
	return session, decoder
}

// listDecodedFrames runs each step while the decoder is busy, and lets the decoder catch up between them.
func listDecodedFrames(t *testing.T, steps ...func(*applicationOutput)) []uint32 {
	session, decoder := connectExpert(t)
	application := &session.application
	application.GrantAdopted(&wire.Grant{Epoch: 1})
	for _, step := range steps {
		released := make(chan struct{})
		application.decoder.post(func() { <-released })
		step(application)
		close(released)
		application.decoder.waitForTasks()
	}
	require.NoError(t, session.Close())
	return decoder.numbers
}

func (a *applicationOutput) queueFrame(epoch wire.Epoch, number uint32, keyframe bool) {
	a.DecodeFrame(1, wire.Frame{FrameHeader: wire.FrameHeader{Epoch: epoch, Number: number, Keyframe: keyframe}})
}

func TestFrameQueuedBeforeNewEpochIsNotDecoded(t *testing.T) {
	require.Equal(t, []uint32{2}, listDecodedFrames(t, func(application *applicationOutput) {
		application.queueFrame(1, 0, true)
		application.GrantAdopted(&wire.Grant{Epoch: 2})
		application.queueFrame(2, 1, false)
		application.queueFrame(2, 2, true)
	}))
}

func TestFrameThatFindsTheDecoderIdleIsFencedOnlyAtItsArrival(t *testing.T) {
	session, decoder := connectExpert(t)
	application := &session.application
	application.GrantAdopted(&wire.Grant{Epoch: 1})
	application.queueFrame(1, 0, true)
	application.GrantAdopted(&wire.Grant{Epoch: 2})
	require.Eventually(t, func() bool { return application.decoder.countTasks() == 0 }, time.Minute, time.Millisecond)
	application.queueFrame(1, 1, true)
	application.decoder.waitForTasks()
	require.NoError(t, session.Close())
	require.Equal(t, []uint32{0}, decoder.numbers)
}

func TestFrameIsFencedAgainIfTheIdleDecoderStartsLate(t *testing.T) {
	session, decoder := connectExpert(t)
	application := &session.application
	application.GrantAdopted(&wire.Grant{Epoch: 1})
	decodeFrame := application.buildDecodeCall(1, wire.Frame{FrameHeader: wire.FrameHeader{Epoch: 1, Keyframe: true}}, true)
	application.GrantAdopted(&wire.Grant{Epoch: 2})
	session.config.Clock.(*manualClock).now.Add(int64(100 * time.Millisecond))
	decodeFrame(decoder)
	require.NoError(t, session.Close())
	require.Empty(t, decoder.numbers)
}

func TestFrameQueuedBeforeCloseIsNotDecoded(t *testing.T) {
	require.Empty(t, listDecodedFrames(t, func(application *applicationOutput) {
		application.queueFrame(1, 0, true)
		application.session.cancel()
	}))
}

func TestDecodingResumesWithKeyframeAfterQueueOverflow(t *testing.T) {
	numbers := listDecodedFrames(t, func(application *applicationOutput) {
		for number := range uint32(100) {
			application.queueFrame(1, number, number == 0)
		}
	}, func(application *applicationOutput) {
		application.queueFrame(1, 100, false)
		application.queueFrame(1, 101, true)
	})
	require.Equal(t, []uint32{maxQueuedMedia - 2, 101}, numbers[maxQueuedMedia-2:])
}
