package native

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/network"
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
	s.applySystemCostsLocked(now, slices.DeleteFunc(s.config.Access.ListInternetUplinks(),
		func(uplink network.Uplink) bool { return !uplink.IsPreferredBackup }))
}

// uplinksChanged updates the costs of open routes, since an uplink that loses the default route becomes a backup.
func (s *Session) uplinksChanged() {
	uplinks := s.config.Access.ListInternetUplinks()
	s.config.Logger.Info("uplinks changed", "uplinks", uplinks)
	s.handleEvent(func(now time.Duration) {
		s.applySystemCostsLocked(now, uplinks)
		s.sockets.closeUnroutable(uplinks)
	})
}

// applySystemCostsLocked skips the uplinks whose cost the application has set.
func (s *Session) applySystemCostsLocked(now time.Duration, uplinks []network.Uplink) {
	for _, uplink := range uplinks {
		if _, isOverridden := s.uplinkCosts[uplink.Name]; isOverridden {
			continue
		}
		if s.engine.SetUplinkCost(now, uplink.Name, uplink.Cost); uplink.IsPreferredBackup {
			s.engine.SetPreferredBackup(uplink.Name)
		}
	}
}
