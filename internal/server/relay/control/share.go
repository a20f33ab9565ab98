package control

import "time"

// ShareHalfLife exceeds a restart of all signaling nodes. It is also about the time in which an operator replaces lost relays.
const ShareHalfLife = 2 * time.Minute

// GetRemainingShare returns the part of share that a relay may spend when it has heard no shard leader for silence.
// Nothing distinguishes a relay that is cut off from one that is gone, so both lose their shares, down to one admission a second.
func GetRemainingShare(share uint32, silence time.Duration) uint32 {
	return max(share>>(max(silence, 0)/ShareHalfLife), min(share, 1))
}
