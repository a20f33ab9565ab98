package native

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

// ListParticipants returns the SFU's newest list, or nil outside a group call. The caller must not modify it.
func (s *Session) ListParticipants() []roster.Participant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.application.participants
}

// deliverRosterLocked uses the queue of the messages, so that the application knows each sender by the time of their message.
func (a *applicationOutput) deliverRosterLocked(message wire.Message) {
	s := a.session
	if participants, err := roster.Parse(message.Payload); err == nil {
		a.participants = participants
		postEvent(&a.messages.tasks, s.config.Events.ParticipantsChanged, participants)
	}
	a.messages.tasks.post(s.markMessageConsumed)
}

// selectAudioCallbackLocked returns the callback that takes packet, or nil.
func (a *applicationOutput) selectAudioCallbackLocked(packet wire.AudioPacket) func(wire.AudioPacket) {
	events := &a.session.config.Events
	index := slices.IndexFunc(a.participants, func(p roster.Participant) bool { return p.Speaker == packet.Speaker })
	if packet.Speaker == 0 {
		return events.AudioReceived
	}
	// A direct leg works without the SFU's list.
	participantID := a.session.engine.FindDirectPeer(packet.Speaker)
	if index >= 0 {
		participantID = a.participants[index].ID
	} else if participantID == "" {
		return nil
	}
	return func(packet wire.AudioPacket) { events.ParticipantAudioReceived(participantID, packet) }
}
