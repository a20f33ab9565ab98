package video

import "slices"

const (
	// recentFingerprintCount exceeds the buffers of a capture driver, which may return them in turn when it hangs.
	// A longer loop is more likely an animation or a recording, so it is only unverified.
	recentFingerprintCount = 60
	// Every samplingInterval-th new picture is remembered for longer, which reveals loops of up to 2,048 pictures.
	samplingInterval, sampledFingerprintCount = 16, 128
)

// fingerprintHistory finds pictures that the camera has already produced. The zero value is empty.
type fingerprintHistory struct {
	// recent holds the newest distinct fingerprints, and sampled every samplingInterval-th of them.
	recent, sampled []uint64
	// newCount counts the new pictures. The camera loops until it reaches loopEndCount.
	newCount, loopEndCount int
}

// addFingerprint reports whether fingerprint differs from the recent ones.
func (h *fingerprintHistory) addFingerprint(fingerprint uint64) (isNew bool) {
	if slices.Contains(h.recent, fingerprint) {
		return false
	}
	if h.newCount++; slices.Contains(h.sampled, fingerprint) {
		h.loopEndCount = h.newCount + 2*samplingInterval
	}
	if h.recent = appendFingerprint(h.recent, fingerprint, recentFingerprintCount); h.newCount%samplingInterval == 0 {
		h.sampled = appendFingerprint(h.sampled, fingerprint, sampledFingerprintCount)
	}
	return true
}

// isLooping reports whether the camera replays more pictures than a driver buffers, as from a recording.
func (h *fingerprintHistory) isLooping() bool { return h.newCount < h.loopEndCount }

func appendFingerprint(fingerprints []uint64, fingerprint uint64, maxCount int) []uint64 {
	return append(slices.Delete(fingerprints, 0, max(len(fingerprints)+1-maxCount, 0)), fingerprint)
}
