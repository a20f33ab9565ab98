package wire

import "slices"

// CountUsablePaths returns the number of paths of kind that are not retired.
func (g *Grant) CountUsablePaths(kind PathKind) (count int) {
	for _, path := range g.GetPaths() {
		if path.GetKind() == kind && !path.Retired {
			count++
		}
	}
	return count
}

// HasSparePath reports whether a path of kind is not in use.
func (g *Grant) HasSparePath(kind PathKind) bool {
	for _, path := range g.GetPaths() {
		if path.GetKind() == kind && !path.InUse {
			return true
		}
	}
	return false
}

// GetMaxRelayCount returns how many usable relay paths the session keeps side by side.
func (g *Grant) GetMaxRelayCount() int {
	switch isRelayed := g.FindPath(PathID(g.GetActivePath())).GetKind() == PathKind_RELAY; {
	case isRelayed && g.KeepsThirdRelay:
		return 3
	case isRelayed || g.GetKeepsTwoRelays():
		return 2
	}
	return 1
}

// hasOnlyUsableRelays reports whether the session has count relay paths, of which none is retired.
func (g *Grant) hasOnlyUsableRelays(count int) bool {
	isRetiredRelay := func(path *Path) bool { return path.GetKind() == PathKind_RELAY && path.Retired }
	return g.CountUsablePaths(PathKind_RELAY) == count && !slices.ContainsFunc(g.GetPaths(), isRetiredRelay)
}

// LacksSecondRelay reports whether the session keeps two relay paths but has only one, which is usable.
func (g *Grant) LacksSecondRelay() bool { return g.GetKeepsTwoRelays() && g.hasOnlyUsableRelays(1) }

// LacksThirdRelay reports whether the session keeps three relay paths but has only two, which are usable.
func (g *Grant) LacksThirdRelay() bool { return g.GetMaxRelayCount() == 3 && g.hasOnlyUsableRelays(2) }

// AcceptsSparePath reports whether a spare path of kind may be added: there is none, it is the second or third relay
// path, or the paths of that kind besides the active one are retired, and no more than the session keeps.
func (g *Grant) AcceptsSparePath(kind PathKind) bool {
	inactiveCount, maxInactiveCount, areRetired := 0, 1, true
	if kind == PathKind_RELAY {
		maxInactiveCount = max(g.GetMaxRelayCount()-1, 1)
	}
	for _, path := range g.GetPaths() {
		if path.GetKind() == kind && path.Id != g.ActivePath {
			inactiveCount, areRetired = inactiveCount+1, areRetired && path.Retired
		}
	}
	return !g.HasSparePath(kind) || inactiveCount > 0 && inactiveCount <= maxInactiveCount && areRetired ||
		kind == PathKind_RELAY && (g.LacksSecondRelay() || g.LacksThirdRelay())
}

// GetPathKind returns the kind of the single path that s puts in use, if there is one.
func (s Step) GetPathKind() PathKind {
	switch s {
	case Step_PATH_RESTART:
		return PathKind_DIRECT
	case Step_RELAY_FALLBACK:
		return PathKind_RELAY
	}
	return PathKind_NO_PATH_KIND
}

// Proof is the evidence that completes an attempt.
type Proof uint8

// Values of Proof. Each except ProofAny is required only while its stream is expected.
const (
	// ProofAny is a fresh frame while video is on, and otherwise file progress or an answered heartbeat.
	ProofAny Proof = iota
	// ProofFileProgress needs newly acknowledged file bytes in addition.
	ProofFileProgress
	// ProofFreshFrame is one fresh frame. Only the expert may find that video is no longer expected.
	ProofFreshFrame
	// ProofMovingVideo is ProofFreshFrame at a sustained rate. Each occasional frame of a slow
	// link would otherwise end one attempt, and the gap after it begin the next.
	ProofMovingVideo
)

// GetRequiredProof returns what completes the attempt of g. It follows from the
// attempt's reason, so both peers agree on it, whatever each has observed since.
func (g *Grant) GetRequiredProof() Proof {
	switch g.GetReason() {
	case Reason_FILE_STALLED:
		return ProofFileProgress
	case Reason_VIDEO_STALLED, Reason_CAPTURE_FROZEN, Reason_DECODER_STALLED, Reason_PLAYER_STALLED:
		return ProofFreshFrame
	case Reason_VIDEO_LATE, Reason_LOW_BANDWIDTH:
		return ProofMovingVideo
	default:
		return ProofAny
	}
}
