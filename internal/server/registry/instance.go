package registry

import (
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

func (m *mutation) registerInstance(command *RegisterInstance) Result {
	role, instance := command.Role, command.Instance
	previous, wasAwaited := m.session.getParticipant(role), m.session.AwaitsReturn(role)
	tokenResult := m.registry.checkToken(m.session, command)
	switch {
	case m.session.IsCurrentInstance(role, instance.Id):
		if wasAwaited && tokenResult.Code != wire.Result_APPLIED {
			return tokenResult
		} else if wasAwaited {
			m.recordReturn(role)
		}
		if m.session.NeedsStartTime(role) && command.AgeMs != nil {
			m.recordStartTime(previous, command)
		}
		m.nameStore(previous, instance)
		return applied
	case previous != nil && previous.hasReplaced(command):
		return instanceReplaced
	case m.session.HasEnded():
		return sessionEnded
	case command.WasRegistered:
		return instanceNotFound
	case tokenResult.Code != wire.Result_APPLIED:
		return tokenResult
	case role == m.session.SfuRole && command.Subject != SFUSubject:
		return roleReserved
	}
	if result := previous.checkStartOrder(command, m.format, m.readStartClock()); result.Code != wire.Result_APPLIED {
		return result
	}
	participant := &Participant{Subject: command.Subject, Peer: &wire.Peer{
		Role: role, Instance: instance,
		Generation: previous.GetPeer().GetGeneration() + 1, Intent: previous.GetPeer().GetIntent(),
	}}
	m.recordStartTime(participant, command)
	if !m.rules.omitsRequiredGeneration {
		participant.Peer.RequiredGeneration = new(m.session.findRequiredGeneration(previous, instance))
	}
	if !m.rules.omitsRegisteredVersion {
		participant.RegisteredVersion = m.version
	}
	if !m.rules.omitsSite {
		participant.Site = command.Site
	}
	if !m.rules.ignoresTokenAge {
		m.session.MaxTokenIssuedAt = max(m.session.MaxTokenIssuedAt, command.TokenIssuedAt)
	}
	if previous != nil {
		replaced := slices.DeleteFunc(
			previous.listInstances(), func(old *wire.Instance) bool { return outranks(instance, old) },
		)
		participant.Replaced = replaced[max(0, len(replaced)-maxReplacedCount):]
		if previous.Peer.Instance.StoreId == instance.StoreId {
			participant.LastFreezeSequence = previous.LastFreezeSequence
		}
	}
	m.recordStore(participant, previous.getKnownStoreID())
	if role == wire.Role_FIELD {
		m.session.Field = participant
	} else {
		m.session.Expert = participant
		m.observeRegistration(previous)
	}
	if wasAwaited {
		m.recordReturn(role)
	}
	m.markActive(role)
	m.recordJoin(role, instance)
	m.beginAttendance(role, command.Subject)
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
