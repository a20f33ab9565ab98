package native

import (
	"context"
	"maps"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// startUplinksLocked applies the application's uplink costs, and follows the system's uplinks until the session stops.
func (s *Session) startUplinksLocked(now time.Duration) {
	s.uplinkCosts = map[string]wire.UplinkCost{}
	maps.Copy(s.uplinkCosts, s.config.UplinkCosts)
	for uplink, cost := range s.uplinkCosts {
		s.engine.SetUplinkCost(now, uplink, cost)
	}
	context.AfterFunc(s.ctx, s.config.Access.WatchUplinks(s.uplinksChanged))
}

// uplinksChanged updates the costs of open routes, since an uplink that loses the default route becomes a backup.
func (s *Session) uplinksChanged() {
	uplinks := s.config.Access.ListInternetUplinks()
	s.config.Logger.Info("uplinks changed", "uplinks", uplinks)
	s.handleEvent(func(now time.Duration) {
		for _, uplink := range uplinks {
			if _, isOverridden := s.uplinkCosts[uplink.Name]; !isOverridden {
				s.engine.SetUplinkCost(now, uplink.Name, uplink.Cost)
			}
		}
		s.sockets.closeUnroutable(uplinks)
	})
}
