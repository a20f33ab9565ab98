// Package registrystate converts the registry's record of a session for a history.
// It is a package of its own so that the checker does not import the registry.
package registrystate

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// Convert returns an empty state if session is nil.
func Convert(session *registry.Session) *history.RegistryState {
	if session == nil {
		return &history.RegistryState{}
	}
	state := &history.RegistryState{State: session.BuildUpdate(0).CloneVT(), FrozenTime: time.Duration(session.Freezes.GetTotalMs()) * time.Millisecond}
	for _, peer := range state.State.Peers {
		history.RemoveSecret(peer.Instance)
	}
	for _, attempt := range session.Attempts {
		state.Attempts = append(state.Attempts, history.Attempt{
			Epoch: wire.Epoch(attempt.Epoch), Step: attempt.Step, Outcome: attempt.Outcome,
		})
	}
	return state
}
