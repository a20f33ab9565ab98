package api

import "time"

// FreezeSummary sums the stored and open freezes that overlap a recent period. Each list has the most frozen time first.
type FreezeSummary struct {
	Minutes []FreezeMinute `json:"minutes"`
	Total   FreezeFigures  `json:"total"`
	Regions []FreezeGroup  `json:"regions"`
	Relays  []FreezeGroup  `json:"relays"`
	Sites   []FreezeGroup  `json:"sites"`
	Sources []FreezeGroup  `json:"sources"`
	// WorstCalls holds the calls with the most frozen time, and those with the longest freezes.
	WorstCalls []FrozenCall `json:"worst_calls"`
	// Complete is false if any of the following fields is set.
	Complete          bool `json:"complete"`
	MissingShardCount int  `json:"missing_shard_count"`
	// MissingNodeCount counts the leaders of the missing shards, and one for all that have none.
	MissingNodeCount int `json:"missing_node_count"`
	// CompleteSince is set if the deletion of ended sessions, or a restore, may have removed earlier freezes of the period.
	CompleteSince time.Time `json:"complete_since,omitzero"`
	// TruncatedSessionCount counts the sessions that have had more freezes in the period than a session keeps.
	TruncatedSessionCount uint64 `json:"truncated_session_count"`
	// GroupsTruncated means that a shard has omitted its least frozen groups, so that a group's figures are lower bounds.
	GroupsTruncated bool `json:"groups_truncated"`
}

// FreezeMinute holds the freezes that started in one minute.
type FreezeMinute struct {
	Time    time.Time     `json:"time"`
	Regions []FreezeGroup `json:"regions"`
}

// FreezeFigures sums freezes. An open one counts with its duration so far.
type FreezeFigures struct {
	Count            uint64 `json:"count"`
	OpenCount        uint64 `json:"open_count"`
	ApproximateCount uint64 `json:"approximate_count"`
	FrozenMs         uint64 `json:"frozen_ms"`
	LongestMs        uint32 `json:"longest_ms"`
}

// FreezeGroup sums the freezes that share a region, relay, site or source. Name is empty for those without one.
type FreezeGroup struct {
	FreezeFigures
	Name             string `json:"name"`
	LongestSessionID string `json:"longest_session_id"`
}

// FrozenCall sums one session's freezes in the period. The figures in Session cover its whole life.
type FrozenCall struct {
	FreezeFigures
	Session SessionSummary `json:"session"`
}
