package peer

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

type codecPair struct {
	encoder    encoder
	decoder    decoder
	capturedAt time.Duration
}

func newCodecPair(byteScale float64) *codecPair {
	return &codecPair{
		encoder: encoder{device: &mediaDevice{}, video: scenario.Video{FPS: 10, KeyframeRatio: 5}, byteScale: byteScale},
		decoder: decoder{device: &mediaDevice{}, frameDecoded: func(time.Duration, wire.Frame) {}},
	}
}

func (c *codecPair) encodeFrame(keyframe bool) wire.Frame {
	c.capturedAt += 100 * time.Millisecond
	encoded := c.encoder.encodeFrame(c.capturedAt, engine.FramePlan{
		FrameHeader: wire.FrameHeader{Keyframe: keyframe}, Bitrate: 800_000,
	})
	return wire.Frame{Payload: encoded.Payload, ElidedSize: encoded.ElidedSize}
}

func TestFrameSizesFollowBitrateAndByteScale(t *testing.T) {
	codec := newCodecPair(0.1)
	for keyframe, expected := range map[bool]int{false: 10_000, true: 50_000} {
		if frame := codec.encodeFrame(keyframe); len(frame.Payload) != expected/10 ||
			len(frame.Payload)+frame.ElidedSize != expected {
			t.Errorf("keyframe %t has %d real and %d elided bytes, expected %d in all",
				keyframe, len(frame.Payload), frame.ElidedSize, expected)
		}
	}
}

func TestBrokenReferenceChainNeedsKeyframe(t *testing.T) {
	interruptDevice := func(device *mediaDevice) {
		device.setWorking(false)
		device.setWorking(true)
	}
	for name, breakChain := range map[string]func(*codecPair){
		"lost frame":           func(c *codecPair) { c.encodeFrame(false) },
		"decoder reset":        func(c *codecPair) { c.decoder.Reset() },
		"decoder interruption": func(c *codecPair) { interruptDevice(c.decoder.device) },
		"camera interruption":  func(c *codecPair) { interruptDevice(c.encoder.device) },
	} {
		t.Run(name, func(t *testing.T) {
			codec := newCodecPair(1)
			checkDecode := func(keyframe bool, expected error) {
				t.Helper()
				if err := codec.decoder.Decode(codec.encodeFrame(keyframe)); !errors.Is(err, expected) {
					t.Fatalf("Decode returned %v, expected %v", err, expected)
				}
			}
			checkDecode(false, errReferenceMissing)
			checkDecode(true, nil)
			checkDecode(false, nil)
			breakChain(codec)
			checkDecode(false, errReferenceMissing)
			checkDecode(false, errReferenceMissing)
			checkDecode(true, nil)
			checkDecode(false, nil)
		})
	}
}

func TestDecoderRejectsTruncatedFrameAndFailedDevice(t *testing.T) {
	codec := newCodecPair(1)
	frame := codec.encodeFrame(true)
	if err := codec.decoder.Decode(wire.Frame{Payload: frame.Payload[:100]}); !errors.Is(err, errFrameCorrupt) {
		t.Errorf("truncated frame: %v", err)
	}
	codec.decoder.device.setWorking(false)
	if err := codec.decoder.Decode(frame); !errors.Is(err, errDecoderFailed) {
		t.Errorf("failed device: %v", err)
	}
}

func readContent(t *testing.T, source content) []byte {
	t.Helper()
	data := make([]byte, source.size+1)
	length, err := source.ReadAt(data, 0)
	if int64(length) != source.size || !errors.Is(err, io.EOF) {
		t.Fatalf("ReadAt past the end of %d bytes returned %d, %v", source.size, length, err)
	}
	if err := iotest.TestReader(io.NewSectionReader(source, 0, source.size), data[:length]); err != nil {
		t.Fatalf("short reads differ from one read: %v", err)
	}
	return data[:length]
}

func TestEditInvertsOnlyFirstAndLastByte(t *testing.T) {
	for _, size := range []int64{1, 2, 16, 1000} {
		source := newContent("seed", size)
		original := readContent(t, source)
		expected := slices.Clone(original)
		expected[0], expected[size-1] = ^original[0], ^original[size-1]
		source.inverted = true
		if edited := readContent(t, source); !bytes.Equal(edited, expected) {
			t.Errorf("edited content is %x, expected %x", edited, expected)
		}
	}
}

func TestContentDependsOnSeed(t *testing.T) {
	if bytes.Equal(readContent(t, newContent("a", 64)), readContent(t, newContent("b", 64))) {
		t.Error("two seeds give equal content")
	}
}

func TestPausedClockDefersTimersButNotTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pausable := &pausableClock{Clock: clock.NewSystem()}
		var firedAt atomic.Int64
		pausable.AfterFunc(time.Second, func() { firedAt.Add(int64(pausable.Now())) })
		pausable.setPaused(true)
		time.Sleep(5 * time.Second)
		pausable.setPaused(false)
		synctest.Wait()
		if actual := time.Duration(firedAt.Load()); actual != 5*time.Second {
			t.Errorf("the timer fired at %s, expected once at 5s", actual)
		}
	})
}
