package registry

import "github.com/galewright/galewright/internal/wire"

// HasEnded reports whether the session has ended.
func (s *Session) HasEnded() bool { return s.EndReason != wire.Reason_NO_REASON }

// GetPeer returns the current instance and intent of role, or nil.
func (s *Session) GetPeer(role wire.Role) *wire.Peer { return s.getParticipant(role).GetPeer() }

// IsCurrentInstance reports whether instanceID is the newest instance of role. s may be nil.
func (s *Session) IsCurrentInstance(role wire.Role, instanceID uint64) bool {
	peer := s.GetPeer(role)
	return peer != nil && peer.Instance.Id == instanceID
}

// IsAdmitted reports whether the grant names the current instance of role.
func (s *Session) IsAdmitted(role wire.Role) bool {
	peer := s.GetPeer(role)
	return peer != nil && peer.Generation == s.Grant.GetGeneration(role)
}

// FindPlacement returns the placement of a live path, or nil.
func (s *Session) FindPlacement(pathID uint32) *Placement {
	for _, placement := range s.Placements {
		if placement.Config.Id == pathID {
			return placement
		}
	}
	return nil
}

// BuildUpdate returns every change after baseVersion. The update shares memory
// with the session, so the caller must encode it before the next command.
func (s *Session) BuildUpdate(baseVersion uint64) *wire.Update {
	update := s.buildUpdateWithoutTransfers(baseVersion)
	for _, transfer := range s.Transfers {
		if transfer.Version > baseVersion {
			update.Transfers = append(update.Transfers, transfer)
		}
	}
	return update
}

func (s *Session) buildUpdateWithoutTransfers(baseVersion uint64) *wire.Update {
	update := &wire.Update{BaseVersion: min(baseVersion, s.Version), Version: s.Version, EndReason: s.EndReason}
	update.DepartureReason = s.DepartureReason
	update.LostCancellations, update.ApprovedTransfers = s.LostCancellations, s.ApprovedTransfers
	if s.Grant.Version > baseVersion {
		update.Grant = s.Grant
	}
	if s.Legs.GetVersion() > baseVersion {
		update.Legs = s.Legs
	}
	for _, placement := range s.Placements {
		if placement.Version > baseVersion {
			update.PathConfigs = append(update.PathConfigs, placement.Config)
		}
	}
	for _, participant := range []*Participant{s.Field, s.Expert} {
		if participant.GetVersion() > baseVersion {
			update.Peers, update.CreatedAtMs = append(update.Peers, participant.Peer), s.CreatedAtMs
			update.MinTokenIssuedAt = s.MinTokenIssuedAt
		}
	}
	return update
}

// PrecedesInstance reports whether transfer finished before the current instance of role registered.
func (s *Session) PrecedesInstance(transfer *wire.Transfer, role wire.Role) bool {
	return transfer.State.IsTerminal() && transfer.Version < s.getParticipant(role).GetRegisteredVersion()
}

func (s *Session) getParticipant(role wire.Role) *Participant {
	if role == wire.Role_FIELD {
		return s.GetField()
	}
	return s.GetExpert()
}

func (s *Session) areBothAdmitted() bool {
	return s.IsAdmitted(wire.Role_FIELD) && s.IsAdmitted(wire.Role_EXPERT)
}
