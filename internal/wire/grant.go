package wire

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

// AcceptsSparePath reports whether a spare path of kind may be added: there is none,
// or a retired one is the only path of that kind besides the active path.
func (g *Grant) AcceptsSparePath(kind PathKind) bool {
	inactiveCount, isRetired := 0, false
	for _, path := range g.GetPaths() {
		if path.GetKind() == kind && path.Id != g.ActivePath {
			inactiveCount, isRetired = inactiveCount+1, path.Retired
		}
	}
	return !g.HasSparePath(kind) || inactiveCount == 1 && isRetired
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
