package wire

// Other returns the role of the other peer.
func (r Role) Other() Role {
	if r == Role_FIELD {
		return Role_EXPERT
	}
	return Role_FIELD
}

// FindPath returns the live path with the given ID, or nil.
func (g *Grant) FindPath(id PathID) *Path {
	for _, path := range g.GetPaths() {
		if PathID(path.GetId()) == id {
			return path
		}
	}
	return nil
}

// GetGeneration returns the generation of role's instance that the grant admits.
func (g *Grant) GetGeneration(role Role) uint64 {
	if role == Role_FIELD {
		return g.GetFieldGeneration()
	}
	return g.GetExpertGeneration()
}

// IsNewerThan reports whether i replaces other. Either may be nil.
func (i *Intent) IsNewerThan(other *Intent) bool {
	if i.GetGeneration() != other.GetGeneration() {
		return i.GetGeneration() > other.GetGeneration()
	}
	return i.GetSequence() > other.GetSequence()
}

// GetOrigin returns why setting, which is MUTE or PAUSE_VIDEO, is set in i, which may be nil, as a user is told.
// It is USER if the setting is not set, and never UNPROVEN_AFTER_STOP.
func (i *Intent) GetOrigin(setting Setting) ChoiceOrigin {
	isSet, origin := i.GetMuted(), i.GetMuteOrigin()
	if setting == Setting_PAUSE_VIDEO {
		isSet, origin = i.GetVideoPaused(), i.GetPauseOrigin()
	}
	switch {
	case !isSet || i.OriginGeneration != i.Generation:
		return ChoiceOrigin_USER
	case origin == ChoiceOrigin_UNPROVEN_AFTER_STOP:
		return ChoiceOrigin_UNPROVEN
	default:
		return origin
	}
}

// UnconfirmedFailureSuffix ends the failure of a transfer whose receiver may have published the file.
const UnconfirmedFailureSuffix = "; the file is either complete or absent"

// IsTerminal reports whether a transfer in state s can no longer change.
func (s TransferState) IsTerminal() bool { return s >= TransferState_TRANSFER_COMPLETED }

// IsFinal reports whether r ends its request.
func (r Result) IsFinal() bool {
	return r == Result_APPLIED || r == Result_STALE || r == Result_INVALID
}

// NeedsAdmission reports whether r is a join, a rejoin or a relay allocation.
func (r *Request) NeedsAdmission() bool {
	begin := r.GetBeginAttempt()
	return begin.GetStep() == Step_REJOIN ||
		begin.GetStep() == Step_RELAY_FALLBACK && begin.GetUsePath() == 0 ||
		r.GetAddPath().GetKind() == PathKind_RELAY
}
