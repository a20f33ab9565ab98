package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
)

// recordOpenedStore commits the store that the current instance of forward names, if it registered without one.
// Each forward repeats that until it has succeeded. An instance has few, because its files wait meanwhile.
func (s *session) recordOpenedStore(forward *nodewire.Forward, receivedAt time.Time) {
	if identity := forward.Socket; s.state.AwaitsStore(identity.Role) && !identity.Instance.IsStoreUnknown {
		command := s.shard.buildRegistration(forward, receivedAt)
		command.Register.WasRegistered = true
		s.shard.proposeCommand(command, func(registry.Result, error) {})
	}
}
