package leader

import (
	"slices"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// A relay needs the expert's ICE credentials to follow the field peer to a new address. The description that holds them is
// forwarded without waiting for their commit, but its acknowledgement waits. So the expert repeats it if the commit is lost.

// descriptionState is what this leader has seen of the expert's descriptions of one relay path.
type descriptionState struct {
	path uint32
	// storedSequence is that of the newest description whose credentials, if any, are committed.
	storedSequence uint32
	// deferredAcknowledgement is the field peer's, of a later description, or nil.
	deferredAcknowledgement *wire.Description
}

// loadDescriptionState returns nil unless path is a live relay path.
func (s *session) loadDescriptionState(path uint32) *descriptionState {
	if placement := s.state.FindPlacement(path); placement == nil || placement.Config.Kind != wire.PathKind_RELAY {
		return nil
	}
	s.descriptions = slices.DeleteFunc(s.descriptions, func(d descriptionState) bool { return s.state.FindPlacement(d.path) == nil })
	index := slices.IndexFunc(s.descriptions, func(d descriptionState) bool { return d.path == path })
	if index < 0 {
		index, s.descriptions = len(s.descriptions), append(s.descriptions, descriptionState{path: path})
	}
	return &s.descriptions[index]
}

// storeCredentials takes a description of the expert, for a live path.
func (s *session) storeCredentials(description *wire.Description) {
	placement := s.state.FindPlacement(description.Path)
	isStored := placement.IceUfrag == description.IceUfrag && placement.IcePassword == description.IcePassword
	if placement.Config.Kind != wire.PathKind_RELAY || description.IceUfrag == "" || isStored {
		s.recordStoredDescription(description)
		return
	}
	credentials := &wire.Description{Path: description.Path, IceUfrag: description.IceUfrag, IcePassword: description.IcePassword}
	s.shard.proposeCommand(&registry.Command{SessionId: s.state.Id, SetCredentials: credentials}, func(_ registry.Result, err error) {
		if err == nil {
			s.updateReservation()
			s.recordStoredDescription(description)
		}
	})
}

func (s *session) recordStoredDescription(description *wire.Description) {
	state := s.loadDescriptionState(description.Path)
	if state == nil {
		return
	}
	state.storedSequence = max(state.storedSequence, description.Sequence)
	if deferred := state.deferredAcknowledgement; deferred != nil && deferred.Sequence <= state.storedSequence {
		state.deferredAcknowledgement = nil
		signal := &wire.Signal{Acknowledgements: []*wire.Description{deferred}}
		s.sendMessage(s.getPeer(wire.Role_EXPERT).socket, &wire.ServerMessage{Signal: signal})
	}
}

// deferAcknowledgement takes one of the field peer, and reports whether it must not be forwarded yet.
func (s *session) deferAcknowledgement(acknowledgement *wire.Description) bool {
	state := s.loadDescriptionState(acknowledgement.Path)
	if state == nil || acknowledgement.Sequence <= state.storedSequence {
		return false
	}
	state.deferredAcknowledgement = &wire.Description{Path: acknowledgement.Path, Sequence: acknowledgement.Sequence}
	return true
}
