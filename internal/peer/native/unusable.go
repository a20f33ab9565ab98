package native

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/engine/dataplane"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// UnusableUplink is an uplink to which the call cannot move.
type UnusableUplink struct {
	Name   string
	Cost   wire.UplinkCost
	Detail string
}

// ListUnusableUplinks returns the uplinks on which no route has opened, although one answers on another uplink.
func (s *Session) ListUnusableUplinks(routes []dataplane.RouteStatistics) []UnusableUplink {
	if !slices.ContainsFunc(routes, func(r dataplane.RouteStatistics) bool { return r.State != dataplane.RouteSilent }) {
		return nil
	}
	var unusable []UnusableUplink
	for rank, uplink := range s.config.Access.ListInternetUplinks() {
		if slices.ContainsFunc(routes, func(r dataplane.RouteStatistics) bool { return r.Uplink == uplink.Name }) {
			continue
		}
		detail := "Neither the other peer nor a relay has answered on this uplink."
		if rank > 0 && network.HasStrictReversePathFilter(uplink.Name) {
			detail = network.ReversePathAdvice
		}
		unusable = append(unusable, UnusableUplink{Name: uplink.Name, Cost: uplink.Cost, Detail: detail})
	}
	return unusable
}
