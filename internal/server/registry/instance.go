package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

func (m *mutation) registerInstance(command *RegisterInstance) Result {
	role, instance := command.Role, command.Instance
	previous := m.session.getParticipant(role)
	switch {
	case m.session.IsCurrentInstance(role, instance.Id):
		if m.session.NeedsStartTime(role) && command.AgeMs != nil {
			m.recordStartTime(previous, command)
		}
		return applied
	case previous != nil && previous.hasReplaced(command):
		return instanceReplaced
	case m.session.HasEnded():
		return sessionEnded
	case command.WasRegistered:
		return instanceNotFound
	case m.session.isTokenRevoked(command):
		return tokenRevoked
	}
	if result := previous.checkStartOrder(command, m.format, m.timeMs); result.Code != wire.Result_APPLIED {
		return result
	}
	participant := &Participant{Subject: command.Subject, Peer: &wire.Peer{
		Role: role, Instance: instance,
		Generation: previous.GetPeer().GetGeneration() + 1, Intent: previous.GetPeer().GetIntent(),
	}}
	m.recordStartTime(participant, command)
	if m.format > format1 {
		participant.RegisteredVersion = m.version
	}
	if m.format >= format3 {
		participant.Site = command.Site
	}
	if m.format >= format4 {
		m.session.MaxTokenIssuedAt = max(m.session.MaxTokenIssuedAt, command.TokenIssuedAt)
	}
	if previous != nil {
		replaced := slices.DeleteFunc(
			previous.listInstances(), func(old *wire.Instance) bool { return outranks(instance, old) },
		)
		participant.Replaced = replaced[max(0, len(replaced)-maxReplacedCount):]
		if previous.Peer.Instance.StoreId != instance.StoreId {
			m.abandonTransfersOfStore(role)
		} else {
			participant.LastFreezeSequence = previous.LastFreezeSequence
		}
	}
	if role == wire.Role_FIELD {
		m.session.Field = participant
	} else {
		m.session.Expert = participant
		if m.expertReplaced(); m.format >= format4 && m.session.RecoveredEpoch != 0 {
			m.loadFreezeLog().HasEarlierPicture = true
		}
	}
	m.session.ActiveClockMs = m.clockMs
	m.markChanged(&participant.Version)
	return applied
}

// hasReplaced reports whether the instance of command, which is not the current
// one, precedes it.
func (p *Participant) hasReplaced(command *RegisterInstance) bool {
	isStoreRemembered := false
	for _, known := range p.listInstances() {
		if known.Id == command.Instance.Id || outranks(known, command.Instance) {
			return true
		}
		isStoreRemembered = isStoreRemembered || known.StoreId == command.Instance.StoreId
	}
	// A store that has seen the session but is missing from a full list was evicted from it.
	return command.SessionKnown && !isStoreRemembered && len(p.Replaced) == maxReplacedCount
}

// listInstances returns the remembered instances, the current one last.
func (p *Participant) listInstances() []*wire.Instance {
	return append(slices.Clone(p.Replaced), p.Peer.Instance)
}

// outranks reports whether newer started after older on the same store.
func outranks(newer, older *wire.Instance) bool {
	return newer.StoreId == older.StoreId && newer.StartCount > older.StartCount
}
