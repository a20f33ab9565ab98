package dataplane

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/engine/dataplane/route"
	"github.com/galewright/galewright/internal/wire"
)

// RecordingUplinks selects the uplinks that carry a recording's uploads. The zero value selects all that are not metered.
type RecordingUplinks struct {
	// IsRestricted omits those that Names lacks. It is for a platform that does not know the cost of each uplink.
	IsRestricted bool
	Names        []string
	// IncludesMetered is the user's consent to every uplink that may carry files.
	IncludesMetered bool
}

// SetRecordingUplinks takes effect at the next Advance.
func (p *Plane) SetRecordingUplinks(uplinks RecordingUplinks) { p.recordingUplinks = uplinks }

func (u *RecordingUplinks) includesRoute(via *route.Route) bool {
	return u.IncludesMetered || via.GetCost() != wire.CostMetered && (!u.IsRestricted || slices.Contains(u.Names, via.GetUplink()))
}
