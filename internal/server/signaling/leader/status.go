package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// getLeaseStart returns the time of the evidence for the peer's report.
func (p *peer) getLeaseStart() time.Time {
	return p.reportedAt.Add(-min(nodewire.ToDuration(p.evidenceAgeMs), wire.HealthLease))
}

func (s *session) getOlderLeaseStart() time.Time {
	return selectEarlier(s.peers[0].getLeaseStart(), s.peers[1].getLeaseStart())
}

// getReport returns the report of role while its lease lasts, or nil.
func (s *session) getReport(role wire.Role, now time.Time) *wire.Report {
	peer := s.getPeer(role)
	expiry := peer.getLeaseStart().Add(wire.HealthLease)
	if peer.report == nil || !now.Before(expiry) {
		return nil
	}
	s.shard.leaseTimers.Schedule(&s.leaseTimer, expiry)
	return peer.report
}

// getCurrentReport returns the report of role for an operator, or nil if later events have outdated it.
func (s *session) getCurrentReport(role wire.Role, now time.Time) *wire.Report {
	if s.state.HasEnded() || !s.isReachable(role, now) {
		return nil
	}
	return s.getReport(role, now)
}

func isHealthyOrPaused(status wire.Status) bool {
	return status == wire.Status_HEALTHY || status == wire.Status_PAUSED
}

// isStalled reports whether a recovery attempt is open or a peer reports a stall.
func (s *session) isStalled(now time.Time) bool {
	for _, role := range roles {
		if status := s.getReport(role, now).
			GetStatus(); status == wire.Status_RECOVERING ||
			status == wire.Status_DEGRADED {
			return true
		}
	}
	return s.hasOpenRecovery()
}

func (s *session) hasOpenRecovery() bool {
	return s.state.Grant.Outcome == wire.Outcome_OPEN && s.state.Grant.Reason != wire.Reason_PATH_SWITCH
}

// evaluateReports returns the worst of the peers' views. HEALTHY and PAUSED need an
// unexpired report under the current epoch from both admitted instances.
func (s *session) evaluateReports(now time.Time) (wire.Status, wire.Reason) {
	grant := s.state.Grant
	status, reason := wire.Status_HEALTHY, wire.Reason_FRESH_EVIDENCE
	var stalled *wire.Report
	for _, role := range roles {
		switch report := s.getReport(role, now); {
		case report == nil:
			status, reason = wire.Status_RECOVERING, wire.Reason_LEASE_EXPIRED
		case report.Status == wire.Status_DEGRADED:
			return report.Status, report.Reason
		case !isHealthyOrPaused(report.Status):
			stalled = report
		case status == wire.Status_RECOVERING:
		case report.Epoch != grant.Epoch || !s.state.IsAdmitted(role):
			status, reason = wire.Status_RECOVERING, grant.Reason
		case report.Status == wire.Status_PAUSED:
			status, reason = report.Status, report.Reason
		}
	}
	if stalled != nil {
		return wire.Status_RECOVERING, stalled.Reason
	}
	if status == wire.Status_HEALTHY && s.hasOpenRecovery() {
		return wire.Status_RECOVERING, grant.Reason
	}
	return status, reason
}

// wasWorkingAtLastReports ignores the leases. A report that an overloaded node reads after its lease
// proves nothing about the present, but degradedTimeout counts only from when it was sent.
func (s *session) wasWorkingAtLastReports() bool {
	for _, role := range roles {
		report := s.getPeer(role).report
		if !isHealthyOrPaused(report.GetStatus()) || report.Epoch != s.state.Grant.Epoch || !s.state.IsAdmitted(role) {
			return false
		}
	}
	return !s.hasOpenRecovery()
}

func (s *session) computeStatus(now time.Time) (wire.Status, wire.Reason) {
	if s.state.HasEnded() {
		return wire.Status_ENDED, s.state.EndReason
	}
	status, reason := s.evaluateReports(now)
	if isHealthyOrPaused(status) {
		s.healthyAt = s.getOlderLeaseStart()
		return status, reason
	}
	if reason == wire.Reason_LEASE_EXPIRED && s.wasWorkingAtLastReports() {
		s.healthyAt = selectLater(s.healthyAt, selectEarlier(s.peers[0].reportedAt, s.peers[1].reportedAt))
	}
	switch {
	case s.awaitsRelay(reason):
		reason = wire.Reason_RELAY_UNAVAILABLE
	case s.admissionEntry != nil && s.admissionEntry.request.isAttempt():
		reason = wire.Reason_ADMISSION_QUEUED
	case s.state.Grant.Epoch == 0 && reason == wire.Reason_LEASE_EXPIRED:
		reason = wire.Reason_PEER_ABSENT
	}
	switch {
	case status == wire.Status_DEGRADED || s.status == wire.Status_DEGRADED || s.status == wire.Status_ABSENT:
		return s.classifyDegradation(reason, now)
	case s.status == wire.Status_CONNECTING && s.state.RecoveredEpoch == 0:
		s.healthyAt = now
		return wire.Status_CONNECTING, reason
	case s.hasPassed(s.healthyAt.Add(degradedTimeout), now):
		return s.classifyDegradation(reason, now)
	case s.status == wire.Status_CONNECTING:
		return wire.Status_CONNECTING, reason
	}
	return status, reason
}

func (s *session) classifyDegradation(reason wire.Reason, now time.Time) (wire.Status, wire.Reason) {
	if s.isAbsent(s.status == wire.Status_ABSENT, now) {
		return wire.Status_ABSENT, wire.Reason_PEER_ABSENT
	}
	if s.peers[0].hasClosedSocket || s.peers[1].hasClosedSocket {
		return wire.Status_DEGRADED, wire.Reason_CONNECTION_CLOSED
	}
	return wire.Status_DEGRADED, reason
}

// initializeStatus sets the status that the registry alone implies. A session that
// has worked and is not degraded is presumed to have been announced as healthy.
func (s *session) initializeStatus(now time.Time) {
	switch {
	case s.state.Absent:
		s.status = wire.Status_ABSENT
	case s.state.Degraded:
		s.status = wire.Status_DEGRADED
	case s.state.RecoveredEpoch != 0:
		s.status = wire.Status_RECOVERING
	}
	s.status, s.reason = s.computeStatus(now)
	s.shard.statusCounts[s.status]++
	if s.announcedStatus = s.status; s.status == wire.Status_RECOVERING {
		s.announcedStatus = wire.Status_HEALTHY
	}
}

func (s *session) updateStatus(now time.Time) {
	s.shard.statusCounts[s.status]--
	s.status, s.reason = s.computeStatus(now)
	s.shard.statusCounts[s.status]++
	previous := s.announcedStatus
	// A new leader lacks reports until the gateways resend them, which is no event of the session.
	if s.status == previous ||
		s.reason == wire.Reason_LEASE_EXPIRED && !s.hasPassed(s.loadedAt.Add(wire.HealthLease), now) {
		return
	}
	s.announcedStatus = s.status
	s.shard.config.Logger.Debug("session status changed",
		"session", s.state.Id, "epoch", s.state.Grant.Epoch, "status", s.status, "reason", s.reason)
	s.emitEvent(previous, nil)
}
