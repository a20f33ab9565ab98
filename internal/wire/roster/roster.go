// Package roster defines the list of a group call's participants, which the SFU sends to each device as a reliable message.
package roster

import (
	"encoding/json"
	"slices"
)

// Topic is that of the message. An SFU forwards no device's message with this topic.
const Topic = "galewright/participants"

// maxLength keeps a list of the longest IDs and names, with every character escaped, within one message.
const maxLength = 28

// State tells whether a participant is in the call.
type State string

// Values of [Participant.State].
const (
	// StateInvited has not joined yet.
	StateInvited State = "invited"
	// StateConnected is heard by the SFU, and StateDisconnected has joined but is not.
	StateConnected    State = "connected"
	StateDisconnected State = "disconnected"
	StateLeft         State = "left"
)

// Participant is one entry of the list. client.Participant documents the fields.
type Participant struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	// Role is "field" or "expert".
	Role        string `json:"role"`
	State       State  `json:"state"`
	IsSelf      bool   `json:"isSelf"`
	Muted       bool   `json:"muted"`
	VideoPaused bool   `json:"videoPaused"`
	HasPicture  bool   `json:"hasPicture"`
	// Speaker is the wire.AudioPacket.Speaker of the participant's speech.
	Speaker uint8 `json:"speaker"`
}

// Truncate removes the first participants who have left from a list that is too long. It modifies participants.
func Truncate(participants []Participant) []Participant {
	excessCount := len(participants) - maxLength
	return slices.DeleteFunc(participants, func(participant Participant) bool {
		isRemoved := excessCount > 0 && participant.State == StateLeft
		if isRemoved {
			excessCount--
		}
		return isRemoved
	})
}

// Encode returns the payload of the message.
func Encode(participants []Participant) []byte {
	encoded, _ := json.Marshal(participants) // Strings, integers and booleans have no failure case.
	return encoded
}

// Parse reverses [Encode].
func Parse(payload []byte) (participants []Participant, err error) {
	err = json.Unmarshal(payload, &participants)
	return participants, err
}
