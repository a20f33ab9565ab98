package video_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/video"
	"github.com/galewright/galewright/internal/wire"
)

func TestShuffledFragmentsGiveEveryFrameInOrder(t *testing.T) {
	const maxRecordSize = 400
	var sender video.Sender
	var expected, released []wire.Frame
	for number, size := range []int{5000, 0, 1, 383, 384, 385, wire.MaxFrameSize} {
		header := wire.FrameHeader{Number: uint32(number), CapturedAt: time.Hour, Keyframe: number == 0}
		expected = append(expected, wire.Frame{FrameHeader: header, Payload: make([]byte, size)})
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected[number].Payload)
		sender.AddFrame(0, expected[number], maxRecordSize)
	}
	var records [][]byte
	for sender.HasRecord() {
		record, _, _ := sender.AppendFragment(nil, video.Protection{})
		records = append(records, record, record)
	}
	var receiver video.Receiver
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(len(records)) {
		if err := receiver.HandleFragment(records[index]); err != nil || len(records[index]) > maxRecordSize {
			t.Fatalf("record of %d bytes: %v", len(records[index]), err)
		}
		released = append(released, receiver.TakeFrames()...)
	}
	if !reflect.DeepEqual(released, expected) {
		t.Errorf("%d frames were released, expected the %d that were sent, unchanged", len(released), len(expected))
	}
}

func TestOutstandingPlansShareOneKeyframe(t *testing.T) {
	planner, budget := video.NewPlanner(new(video.Sender), video.Bitrates{Min: 100_000, Max: 900_000}), video.Budget{Rate: 1e6}
	planKeyframe := func(now time.Duration) bool {
		_, keyframe := planner.PlanFrame(now, budget)
		return keyframe
	}
	if !planKeyframe(0) || planKeyframe(50*time.Millisecond) {
		t.Fatal("expected a keyframe and then a delta frame")
	}
	// The encoder drops the first frame.
	delta := wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: 50 * time.Millisecond}}
	if planner.SendFrame(60*time.Millisecond, delta, 1000) || !planKeyframe(100*time.Millisecond) {
		t.Error("expected the delta frame to be refused, and a new keyframe")
	}
}

func FuzzReceiver(f *testing.F) {
	var sender video.Sender
	sender.AddFrame(0, wire.Frame{FrameHeader: wire.FrameHeader{Keyframe: true}, Payload: make([]byte, 30)}, 40)
	first, _, _ := sender.AppendFragment(nil, video.Protection{Urgent: 1})
	second, _, _ := sender.AppendFragment(nil, video.Protection{})
	parity, _ := sender.AppendParity(nil)
	f.Add(first, parity, parity, second)
	f.Fuzz(func(t *testing.T, first, firstParity, secondParity, second []byte) {
		var receiver video.Receiver
		for _, err := range []error{
			receiver.HandleFragment(first), receiver.HandleParity(firstParity),
			receiver.HandleParity(secondParity), receiver.HandleFragment(second),
		} {
			if err != nil && !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("error %v does not wrap ErrMalformed", err)
			}
		}
		if frames := receiver.TakeFrames(); len(frames) > 0 && !frames[0].Keyframe {
			t.Error("a delta frame was released before any keyframe")
		}
	})
}
