package api

import (
	"strings"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// FreezeList holds a session's newest freezes, oldest first.
type FreezeList struct {
	Freezes []Freeze `json:"freezes"`
	// Absences are the other gaps between the expert's pictures.
	Absences []Absence `json:"absences,omitempty"`
}

// Absence is a time in which no program of the expert ran, and that is too long for a reload.
type Absence struct {
	StartedAt   time.Time `json:"started_at"`
	DurationMs  uint32    `json:"duration_ms"`
	Approximate bool      `json:"approximate,omitempty"`
}

// ConvertAbsence returns the JSON form of an absence of the registry.
func ConvertAbsence(absence *wire.Freeze) Absence {
	return Absence{convertStart(absence), absence.DurationMs, absence.IsApproximate}
}

// Freeze is a gap between the new pictures that the expert is shown or, without video, a stall of its other evidence.
type Freeze struct {
	// ID is 0 for a freeze in progress, and for a record of an earlier release. Revision counts the changes of a record.
	ID          uint64      `json:"id,omitempty"`
	Revision    uint32      `json:"revision,omitempty"`
	StartedAt   time.Time   `json:"started_at"`
	DurationMs  uint32      `json:"duration_ms"`
	Cause       string      `json:"cause,omitempty"`
	Source      string      `json:"source,omitempty"`
	EndedBy     string      `json:"ended_by,omitempty"`
	Explanation string      `json:"explanation,omitempty"`
	Outcome     string      `json:"outcome"`
	Estimated   bool        `json:"estimated"`
	Approximate bool        `json:"approximate,omitempty"`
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
	RelayID      string `json:"relay_id,omitempty"`
}

var freezeSourceTexts = map[wire.FreezeSource]string{
	wire.FreezeSource_FIELD_OFFLINE:     "The technician was offline.",
	wire.FreezeSource_FIELD_CAMERA:      "The technician's camera stopped.",
	wire.FreezeSource_EXPERT_OFFLINE:    "The expert was offline.",
	wire.FreezeSource_EXPERT_AWAY:       "The expert's app was reloaded or suspended.",
	wire.FreezeSource_EXPERT_HANDOVER:   "Another expert or another device took over the call.",
	wire.FreezeSource_EXPERT_DISPLAY:    "The expert's device did not show the video that it received.",
	wire.FreezeSource_RELAY_LOST:        "Both users were online, but the relay stopped delivering.",
	wire.FreezeSource_DIRECT_ROUTE_LOST: "Both users were online, but their direct route stopped delivering.",
	wire.FreezeSource_POOR_LINK:         "The link was too slow or lossy for video.",
}

var freezeEndTexts = map[wire.FreezeEnd]string{
	wire.FreezeEnd_CONNECTION_RETURNED: "The connection came back.",
	wire.FreezeEnd_OTHER_ROUTE:         "The call moved to another route.",
	wire.FreezeEnd_RECOVERY_STEP:       "Automatic recovery reconnected the call.",
	wire.FreezeEnd_FIELD_RESTARTED:     "The technician opened the call again.",
	wire.FreezeEnd_EXPERT_RETURNED:     "The expert came back.",
	wire.FreezeEnd_HANDOVER_COMPLETED:  "The picture appeared there.",
	wire.FreezeEnd_DEVICE_RESUMED:      "The device started again.",
	wire.FreezeEnd_CALL_ENDED:          "The call ended before the picture returned.",
	wire.FreezeEnd_EXPERT_LEFT:         "The expert left before the picture returned.",
}

// ConvertFreeze returns the JSON form of a freeze of the registry.
func ConvertFreeze(freeze *wire.Freeze) Freeze {
	converted := Freeze{
		ID: freeze.Id, Revision: freeze.Revision, StartedAt: convertStart(freeze), DurationMs: freeze.DurationMs,
		Cause: FormatEnum(freeze.Cause), Outcome: FreezeRecovered, Estimated: freeze.Estimated,
		Source: FormatEnum(freeze.Source), EndedBy: FormatEnum(freeze.EndedBy),
		Explanation: strings.TrimSpace(freezeSourceTexts[freeze.Source] + " " + freezeEndTexts[freeze.EndedBy]),
		RouteBefore: convertRoute(freeze.RouteBefore), RouteAfter: convertRoute(freeze.RouteAfter),
	}
	if converted.Approximate = freeze.IsApproximate; converted.Approximate {
		converted.Explanation = strings.TrimSpace(converted.Explanation + " Its start or its end was not observed.")
	}
	if freeze.Unfinished {
		converted.Outcome = FreezeUnfinished
	}
	return converted
}

// maxJSONTimeMs is the last Unix time that RFC 3339 can express. Registries of format 3 can hold later ones.
const maxJSONTimeMs = 253_402_300_799_999

func convertStart(freeze *wire.Freeze) time.Time {
	return time.UnixMilli(min(max(freeze.GetWallStartMs(), 0), maxJSONTimeMs)).UTC()
}

func convertRoute(route *wire.FreezeRoute) FreezeRoute {
	return FreezeRoute{
		FormatEnum(route.GetPathKind()), route.GetFieldUplink(), route.GetExpertUplink(), route.GetRelayId(),
	}
}
