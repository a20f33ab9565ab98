package api

import "github.com/galewright/galewright/internal/server/registry"

// Usage is the final usage of a call, or of a session without one.
type Usage struct {
	// DurationMs runs from the first join to the last leave.
	DurationMs    int64        `json:"duration_ms"`
	JoinCount     uint32       `json:"join_count"`
	ParticipantMs uint64       `json:"participant_ms"`
	RelayedBytes  RelayedBytes `json:"relayed_bytes"`
}

// RelayedBytes is what relays have sent, in total and by cause.
type RelayedBytes struct {
	Total            uint64 `json:"total"`
	NoDirectPath     uint64 `json:"no_direct_path"`
	DirectPathFailed uint64 `json:"direct_path_failed"`
	Standby          uint64 `json:"standby"`
}

// ConvertUsage returns the JSON form of usage.
func ConvertUsage(usage *registry.Usage) Usage {
	return Usage{
		DurationMs: usage.LastLeaveAtMs - usage.FirstJoinAtMs, JoinCount: usage.JoinCount, ParticipantMs: usage.ParticipantMs,
		RelayedBytes: RelayedBytes{
			Total:        usage.NoDirectPathBytes + usage.DirectPathFailedBytes + usage.StandbyBytes,
			NoDirectPath: usage.NoDirectPathBytes, DirectPathFailed: usage.DirectPathFailedBytes, Standby: usage.StandbyBytes,
		},
	}
}
