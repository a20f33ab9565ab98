package leader

import (
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

// fieldRegionFormat is the first registry format with Command.FieldRegion.
const fieldRegionFormat = 5

// getFieldRegion returns the region that was nearest to the technician when that was first known, or "".
func (s *session) getFieldRegion() string {
	if s.state.FieldRegion != "" || s.placement.location == nil {
		return s.state.FieldRegion
	}
	field := s.placement.location.peers[0]
	if roundTrips := field.GetMeasured().GetRoundTrips(); len(roundTrips) > 0 {
		return wire.TruncateText(roundTrips[0].Region, wire.MaxFreezeRelayIDSize)
	}
	if field.GetIsMeasuring() {
		return ""
	}
	return field.GetGatewayRegion()
}

// attachFieldRegion stores the region without a commit of its own. s may be nil.
func (s *session) attachFieldRegion(command *registry.Command) {
	if s != nil && s.state.FieldRegion == "" && command.FormatVersion >= fieldRegionFormat {
		command.FieldRegion = s.getFieldRegion()
	}
}
