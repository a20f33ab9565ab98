package relay

import (
	"time"

	"github.com/galewright/galewright/internal/server/relay/control"
)

const (
	// totalInterval bounds the traffic at the end of a path that its shard leader does not learn of.
	totalInterval = time.Second
	// minReportedBytes keeps the probes of a standby path from causing a report each.
	minReportedBytes = 16 << 10
	// maxReportedTotalCount bounds the size of one report.
	maxReportedTotalCount = 2048
)

// queuePathTotalsLocked reports each path that has carried traffic to the node that leads its shard.
func (s *Server) queuePathTotalsLocked() {
	for link := range s.links {
		// A link with a backlog gets the next totals after it, so the queue is bounded.
		if len(link.pathTotals) > 0 {
			continue
		}
		for shard := range link.ledShards {
			for sessionID, settings := range s.reservations.IteratePaths(shard) {
				if p := s.paths[settings.Username]; p.forwardedBytes-p.reportedBytes >= minReportedBytes {
					p.reportedBytes = p.forwardedBytes
					link.pathTotals = append(link.pathTotals, &control.PathTotal{SessionId: sessionID, PathId: settings.Id, TotalBytes: p.forwardedBytes})
				}
			}
		}
	}
}

// recordLeaderLocked follows a snapshot of shard that link has sent, and that the relay has accepted.
func (s *Server) recordLeaderLocked(link *controlLink, shard uint32) {
	for other := range s.links {
		delete(other.ledShards, shard)
	}
	link.ledShards[shard] = struct{}{}
	// The previous leader may not have committed its totals.
	for _, settings := range s.reservations.IteratePaths(shard) {
		s.paths[settings.Username].reportedBytes = 0
	}
}

func (l *controlLink) takePathTotals() (totals []*control.PathTotal) {
	count := min(len(l.pathTotals), maxReportedTotalCount)
	totals, l.pathTotals = l.pathTotals[:count:count], l.pathTotals[count:]
	return totals
}
