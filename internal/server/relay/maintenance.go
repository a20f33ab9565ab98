package relay

import (
	"context"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
)

// startedPathRate is the rate in bits per second below which an active path counts
// as starting: above probes, and below video at its minimum bitrate. A stalled path
// counts too, since its traffic will return.
const startedPathRate = 100_000

// answerTimeout is how long ago the other direction of a working call may have carried its last packet.
const answerTimeout = 3 * time.Second

// runMaintenance expires state, measures the load and reports it, until ctx ends.
// It is the only periodic work of a relay; allocations have no timers.
func (s *Server) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(control.ReportInterval)
	defer ticker.Stop()
	writer := s.engine.NewWriter()
	for elapsed := control.ReportInterval; ; elapsed += control.ReportInterval {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		s.mutex.Lock()
		if elapsed%control.LoadInterval == 0 {
			now := s.clock.Now()
			s.checkPaths.removeEnded(now, s.deleteAllocationLocked)
			s.sweepPathsLocked(now)
			s.reservations.Expire(now)
		}
		if elapsed%totalInterval == 0 {
			s.queuePathTotalsLocked()
		}
		s.tickets.advance(s.clock.Now())
		s.sendReportsLocked()
		s.mutex.Unlock()
		s.resumeDeferredRequests(writer)
	}
}

// sweepPathsLocked deletes expired allocations and replaces s.load.
func (s *Server) sweepPathsLocked(now time.Duration) {
	elapsed := max(now-s.measuredAt, control.LoadInterval)
	load := &control.Load{}
	s.dormantPaths = nil
	for _, p := range s.paths {
		var byteCount uint64
		for _, a := range slices.Backward(p.allocations) { // Deletion shifts later elements.
			if usedCount := s.collectUsageLocked(a); usedCount > 0 {
				byteCount, a.usedAt = byteCount+usedCount, now
			}
			if now >= a.expiresAt {
				s.deleteAllocationLocked(a)
			}
		}
		rate := int64(float64(8*byteCount) / elapsed.Seconds())
		// The probes of a peer that waits alone do not hold a drain.
		isProbing := s.draining && p.settings.Load().PeerAbsent && rate < startedPathRate && !p.hasTwoWayTraffic(now)
		if byteCount > 0 && !isProbing {
			p.usedAt, p.abandonedAt = now, now+abandonedPathTimeout
		} else if s.draining && now >= p.abandonedAt {
			continue
		}
		if p.isDormant(now) {
			if len(p.allocations) > 0 {
				load.DormantAllocationCount += uint32(len(p.allocations))
				s.dormantPaths = append(s.dormantPaths, p)
			}
			continue
		}
		load.EgressRate += rate
		// A standby carries media before its promotion, and then needs the capacity of an active path.
		if settings := p.settings.Load(); (settings.Standby || settings.PeerAbsent) && rate < startedPathRate {
			load.StandbyPathCount++
			continue
		}
		load.ActivePathCount++
		if rate < startedPathRate {
			load.StartingPathCount++
		}
	}
	load.AllocationCount = uint32(s.allocationCount)
	s.load, s.measuredAt = load, now
}

// hasTwoWayTraffic reports whether an allocation of p has recently both sent and received, which takes two peers.
func (p *path) hasTwoWayTraffic(now time.Duration) bool {
	return slices.ContainsFunc(p.allocations, func(a *allocation) bool {
		return now-min(a.fromClient.GetIdleTime(), a.toClient.GetIdleTime()) < answerTimeout
	})
}
