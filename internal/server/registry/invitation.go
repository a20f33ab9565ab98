package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// ListAbsentInvitees returns the invited subjects that neither role's current instance has.
func (s *Session) ListAbsentInvitees() []string {
	if s.Invitation == nil {
		return nil
	}
	return slices.DeleteFunc([]string{s.Invitation.FieldSubject, s.Invitation.ExpertSubject}, func(subject string) bool {
		return subject == "" || subject == s.Field.GetSubject() || subject == s.Expert.GetSubject()
	})
}

// inviteParticipant records the participant's name in their session.
func (r *Registry) inviteParticipant(participant *CallParticipant) {
	session := r.findLiveSession(participant.SessionId)
	if session == nil {
		return
	}
	delete(r.preparation.encoded, session.Id)
	if session.Invitation == nil {
		session.Invitation = new(Invitation)
	}
	if participant.Role == wire.Role_FIELD {
		session.Invitation.FieldSubject = participant.Name
	} else {
		session.Invitation.ExpertSubject = participant.Name
	}
}
