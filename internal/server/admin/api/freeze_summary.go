package api

import "time"

// FreezeSummary sums the freezes that the cluster has recorded recently. Each list of groups has the worst first.
type FreezeSummary struct {
	Minutes          []FreezeMinute `json:"minutes"`
	Regions          []FreezeGroup  `json:"regions"`
	Relays           []FreezeGroup  `json:"relays"`
	Sites            []FreezeGroup  `json:"sites"`
	Sources          []FreezeGroup  `json:"sources"`
	MissingNodeCount int            `json:"missing_node_count"`
}

// FreezeMinute holds the freezes that started in one minute.
type FreezeMinute struct {
	Time    time.Time     `json:"time"`
	Regions []FreezeGroup `json:"regions"`
}

// FreezeGroup sums the freezes that share a region, relay, site or source. Name is empty for those without one.
type FreezeGroup struct {
	Name             string `json:"name"`
	Count            uint64 `json:"count"`
	FrozenMs         uint64 `json:"frozen_ms"`
	LongestMs        uint32 `json:"longest_ms"`
	LongestSessionID string `json:"longest_session_id"`
}
