package recording

import "github.com/galewright/galewright/internal/wire"

// Event is the payload of a record of KindEvent. Exactly one field is set. Times in it are Unix times in milliseconds.
type Event struct {
	Call  *CallEvent  `json:"call,omitempty"`
	Chat  *ChatEvent  `json:"chat,omitempty"`
	Track *TrackEvent `json:"track,omitempty"`
}

// CallEvent is one version of the registry's record of the call.
type CallEvent struct {
	Version      uint64        `json:"version"`
	Periods      []Period      `json:"periods"`
	Participants []Participant `json:"participants"`
}

// Period lasts from a start of the recording to its stop, which is 0 if there has been none.
type Period struct {
	StartedAtMs int64 `json:"started_at_ms"`
	StoppedAtMs int64 `json:"stopped_at_ms"`
}

// Participant has times of 0 until they have joined or left.
type Participant struct {
	ID         string `json:"id"`
	Name       string `json:"name"`
	Role       string `json:"role"`
	JoinedAtMs int64  `json:"joined_at_ms"`
	LeftAtMs   int64  `json:"left_at_ms"`
}

// ChatEvent is a message of the source's participant. Its repetitions have the same ID, unless that is "".
type ChatEvent struct {
	ID   string `json:"id"`
	Text string `json:"text"`
}

// TrackEvent describes a track of the source's participant.
type TrackEvent struct {
	ID    wire.TrackID `json:"id"`
	Label string       `json:"label"`
}
