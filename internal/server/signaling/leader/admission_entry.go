package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// priorityAgeOffset is added to the age of a request for each rank by which it precedes others of its class.
// It exceeds any real wait.
const priorityAgeOffset = 24 * time.Hour

// maxEstimateAge is how long a shard leader repeats the admission leader's estimate of a long wait. Asking for each
// repetition would send that one node 40,000 requests a second for a queue of 80,000, and stop its grants.
const maxEstimateAge = 10 * time.Second

// maxReplacementWait is the longest expected wait for admission with which a call gives up a working path for a better one.
const maxReplacementWait = time.Second

// hasAdmissionBacklog reports whether a new request for a standby would wait longer than maxReplacementWait.
func (l *Leader) hasAdmissionBacklog(now time.Time) bool {
	return l.queueDrainsAt.Sub(now) > maxReplacementWait
}

// admissionEntry is a session's one entry in the admission queue.
type admissionEntry struct {
	// request is the one that a grant admits.
	request *request
	class   admission.Class
	since   time.Time
	isSent  bool
	// estimatedAt is the time of the last QUEUED decision, and expectedAt that of the grant by its estimate.
	estimatedAt, expectedAt time.Time
}

// hasCurrentEstimate reports whether the grant is not due before the request's next repetition.
func (e *admissionEntry) hasCurrentEstimate(now time.Time) bool {
	return e.expectedAt.Sub(now) > wire.QueuedReplyInterval && now.Sub(e.estimatedAt) < maxEstimateAge
}

// enqueueRequest makes added wait for admission. A peer has one waiting attempt and
// one waiting spare path: its newer request replaces the older and keeps its position.
func (s *session) enqueueRequest(added *request) {
	added.isProposed = false
	kept := added
	for _, other := range s.listWaitingRequests() {
		if other == added || !other.hasSameSender(added) || other.isAttempt() != added.isAttempt() {
			continue
		}
		replaced := other
		if other.command.Request.Id > added.command.Request.Id {
			kept, replaced = other, added
		}
		kept.since = selectEarlier(kept.since, replaced.since)
		s.finishRequest(replaced, wire.Result_STALE, 0, "a newer request replaced this one")
	}
	s.confirmQueued(kept)
}

// confirmQueued makes the next reconciliation obtain a QUEUED reply for r.
func (s *session) confirmQueued(r *request) {
	r.needsQueuedReply = true
	if s.admissionEntry != nil {
		s.admissionEntry.isSent = false
	}
}

func (s *session) listWaitingRequests() []*request {
	return slices.DeleteFunc(slices.Clone(s.requests), func(r *request) bool { return r.isProposed })
}

// reconcileAdmission ends the waiting requests that are obsolete, and makes the
// session's queue entry match the most urgent of the rest.
func (s *session) reconcileAdmission(now time.Time) {
	for _, r := range s.listWaitingRequests() {
		s.rebindSparePath(r.command.Request)
		// A precondition that held and then failed never holds again, so this needs no log entry.
		if result := s.checkRequest(r.command); result.Code != wire.Result_QUEUED {
			s.finishRequest(r, result.Code, 0, result.Message)
		} else if s.hasRecoveredSince(r, now) {
			// The precondition still holds, so only a log entry makes this refusal final.
			r.command.RecoveredWhileQueued = true
			s.proposeRequest(r)
		}
	}
	// The commit of an admitted request usually makes the other ones obsolete.
	if slices.ContainsFunc(s.requests, func(r *request) bool { return r.command.Admitted }) {
		return
	}
	previous, current := s.admissionEntry, s.selectAdmissionEntry(now)
	if previous != nil && (current == nil || current.class < previous.class) {
		s.sendAdmissionRequest(&nodewire.AdmissionRequest{Cancel: true})
	}
	s.setAdmissionEntry(current)
	switch {
	case current == nil:
		s.sendQueuedReplies(0, "waiting for the other peer")
	case previous == nil || previous.class != current.class || current.since.Before(previous.since):
		s.sendAdmissionEntry(now)
	case previous.isSent || previous.hasCurrentEstimate(now):
		current.isSent, current.estimatedAt, current.expectedAt = true, previous.estimatedAt, previous.expectedAt
		if !previous.isSent {
			s.sendQueuedReplies(current.expectedAt.Sub(now), "waiting for admission")
		}
	default:
		s.sendAdmissionEntry(now)
	}
}

// rebindSparePath keeps a waiting AddPath valid while the session lacks a spare
// relay path, so that other changes of the grant do not cost it its position.
func (s *session) rebindSparePath(request *wire.Request) {
	if add := request.GetAddPath(); add != nil && s.state.Grant.AcceptsSparePath(wire.PathKind_RELAY) {
		request.Epoch, add.GrantVersion = s.state.Grant.Epoch, s.state.Grant.Version
	}
}

// hasRecoveredSince reports whether r is a recovery step whose requester has since
// become healthy without an attempt, as when a slow picture returns to full rate.
func (s *session) hasRecoveredSince(r *request, now time.Time) bool {
	begin := r.command.Request.GetBeginAttempt()
	if begin == nil || begin.Reason == wire.Reason_PATH_SWITCH {
		return false
	}
	status, _ := s.evaluateReports(now)
	// A gateway repeats reports and requests with ages rounded to milliseconds and
	// different delays, so only a clearly later report counts.
	return status == wire.Status_HEALTHY && s.getPeer(r.command.Role).reportedAt.Sub(r.since) > backlogTimeout
}

// selectAdmissionEntry returns the entry for the most urgent request on which an admission
// would be well spent now, or nil.
func (s *session) selectAdmissionEntry(now time.Time) *admissionEntry {
	var best *admissionEntry
	for _, r := range s.listWaitingRequests() {
		candidate := s.buildAdmissionEntry(r, now)
		if candidate != nil && (best == nil || r.isAttempt() && !best.request.isAttempt()) {
			best = candidate
		}
	}
	return best
}

// buildAdmissionEntry classifies r. It returns nil if r must wait for an absent peer.
func (s *session) buildAdmissionEntry(r *request, now time.Time) *admissionEntry {
	isFieldReachable := s.isReachable(wire.Role_FIELD, now)
	grant := s.state.Grant
	built := &admissionEntry{request: r, class: admission.ClassRecovery, since: r.since}
	switch {
	case !s.isReachable(wire.Role_EXPERT, now) || r.isAttempt() && !isFieldReachable:
		return nil
	case r.isAttempt() && s.isSpareLeg():
		built.class, built.since = admission.ClassStandby, r.since.Add(-3*priorityAgeOffset)
	case r.isAttempt() && grant.Epoch == 0:
		built.class = admission.ClassJoin
	case r.isAttempt():
	case s.needsRecoveryPath(now):
		// The time that the request has waited as a standby must not put it ahead of calls that stalled earlier.
		built.since = selectLater(r.since, s.stall.fieldPresentSince)
	case grant.FindPath(wire.PathID(grant.ActivePath)).GetRetired():
		built.class, built.since = admission.ClassStandby, r.since.Add(-3*priorityAgeOffset)
	case s.awaitsFirstProtection():
		built.class, built.since = admission.ClassJoin, r.since.Add(-priorityAgeOffset)
	case s.isProtected() || grant.LacksThirdRelay():
		built.class = admission.ClassStandby
	case s.isStalled(now) || s.isRelayed():
		// The loss of one relay freezes a relayed call, whereas a direct one needs two faults.
		built.class, built.since = admission.ClassStandby, r.since.Add(-2*priorityAgeOffset)
	default:
		built.class, built.since = admission.ClassStandby, r.since.Add(-priorityAgeOffset)
	}
	return built
}

func (s *session) setAdmissionEntry(current *admissionEntry) {
	if current != nil {
		s.shard.submitted[s.state.Id] = s
	} else if s.admissionEntry != nil {
		delete(s.shard.submitted, s.state.Id)
	}
	s.admissionEntry = current
}

func (s *session) sendAdmissionEntry(now time.Time) {
	s.admissionEntry.isSent, s.admissionEntry.expectedAt = true, time.Time{}
	ageMs := nodewire.ToMilliseconds(now.Sub(s.admissionEntry.since))
	s.sendAdmissionRequest(&nodewire.AdmissionRequest{Class: uint32(s.admissionEntry.class), AgeMs: ageMs})
}

func (s *session) sendAdmissionRequest(request *nodewire.AdmissionRequest) {
	request.SessionId = s.state.Id
	(&nodewire.LeaderMessage{AdmissionRequest: request}).Send(
		s.shard.config.Network, s.shard.leader.getAdmissionLeader(),
	)
}

// handleDecision handles the admission leader's answer to the session's admissionEntry.
func (s *session) handleDecision(decision *nodewire.AdmissionDecision) {
	delay := nodewire.ToDuration(decision.DelayMs)
	if decision.Result == wire.Result_QUEUED {
		s.admissionEntry.estimatedAt = s.shard.config.Clock.Now()
		s.admissionEntry.expectedAt = s.admissionEntry.estimatedAt.Add(delay)
		entry, leader := s.admissionEntry, s.shard.leader
		isJoin := entry.class == admission.ClassJoin || s.state.Grant.Epoch == 0
		if isJoin && entry.expectedAt.After(leader.joinsDrainAt) {
			leader.joinsDrainAt = entry.expectedAt
		}
		leader.queueDrainsAt = selectLater(leader.queueDrainsAt, selectEarlier(entry.expectedAt, entry.estimatedAt.Add(2*maxEstimateAge)))
		s.sendQueuedReplies(delay, "waiting for admission")
		return
	}
	decided := s.admissionEntry.request
	s.setAdmissionEntry(nil)
	// A repetition of the entry that crossed this decision has made a second entry.
	s.sendAdmissionRequest(&nodewire.AdmissionRequest{Cancel: true})
	if decision.Result == wire.Result_APPLIED {
		decided.command.Admitted = true
		s.proposeAdmittedRequest(decided)
	} else {
		s.finishRequest(decided, wire.Result_RETRY_LATER, delay, "the admission queue is full")
	}
	s.reconcile()
}

func (s *session) sendQueuedReplies(estimate time.Duration, message string) {
	for _, r := range s.requests {
		if r.needsQueuedReply && !r.isProposed {
			s.sendReply(r, wire.Result_QUEUED, estimate, message)
		}
	}
}

func selectEarlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
