package leader

import (
	"time"

	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// A working session renews two leases and does nothing else. This file does that without a reconciliation,
// whose cost is in the cache misses of the state that it visits; see journal/signaling-cost.md.

// setSocket keeps the shard's index of sockets current.
func (s *session) setSocket(p *peer, socket socketAddress) {
	delete(s.shard.sockets, p.socket)
	if p.socket = socket; socket.isOpen() {
		s.shard.sockets[socket] = s
	}
}

func (s *shard) handleRenewals(gateway core.NodeID, renewals *nodewire.Renewals, sentAt time.Time) {
	for _, socket := range s.renewLeases(gateway, renewals, sentAt) {
		s.deliver(socket, &nodewire.Delivery{NeedsAttachment: true})
	}
}

// renewLeases returns the sockets whose renewals need a whole forward.
func (s *shard) renewLeases(gateway core.NodeID, renewals *nodewire.Renewals, sentAt time.Time) (unknown []socketAddress) {
	for index := range min(len(renewals.SocketIds), len(renewals.KnownVersions), len(renewals.ReportNumbers)) {
		socket := socketAddress{gateway, renewals.SocketIds[index]}
		session := s.sockets[socket]
		if session == nil || !session.renewLease(socket, renewals, index, sentAt) {
			unknown = append(unknown, socket)
		}
	}
	return unknown
}

// HandleEarlyRenewals applies the renewals of a message that still waits for [Leader.HandleMessage] behind a backlog,
// since a lapsed lease would add to that. Those that depend on a waiting forward take effect in their turn.
func (l *Leader) HandleEarlyRenewals(gateway core.NodeID, message *nodewire.LeaderMessage) {
	now := l.config.Clock.Now()
	sentAt := now.Add(-l.measureTransit(gateway, message.SentAt, now))
	for _, renewals := range message.Renewals {
		if int(renewals.Shard) < len(l.replicas) && l.replicas[renewals.Shard].led != nil {
			l.replicas[renewals.Shard].led.renewLeases(gateway, renewals, sentAt)
		}
	}
}

// renewLease returns false if the renewal at index needs a whole forward, as after the loss of a changed report.
func (s *session) renewLease(socket socketAddress, renewals *nodewire.Renewals, index int, sentAt time.Time) bool {
	role, knownVersion, reportNumber := wire.Role_FIELD, renewals.KnownVersions[index], renewals.ReportNumbers[index]
	if s.getPeer(role).socket != socket {
		role = wire.Role_EXPERT
	}
	sender, isCurrent := s.getPeer(role), knownVersion == s.state.Version
	if reportNumber != sender.reportNumber || s.state.AwaitsReturn(role) ||
		!isCurrent && (knownVersion == 0 || s.state.HasLost(knownVersion, 0)) {
		return false
	}
	reportedAt := sentAt
	if index < len(renewals.ReportAgesMs) {
		reportedAt = sentAt.Add(-nodewire.ToDuration(renewals.ReportAgesMs[index]))
	}
	if sender.heardAt = selectLater(sender.heardAt, sentAt); reportedAt.Before(sender.reportedAt) {
		return true // A later renewal has overtaken this one.
	}
	sender.reportedAt, sender.evidenceAgeMs = reportedAt, 0
	if index < len(renewals.EvidenceAgesMs) {
		sender.evidenceAgeMs = renewals.EvidenceAgesMs[index]
	}
	var pictureMs int64
	if index < len(renewals.PictureTimesMs) {
		pictureMs = renewals.PictureTimesMs[index]
	}
	s.freezes.handleReport(s, role, pictureMs)
	if isCurrent && s.isWorking() {
		s.healthyAt = s.getOlderLeaseStart()
		return true
	}
	forward := &nodewire.Forward{Socket: &nodewire.Socket{Role: role}, KnownVersion: knownVersion}
	if !s.sendMissingChanges(socket, forward) {
		s.closeSocket(sender, socket)
	}
	s.reconcile()
	return true
}

// isWorking reports whether a repeated report changes nothing but times.
func (s *session) isWorking() bool {
	return isHealthyOrPaused(s.status) && len(s.requests) == 0
}

// expireLeases reconciles the sessions whose lease has not been renewed.
func (s *shard) expireLeases(now time.Time) {
	for _, session := range s.leaseTimers.PopDue(now) {
		expiry := session.getOlderLeaseStart().Add(wire.HealthLease)
		if now.Before(expiry) {
			s.leaseTimers.Schedule(&session.leaseTimer, expiry)
		} else {
			session.reconcile()
		}
	}
}
