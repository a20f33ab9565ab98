package client

import "github.com/galewright/galewright/internal/wire/roster"

// Participant is one person of a group call, as the SFU sees them. See docs/group-calls.md.
type Participant struct {
	// ID is the Message.Sender of the participant's messages. Name is text that the application has chosen.
	ID, Name string
	Role     Role
	State    ParticipantState
	// IsSelf is true for the user of this session.
	IsSelf             bool
	Muted, VideoPaused bool
	// HasPicture is true for an expert whose video is fresh, and for a technician whose video reaches the SFU.
	HasPicture bool
}

// ParticipantState is the type of Participant.State.
type ParticipantState string

// Values of Participant.State.
const (
	// ParticipantInvited has not joined yet.
	ParticipantInvited = ParticipantState(roster.StateInvited)
	// ParticipantConnected is heard by the SFU, and ParticipantDisconnected has joined but is not.
	ParticipantConnected    = ParticipantState(roster.StateConnected)
	ParticipantDisconnected = ParticipantState(roster.StateDisconnected)
	// ParticipantLeft has left or has been removed.
	ParticipantLeft = ParticipantState(roster.StateLeft)
)

// ListParticipants returns the newest known participants of a group call, and nil in a call between two devices.
func (s *Session) ListParticipants() []Participant {
	return exportParticipants(s.driver.ListParticipants())
}

func exportParticipants(participants []roster.Participant) []Participant {
	return convertSlice(participants, func(p roster.Participant) Participant {
		role := Expert
		if p.Role == "field" {
			role = Field
		}
		return Participant{
			ID: p.ID, Name: p.Name, Role: role, State: ParticipantState(p.State),
			IsSelf: p.IsSelf, Muted: p.Muted, VideoPaused: p.VideoPaused, HasPicture: p.HasPicture,
		}
	})
}
