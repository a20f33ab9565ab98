package client

import (
	"cmp"
	"path/filepath"
)

// RecordingConfig describes the buffer from which a field peer fills the gaps of a call's recording. See docs/recording.md.
type RecordingConfig struct {
	// Directory defaults to one inside that of NewDirectoryStore. With another Store there is no default, and no buffer.
	Directory string
	// MaxSize is in bytes, and defaults to 1 GiB. What neither arrives live nor fits is lost.
	MaxSize int64
}

func (c RecordingConfig) selectDirectory(store Store) string {
	if exported, isOwn := store.(exportedStore); isOwn && exported.directory != "" {
		return cmp.Or(c.Directory, filepath.Join(exported.directory, ".galewright"))
	}
	return c.Directory
}

// PlanRecordingFrame is optional. Call it after every PlanCapturedFrame, whatever that has returned. If it returns true, encode
// the same picture at its full size with an encoder that does nothing else, and pass it to SendFrame. It does so only in a recorded call.
//
// The session keeps these frames on disk, and uploads those of the times at which the link delivered none or only thumbnails.
// Without them, the recording has no picture of those times. The frames of ForwardFrame and the speech need no such call.
func (s *Session) PlanRecordingFrame() (FramePlan, bool) { return s.GetCamera().PlanRecordingFrame() }

// PlanRecordingFrame is Session.PlanRecordingFrame for this track.
func (t *LocalTrack) PlanRecordingFrame() (FramePlan, bool) {
	plan, encode := exportPlan(t.driver.PlanRecordingFrame())
	plan.ForRecording = true
	return plan, encode
}
