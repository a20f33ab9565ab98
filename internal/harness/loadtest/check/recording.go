package check

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// checkRecordingIsComplete requires that no fault costs a recording a frame: what the storage lacks is in the device's buffer.
func (c *checker) checkRecordingIsComplete() {
	if c.Recording == nil {
		return
	}
	picturesMs := slices.Concat(c.Recording.StoredPicturesMs, c.Recording.BufferedPicturesMs)
	slices.Sort(picturesMs)
	if lost := c.FindRecordingGaps(picturesMs).Intersect(c.FindRecordableTimes()); len(lost) > 0 {
		c.reportf(lost[0].Start, "until %s, neither the recording nor the device's buffer has a picture", formatInstant(lost[0].End))
	}
}

// checkRecordedChoices requires that the storage has nothing from the technician's pause or from a speaker's mute.
func (c *checker) checkRecordedChoices() {
	if c.Recording == nil {
		return
	}
	if capturedAt, isFound := findCapture(c.Recording.StoredPicturesMs, findOwnChoiceTimes(c.Session, scenario.PauseVideo, scenario.ResumeVideo)); isFound {
		c.reportf(capturedAt, "the recording has a picture from the technician's pause")
	}
	for number, speaker := range c.Legs {
		if capturedAt, isFound := findCapture(c.Recording.SpeechMs[number], findOwnChoiceTimes(speaker, scenario.Mute, scenario.Unmute)); isFound {
			c.reportf(capturedAt, "the recording has speech from a mute of %s", speaker.ID)
		}
	}
}

func findCapture(capturesMs []int32, times analysis.Times) (capturedAt time.Duration, isFound bool) {
	for _, captureMs := range capturesMs {
		if capturedAt = time.Duration(captureMs) * time.Millisecond; containsCapture(times, capturedAt) {
			return capturedAt, true
		}
	}
	return 0, false
}
