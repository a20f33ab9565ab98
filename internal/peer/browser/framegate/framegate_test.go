package framegate

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

type fakePlanner struct{ plan engine.FramePlan }

func (p *fakePlanner) FrameCaptured(time.Duration) (engine.FramePlan, bool) {
	return p.plan, p.plan.Bitrate > 0
}

func (*fakePlanner) FrameEncoded(_ time.Duration, _ engine.FramePlan, size int) bool {
	return size <= wire.MaxFrameSize
}

func TestSenderAdmitsOnlyDecodableFrames(t *testing.T) {
	steps := []struct {
		name                              string
		elapsed                           time.Duration
		skipped, keyframePlanned, oldPath bool
		keyframe                          bool
		size                              int
		expectedAdmitted, expectedRequest bool
	}{
		{name: "delta before any keyframe", expectedRequest: true},
		{name: "request is not repeated at once"},
		{name: "request is repeated after its timeout", elapsed: keyframeTimeout, expectedRequest: true},
		{name: "keyframe", keyframe: true, expectedAdmitted: true},
		{name: "late frame of another path's encoder", oldPath: true, keyframe: true},
		{name: "delta", expectedAdmitted: true},
		{name: "delta while a keyframe is planned", keyframePlanned: true, expectedAdmitted: true, expectedRequest: true},
		{name: "planned keyframe", keyframePlanned: true, keyframe: true, expectedAdmitted: true},
		{name: "frame skipped in the hold after a keyframe", skipped: true, expectedAdmitted: true},
		{name: "skipped frame", elapsed: keyframeHoldPeriod, skipped: true},
		{name: "delta after a skipped frame", expectedRequest: true},
		{name: "keyframe that the engine refuses", keyframe: true, size: wire.MaxFrameSize + 1},
		{name: "delta after a refused keyframe", expectedRequest: true},
	}
	var planner fakePlanner
	var requested bool
	sender := Sender{Planner: &planner, ConfigureEncoder: func(_ wire.PathID, _ wire.Bitrate, keyframe bool) { requested = keyframe }}
	now := time.Hour
	for _, step := range steps {
		now, requested = now+step.elapsed, false
		planner.plan = engine.FramePlan{FrameHeader: wire.FrameHeader{Keyframe: step.keyframePlanned}, Path: 2, Bitrate: 500_000}
		path := planner.plan.Path
		if step.skipped {
			planner.plan.Bitrate = 0
		}
		if step.oldPath {
			path--
		}
		header, admitted := sender.AdmitFrame(now, path, step.keyframe, step.size)
		if admitted != step.expectedAdmitted || requested != step.expectedRequest || admitted && header.Keyframe != step.keyframe {
			t.Fatalf("%s: admitted = %t, keyframe requested = %t, header = %+v", step.name, admitted, requested, header)
		}
	}
}

func TestOvertakenFrameCountsAsLossAndNotAsDelay(t *testing.T) {
	var estimator ArrivalEstimator
	estimator.EstimateArrival(1, wire.FrameHeader{Epoch: 1, Number: 5}, 100)
	if arrival, _ := estimator.EstimateArrival(1, wire.FrameHeader{Epoch: 1, Number: 7}, 100); arrival.LostPacketCount != 1 {
		t.Errorf("LostPacketCount = %d after a gap of one frame", arrival.LostPacketCount)
	}
	if _, reported := estimator.EstimateArrival(1, wire.FrameHeader{Epoch: 1, Number: 6}, 100); reported {
		t.Error("a repaired frame was reported as an arrival")
	}
	if _, reported := estimator.EstimateArrival(1, wire.FrameHeader{Epoch: 2}, 100); !reported {
		t.Error("the first frame of a new epoch was not reported")
	}
}
