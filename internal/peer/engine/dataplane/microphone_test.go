package dataplane_test

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// A microphone sends speechSize bytes in each speechInterval, which take speechRate with their headers.
	speechInterval = 60 * ms
	speechSize     = 180
	speechRate     = (speechSize + headerSize + 16) * 8 * float64(time.Second) / float64(speechInterval)
	// maxSpeechDelay is the delay above that of the link up to which speech is timely.
	maxSpeechDelay = 400 * ms
)

// startMicrophones makes both peers speak without a pause.
func (s *session) startMicrophones() {
	for _, speaker := range s.listPeers() {
		speaker.plane.SetRemoteFeatures(wire.FeatureSpeechRepair)
		s.Schedule(s.DrawDuration(speechInterval), func() {
			s.ScheduleEvery(speechInterval, func() {
				now := speaker.getTime()
				speaker.plane.SendAudio(now, wire.AudioPacket{CapturedAt: now, Payload: make([]byte, speechSize)})
				speaker.pollPlane()
			})
		})
	}
	s.expert.audioReceived = func(audio wire.AudioPacket) {
		if s.field.getTime()-audio.CapturedAt-s.baseDelay <= maxSpeechDelay {
			s.timelySpeechTimes = append(s.timelySpeechTimes, s.Now())
		}
	}
}

// getTimelySpeechPercent returns the part of the field peer's speech since start that was timely.
func (s *session) getTimelySpeechPercent(start time.Duration) float64 {
	var heardTime time.Duration
	for _, arrivedAt := range s.timelySpeechTimes {
		if arrivedAt >= start {
			heardTime += speechInterval
		}
	}
	return min(100*heardTime.Seconds()/(s.Now()-start).Seconds(), 100)
}
