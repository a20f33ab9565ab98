package api

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// FreezeList holds a session's newest freezes, oldest first.
type FreezeList struct {
	Freezes []Freeze `json:"freezes"`
}

// Freeze is a gap between the expert's fresh frames or, without video, a stall of its other evidence.
type Freeze struct {
	StartedAt   time.Time   `json:"started_at"`
	DurationMs  uint32      `json:"duration_ms"`
	Cause       string      `json:"cause,omitempty"`
	Outcome     string      `json:"outcome"`
	Estimated   bool        `json:"estimated"`
	RouteBefore FreezeRoute `json:"route_before,omitzero"`
	RouteAfter  FreezeRoute `json:"route_after,omitzero"`
}

// Values of [Freeze.Outcome].
const (
	FreezeOpen       = "open"
	FreezeRecovered  = "recovered"
	FreezeUnfinished = "unfinished"
)

// FreezeRoute is the route that carried a session. Unknown parts are empty.
type FreezeRoute struct {
	PathKind     string `json:"path_kind,omitempty"`
	FieldUplink  string `json:"field_uplink,omitempty"`
	ExpertUplink string `json:"expert_uplink,omitempty"`
}

// ConvertFreeze returns the JSON form of a freeze of the registry.
func ConvertFreeze(freeze *wire.Freeze) Freeze {
	converted := Freeze{
		StartedAt: time.UnixMilli(max(freeze.StartedAtMs, 0)).UTC(), DurationMs: freeze.DurationMs,
		Cause: FormatEnum(freeze.Cause), Outcome: FreezeRecovered, Estimated: freeze.Estimated,
		RouteBefore: convertRoute(freeze.RouteBefore), RouteAfter: convertRoute(freeze.RouteAfter),
	}
	if freeze.Unfinished {
		converted.Outcome = FreezeUnfinished
	}
	return converted
}

func convertRoute(route *wire.FreezeRoute) FreezeRoute {
	return FreezeRoute{FormatEnum(route.GetPathKind()), route.GetFieldUplink(), route.GetExpertUplink()}
}
