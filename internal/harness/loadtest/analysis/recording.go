package analysis

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// The tolerances of docs/recording.md.
const (
	// A recording has a gap where it has no picture for over maxRecordingGap, or for three frame intervals if those are longer.
	maxRecordingGap = 500 * time.Millisecond
	// recordingEdge beside a start or a pause may have no frame.
	recordingEdge = 1500 * time.Millisecond
	// maxCrashLoss precedes a crash or the end of the run, and may be only in the device's memory.
	maxCrashLoss = 2 * time.Second
	// recordingNoticeTime is the connected time after the first picture in which the device learns of the recording.
	recordingNoticeTime = 2 * time.Second
)

// FindRecordableTimes returns when the recording must have the technician's pictures. s is the technician's leg.
func (s *Session) FindRecordableTimes() Times {
	informedAt := clock.Never
	excluded := s.FindChoiceTimes(wire.Role_FIELD, scenario.Leave, "", 0).Union(s.findMediaFailures(wire.Role_FIELD))
	for number, leg := range s.Legs {
		role := scenario.GetParticipantSide(number).GetRole()
		excluded = excluded.Union(leg.FindChoiceTimes(role, scenario.PauseVideo, scenario.ResumeVideo, 0)).
			Union(leg.FindImposedTimes(role, scenario.PauseVideo, scenario.ResumeVideo))
		if len(leg.Decodes) == 0 {
			continue
		}
		if informed := leg.Connected.Clip(leg.Decodes[0].GetDecodeTime(), clock.Never).DropFirst(recordingNoticeTime); len(informed) > 0 {
			informedAt = min(informedAt, informed[0].Start)
		}
	}
	var recordable Times
	for index, instance := range s.Instances {
		if instance.Role == wire.Role_FIELD {
			// The device continues the experts' pause until it learns of its end.
			excluded = excluded.Union(s.FindSettingTimes(index, func(settings history.Settings) bool { return settings.RemoteVideoPaused }))
			for _, running := range instance.Running {
				recordable = recordable.Union(interval.New(running.Start+recordingEdge, running.End-maxCrashLoss))
			}
		}
	}
	for _, period := range excluded {
		recordable = recordable.Subtract(interval.New(period.Start-recordingEdge, min(period.End, s.Run.Duration)+recordingEdge))
	}
	return recordable.Clip(informedAt, clock.Never)
}

// FindRecordingGaps returns the gaps between the sorted capture times picturesMs, and those before and after them.
func (s *Session) FindRecordingGaps(picturesMs []int32) (gaps Times) {
	// Times are rounded down to milliseconds.
	maxGap, previous := max(maxRecordingGap, time.Duration(3*float64(time.Second)/s.Run.FPS))+time.Millisecond, s.GetJoinTime()
	for _, pictureMs := range picturesMs {
		capturedAt := time.Duration(pictureMs) * time.Millisecond
		if capturedAt-previous > maxGap {
			gaps = append(gaps, Period{Start: previous, End: capturedAt})
		}
		previous = capturedAt
	}
	return gaps.Union(interval.New(previous, s.Run.Duration))
}
