package registry

import "github.com/galewright/galewright/internal/wire"

// findRequiredGeneration returns wire.Peer.RequiredGeneration for instance, which follows previous. That may be nil.
func (s *Session) findRequiredGeneration(previous *Participant, instance *wire.Instance) uint64 {
	switch {
	case previous == nil:
		return 0
	case s.precedesRollback(previous.RegisteredVersion):
		// A lost commit may have registered another device. No store has the generation of instance itself.
		return previous.Peer.Generation + 1
	case !outranks(instance, previous.Peer.Instance):
		return previous.Peer.Generation
	case previous.Peer.RequiredGeneration != nil:
		return *previous.Peer.RequiredGeneration
	case len(previous.Replaced) == 0:
		// An earlier format has registered previous, and no other store.
		return 0
	default:
		return previous.Peer.Generation
	}
}
