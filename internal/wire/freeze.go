package wire

import (
	"crypto/sha256"
	"fmt"
	"time"
)

const (
	// MinFreezeDuration is the shortest gap that is a freeze.
	MinFreezeDuration = time.Second
	// MaxReloadDuration is the longest time without an expert that is part of a freeze. A longer one is an absence.
	MaxReloadDuration = 15 * time.Second
	// MaxFreezeCount limits the freezes that a request holds, and that a session keeps.
	MaxFreezeCount = 64
	// MaxFreezeAgeMs limits the time from the start of a freeze to its report. It is 49 days, the longest duration.
	MaxFreezeAgeMs int64 = 1 << 32
	// MaxFreezeSize limits the encoded bytes of a reported freeze.
	MaxFreezeSize = 256
	// MaxUplinkNameSize limits the bytes of an uplink's name in a [FreezeRoute]. It holds an IPv6 address.
	MaxUplinkNameSize = 40
	// MaxFreezeRelayIDSize limits the bytes of the relay's ID in a [FreezeRoute].
	MaxFreezeRelayIDSize = 40
)

// AbbreviateRelayID returns id within MaxFreezeRelayIDSize. A longer one ends in a digest, so that it stays distinct.
func AbbreviateRelayID(id string) string {
	if len(id) <= MaxFreezeRelayIDSize {
		return id
	}
	suffix := fmt.Sprintf("~%.6x", sha256.Sum256([]byte(id)))
	return TruncateText(id, MaxFreezeRelayIDSize-len(suffix)) + suffix
}

// GetEndedAtMs returns the end of the freeze, on the clock of its start, or 0 if f is nil.
func (f *Freeze) GetEndedAtMs() int64 { return f.GetStartedAtMs() + int64(f.GetDurationMs()) }

// GetWallStartMs returns the start of a record or an estimate as Unix time, or 0 if f is nil.
func (f *Freeze) GetWallStartMs() int64 { return f.GetStartedAtMs() + f.GetClockOffsetMs() }

// GetUsualEnd returns what ends a freeze of s if neither the route nor an instance changes.
func (s FreezeSource) GetUsualEnd() FreezeEnd {
	switch s {
	case FreezeSource_FIELD_CAMERA, FreezeSource_EXPERT_DISPLAY:
		return FreezeEnd_DEVICE_RESUMED
	case FreezeSource_EXPERT_AWAY:
		return FreezeEnd_EXPERT_RETURNED
	case FreezeSource_EXPERT_HANDOVER:
		return FreezeEnd_HANDOVER_COMPLETED
	default:
		return FreezeEnd_CONNECTION_RETURNED
	}
}
