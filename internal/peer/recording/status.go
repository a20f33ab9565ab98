package recording

import (
	"encoding/json"

	"github.com/galewright/galewright/internal/wire"
)

// Topic is that of the reliable message with a [Status]. An SFU forwards no device's message with this topic.
const Topic = "galewright/recording"

// Status is what one SFU tells one device. It sends one to each new instance of a call that has ever recorded, one at each
// start and stop, and one to the technician after each stored segment. A device gets them from its standby SFU too.
type Status struct {
	// IsRecording counts if Sequence, which rises with each start and stop, is at least that of every earlier status.
	IsRecording bool   `json:"isRecording"`
	Sequence    uint32 `json:"sequence"`
	// Instance and ClockOriginUs are those of [Source] for the receiver. ClockOriginUs is 0 until the SFU has had media from it.
	Instance      uint64 `json:"instance,string"`
	ClockOriginUs int64  `json:"clockOriginUs"`
	// Stored has the newest intervals that are durable. They only ever grow, so the device keeps the union of all statuses.
	Stored []StoredInterval `json:"stored,omitempty"`
	// SettledUs is the capture time before which this SFU will store no more video. What Stored lacks before it must be uploaded.
	SettledUs int64 `json:"settledUs"`
}

// StoredInterval is a span of the receiver's capture times, inclusive at both ends. One of video begins with a keyframe, and has no gap.
type StoredInterval struct {
	// IsSpeech is true for the receiver's speech, and false for the main encoding of Track.
	IsSpeech bool         `json:"isSpeech,omitempty"`
	Track    wire.TrackID `json:"track"`
	StartUs  int64        `json:"startUs"`
	EndUs    int64        `json:"endUs"`
}

// Encode returns the payload of the message.
func (s Status) Encode() []byte {
	encoded, _ := json.Marshal(s) // Integers and booleans have no failure case.
	return encoded
}

// ParseStatus reverses [Status.Encode].
func ParseStatus(payload []byte) (status Status, err error) {
	err = json.Unmarshal(payload, &status)
	return status, err
}
