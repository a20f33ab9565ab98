package registry

import "github.com/galewright/galewright/internal/wire"

// An instance that cannot read its store says nothing about the transfers of its role. They wait until it, or a
// successor, names a store, and fail only if that differs from the last known one.

// UnknownStoreFormat is the first format in which an instance may register with wire.Instance.IsStoreUnknown.
// Gateways refuse one until then, so no command of an earlier format has it.
const UnknownStoreFormat = uint32(format5)

var storeUnknown = Result{Code: wire.Result_STALE, Message: "the instance has not named its store yet"}

// AwaitsStore reports whether the current instance of role has yet to name its store.
func (s *Session) AwaitsStore(role wire.Role) bool {
	current := s.getParticipant(role)
	return current != nil && current.LastKnownStoreId != nil
}

// getKnownStoreID returns the newest store that an instance of the role has named, or "". p may be nil.
func (p *Participant) getKnownStoreID() string {
	if p != nil && p.LastKnownStoreId != nil {
		return *p.LastKnownStoreId
	}
	return p.GetPeer().GetInstance().GetStoreId()
}

// recordStore follows a change of the instance of current. knownID is getKnownStoreID from before that change.
func (m *mutation) recordStore(current *Participant, knownID string) {
	instance := current.Peer.Instance
	if instance.IsStoreUnknown {
		current.LastKnownStoreId = &knownID
		return
	}
	if current.LastKnownStoreId = nil; knownID != "" && knownID != instance.StoreId {
		m.abandonTransfersOfStore(current.Peer.Role)
	}
}

// nameStore applies a repeated registration of the current instance, which may have opened its store since.
func (m *mutation) nameStore(current *Participant, instance *wire.Instance) {
	if current.LastKnownStoreId == nil || instance.IsStoreUnknown {
		return
	}
	// Updates in flight share the peer.
	current.Peer = current.Peer.CloneVT()
	current.Peer.Instance = instance
	m.recordStore(current, *current.LastKnownStoreId)
	m.markChanged(&current.Version)
}
