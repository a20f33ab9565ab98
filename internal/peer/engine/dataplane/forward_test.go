package dataplane_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/wire"
)

const (
	fixedFrameRate        = 25
	fixedKeyframeInterval = 2 * time.Second
	// fixedKeyframeRatio is the size of a keyframe in delta frames.
	fixedKeyframeRatio = 10
)

// startFixedCamera models a camera's own encoder, which follows no plan.
func (s *session) startFixedCamera(bitrate wire.Bitrate) *camera {
	const groupLength = int(fixedFrameRate * fixedKeyframeInterval / time.Second)
	deltaSize := int(float64(bitrate)/8*fixedKeyframeInterval.Seconds()) / (groupLength - 1 + fixedKeyframeRatio)
	s.camera = &camera{session: s, byteDivisor: 100}
	var forwarder dataplane.Forwarder
	frameIndex := 0
	s.ScheduleEvery(time.Second/fixedFrameRate, func() {
		defer s.field.pollPlane()
		now := s.field.getTime()
		frame := wire.Frame{FrameHeader: wire.FrameHeader{CapturedAt: now}, ElidedSize: deltaSize}
		if frame.Keyframe = frameIndex%groupLength == 0; frame.Keyframe {
			frame.ElidedSize *= fixedKeyframeRatio
			// A gap in the numbers makes the decoder's model refuse a delta frame of another group.
			s.camera.nextNumber += uint32(groupLength)
		}
		frameIndex++
		forwarder.AddFrame(now, frame)
		forwarder.SendFrames(now, s.field.plane.GetCamera(), func(next wire.Frame) bool {
			next.Number = s.camera.nextNumber
			next.Payload = buildPayload(next.Number, next.ElidedSize/s.camera.byteDivisor)
			next.ElidedSize -= len(next.Payload)
			isSent := s.field.plane.GetCamera().SendFrame(now, next)
			if isSent {
				s.camera.nextNumber++
			}
			return isSent
		})
	})
	return s.camera
}

func TestFixedEncoderKeepsItsFrameRate(t *testing.T) {
	const warmUp, duration = 10 * time.Second, 60 * time.Second
	for name, test := range map[string]struct {
		link    properties
		bitrate wire.Bitrate
	}{
		"1% loss":                   {buildLink(4*mbps, 100*ms, 0.01), mbps},
		"cellular":                  {cellularLink, mbps},
		"satellite":                 {geoLink, 600 * kbps},
		"above the maximum bitrate": {buildLink(10*mbps, 60*ms, 0.01), 4 * mbps},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(3) {
				simulation := newSimulation(t, seed)
				camera := simulation.newSession(simulation.newUplink(test.link)).startFixedCamera(test.bitrate)
				simulation.RunFor(warmUp + duration)
				result := camera.summarizeSince(warmUp)
				t.Logf("%+v", result)
				require.Greater(t, result.freshPercent*frameRate/fixedFrameRate, 98.0)
				require.Zero(t, result.stallTime)
			}
		})
	}
}

func TestFixedEncoderNeedsNoKeyframeAfterRestart(t *testing.T) {
	simulation := newSimulation(t, 1)
	session := simulation.newSession(simulation.newUplink(buildLink(10*mbps, 60*ms, 0)))
	camera := session.startFixedCamera(mbps)
	simulation.RunFor(5*fixedKeyframeInterval + 400*ms)
	session.expert.plane.RestartVideo(session.expert.getTime())
	simulation.RunFor(2 * fixedKeyframeInterval)
	require.Less(t, camera.summarizeSince(5*fixedKeyframeInterval).longestGap, 500*ms)
}

func TestFixedEncoderOnSlowLinkStaysRecent(t *testing.T) {
	simulation := newSimulation(t, 1)
	camera := simulation.newSession(simulation.newUplink(buildLink(800*kbps, 60*ms, 0))).startFixedCamera(mbps)
	simulation.RunFor(time.Minute)
	require.Less(t, camera.summarizeSince(10*time.Second).longestGap, fixedKeyframeInterval)
}
