package catalog

import "time"

// RecordingManifest describes one revision of a call's recording. docs/recording.md explains the fields.
type RecordingManifest struct {
	CallID       string                `json:"call_id"`
	Revision     string                `json:"revision"`
	StartedAt    time.Time             `json:"started_at,omitzero"`
	EndedAt      time.Time             `json:"ended_at,omitzero"`
	Participants []RecordedParticipant `json:"participants"`
	Tracks       []RecordedTrack       `json:"tracks"`
	Chat         []ChatMessage         `json:"chat"`
	IsTruncated  bool                  `json:"truncated,omitempty"`
	// Files is not stored with the rest, because a file can be deleted.
	Files []*Entry `json:"files"`
}

// TimeRange is a part of a recording.
type TimeRange struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// RecordedParticipant is someone who has joined the call.
type RecordedParticipant struct {
	ID       string      `json:"id"`
	Name     string      `json:"name"`
	Role     string      `json:"role"`
	JoinedAt time.Time   `json:"joined_at"`
	LeftAt   time.Time   `json:"left_at,omitzero"`
	Muted    []TimeRange `json:"muted"`
}

// ChatMessage has the time at which an SFU received it, and the ID of its sender.
type ChatMessage struct {
	At     time.Time `json:"at"`
	Sender string    `json:"sender"`
	Text   string    `json:"text"`
}

// RecordedTrack is one camera or screen.
type RecordedTrack struct {
	ID        uint32              `json:"id"`
	Label     string              `json:"label"`
	Publisher string              `json:"publisher"`
	Media     []RecordingMedia    `json:"media"`
	Intervals []RecordingInterval `json:"intervals"`
}

// RecordingMedia is one WebM or MP4 file, whose time 0 is StartedAt.
type RecordingMedia struct {
	Name string `json:"name"`
	// Path is that of the download from the admin API.
	Path       string    `json:"path"`
	MIMEType   string    `json:"mime_type"`
	Size       uint64    `json:"size"`
	SHA256     string    `json:"sha256"`
	StartedAt  time.Time `json:"started_at"`
	EndedAt    time.Time `json:"ended_at"`
	FrameCount int       `json:"frame_count"`
	// Speakers holds the participant of each of the last audio tracks.
	Speakers []string `json:"speakers"`
}

// IntervalState tells where the frames of an interval are from, or why it has none.
type IntervalState string

// Values of [RecordingInterval.State].
const (
	IntervalLive    IntervalState = "live"
	IntervalFilled  IntervalState = "filled"
	IntervalPaused  IntervalState = "paused"
	IntervalStopped IntervalState = "stopped"
	IntervalLost    IntervalState = "lost"
)

// RecordingInterval begins where the previous one of its track ends.
type RecordingInterval struct {
	TimeRange
	State IntervalState `json:"state"`
}
