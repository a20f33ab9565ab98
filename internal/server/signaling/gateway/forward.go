package gateway

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// transferIDSize is that of a fixed64.
const transferIDSize = 8

// maxEarlierWait limits the wait that a peer may claim. It stays below the age that gives a request priority.
const maxEarlierWait = time.Hour

// batchDelay is the most that the batches of gateway and leader add to a deferrable request.
const batchDelay = 2 * nodewire.BatchInterval

// retry is the schedule of a message that awaits the leader's answer. The deadline
// is checked when a resend is due.
type retry struct{ resendAt, deadline time.Time }

func (r *retry) hasExpired(now time.Time) bool { return !now.Before(r.deadline) }

// pendingRequest is a request that is unanswered or queued.
type pendingRequest struct {
	retry
	request    *wire.Request
	receivedAt time.Time
	// plannedDelay is the part of the latency that the batches of gateway and leader, and overloadSaveDelay, may cause.
	plannedDelay time.Duration
	// earlierWait is the time for which the request was queued before it reached this socket.
	earlierWait  time.Duration
	wasForwarded bool
}

func (p *pendingRequest) isUrgent() bool { return p.plannedDelay == 0 }

func (s *Socket) scheduleResend(r *retry, at time.Time) {
	r.resendAt = at
	s.gateway.timers.Schedule(&s.timer, at)
}

// beginAttachment makes forwards ask for the leader's acknowledgement. Further
// leader changes do not extend the deadline.
func (s *Socket) beginAttachment(now time.Time) {
	if s.attachment == nil {
		s.attachment = &retry{deadline: now.Add(attachTimeout + wire.NodeDelayFactor*s.gateway.GetNodeDelay())}
	}
}

// recordUpdate advances knownVersion, or asks the leader for the changes of a lost delivery.
func (s *Socket) recordUpdate(update *wire.Update) {
	if update.BaseVersion <= s.knownVersion {
		s.knownVersion, s.unfinishedTransfers = max(s.knownVersion, update.Version), nil
	} else {
		s.repeatAttachment()
	}
}

// repeatAttachment sends the socket's whole state to the leader, unless that is in progress.
func (s *Socket) repeatAttachment() {
	if now := s.gateway.config.Clock.Now(); s.attachment == nil {
		s.beginAttachment(now)
		s.gateway.enqueueForward(s.route.leader, s.buildForward(now, nil))
	}
}

func (s *Socket) forwardMessage(message *wire.ClientMessage, now time.Time) {
	s.knownVersion = max(s.knownVersion, message.KnownVersion)
	var requests []*pendingRequest
	for index, request := range message.Requests {
		if report := request.GetRecordFreezes(); report != nil {
			report.PeerClockMs = message.SentAtMs
		}
		if pending := s.trackRequest(request, now); pending != nil {
			if index < len(message.QueuedMs) && request.NeedsAdmission() {
				pending.earlierWait = min(nodewire.ToDuration(message.QueuedMs[index]), maxEarlierWait)
			}
			requests = append(requests, pending)
		}
	}
	message.Signal = s.presence.admitSignal(message.Signal, now, s.gateway.GetNodeDelay())
	isUrgent := message.Hello != nil || slices.ContainsFunc(requests, (*pendingRequest).isUrgent) ||
		message.Signal != nil
	if message.Report != nil && s.recordReport(message, now) {
		isUrgent = true
	}
	switch {
	case isUrgent || len(requests) > 0:
	case message.Report == nil:
		return
	case s.canRenew():
		s.route.renewing = append(s.route.renewing, s)
		return
	}
	forward := s.buildForward(now, requests)
	forward.Signal = message.Signal
	s.gateway.enqueueForward(s.route.leader, forward)
	if isUrgent {
		s.flushForwards()
	}
}

// recordReport reports whether the report of message differs from the previous one.
func (s *Socket) recordReport(message *wire.ClientMessage, now time.Time) (hasChanged bool) {
	report := message.Report
	s.evidenceAgeMs = message.EvidenceAgeMs
	if s.pictureTimeMs = report.GetPictureShownAtMs(); report != nil {
		report.PictureShownAtMs = 0
	}
	s.reportedAt = s.estimateSendTime(message, now)
	s.takeDeviceChoices(report)
	if hasChanged = !report.EqualVT(s.report); hasChanged {
		s.report, s.reportNumber = report, s.reportNumber+1
	}
	return hasChanged
}

// flushForwards sends the socket's batched forwards, in order. Those of other sockets
// stay in the batch, because each early save would cost its shard a Raft round.
func (s *Socket) flushForwards() {
	g, leader := s.gateway, s.route.leader
	message, batch := new(nodewire.LeaderMessage), g.loadBatch(leader)
	batch.Forwards = slices.DeleteFunc(batch.Forwards, func(forward *nodewire.Forward) bool {
		if forward.Socket == s.identity {
			message.Forwards = append(message.Forwards, forward)
		}
		return forward.Socket == s.identity
	})
	g.sendToLeader(leader, message)
}

// trackRequest returns the pending entry of request, or answers or delays it and returns nil. It also returns
// nil for a request that is already pending, which its own timer repeats.
func (s *Socket) trackRequest(request *wire.Request, now time.Time) *pendingRequest {
	if s.findPendingIndex(request.Id) >= 0 {
		return nil
	}
	if err := cmp.Or(registry.ValidateRequest(request), checkRepeatedChanges(request), checkRequestSize(request)); err != nil {
		s.sendReply(request, wire.Result_INVALID, 0, err.Error())
		return nil
	}
	if len(s.pending) == maxPendingRequestCount {
		s.sendReply(
			request, wire.Result_RETRY_LATER, overloadRetryAfter,
			fmt.Sprintf("the socket has %d unanswered requests", len(s.pending)),
		)
		return nil
	}
	pending := &pendingRequest{retry: retry{deadline: now.Add(s.gateway.getReplyTimeout())}, request: request, receivedAt: now}
	s.pending = append(s.pending, pending)
	if !nodewire.IsDeferrable(request, len(s.gateway.sockets) >= nodewire.BusyPeerCount || s.gateway.holdsRequests()) {
		return pending
	}
	delay := s.gateway.overload.getSaveDelay(now)
	if pending.plannedDelay = batchDelay + delay; delay > 0 {
		pending.deadline = pending.deadline.Add(delay)
		s.scheduleResend(&pending.retry, now.Add(delay))
		return nil
	}
	if s.holdRequest(pending, now) {
		return nil
	}
	return pending
}

// buildForward returns the socket's state with the given requests, and schedules its repetition.
func (s *Socket) buildForward(now time.Time, requests []*pendingRequest) *nodewire.Forward {
	if !s.isAttached {
		s.checkClusterCapacity(now)
	}
	forward := &nodewire.Forward{
		Socket: s.identity, KnownVersion: s.knownVersion, SilenceMs: nodewire.ToMilliseconds(now.Sub(s.heardAt)),
		UnfinishedTransfers: s.unfinishedTransfers, ReportNumber: s.reportNumber, PictureTimeMs: s.pictureTimeMs,
		InstanceAgeMs: s.getInstanceAgeMs(now), EvidenceAgeMs: s.evidenceAgeMs,
	}
	if s.report != nil {
		forward.Report, forward.ReportAgeMs = s.report, nodewire.ToMilliseconds(now.Sub(s.reportedAt))
	}
	if s.attachment != nil {
		forward.Attach, forward.Location = true, s.describeLocation()
		s.scheduleResend(s.attachment, now.Add(s.gateway.getResendInterval()))
	}
	repeatedSize := transferIDSize * len(s.unfinishedTransfers)
	for _, pending := range requests {
		if pending.wasForwarded {
			repeatedSize += pending.request.SizeVT()
		}
		pending.wasForwarded = true
		ageMs := nodewire.ToMilliseconds(now.Sub(pending.receivedAt) + pending.earlierWait)
		forward.Requests = append(forward.Requests, &nodewire.PendingRequest{Request: pending.request, AgeMs: ageMs})
		s.scheduleResend(&pending.retry, now.Add(s.gateway.getResendInterval()))
	}
	// The client pays for what is repeated on its behalf, so that a small message cannot cause a large one for free.
	s.client.messages.ReserveN(now, min(repeatedSize/bytesPerCost, messageBurst))
	return forward
}

// recordReply ends a pending request. A queued one is sent again after
// wire.QueuedReplyInterval, so each QUEUED reply proves that the shard leader still has it.
func (s *Socket) recordReply(from mesh.NodeID, reply *wire.Reply) {
	index := s.findPendingIndex(reply.RequestId)
	if index < 0 {
		return
	}
	pending, now := s.pending[index], s.gateway.config.Clock.Now()
	if !pending.request.NeedsAdmission() {
		s.gateway.overload.recordLatency(from, max(now.Sub(pending.receivedAt)-pending.plannedDelay, 0))
	}
	if reply.Result == wire.Result_APPLIED && pending.request.GetChangeTransfers() != nil {
		reply.DelayMs = nodewire.ToMilliseconds(s.gateway.getSaveInterval())
	}
	if reply.Result != wire.Result_QUEUED {
		s.pending = slices.Delete(s.pending, index, index+1)
		return
	}
	s.scheduleResend(&pending.retry, now.Add(wire.QueuedReplyInterval))
	pending.deadline = pending.resendAt.Add(s.gateway.getReplyTimeout())
}

func (s *Socket) resendUnanswered(now time.Time) {
	var kept, due []*pendingRequest
	for _, pending := range s.pending {
		if pending.hasExpired(now) {
			s.gateway.stats.UnavailableReplies++
			s.sendReply(
				pending.request, wire.Result_UNAVAILABLE, resendInterval,
				fmt.Sprintf("the registry did not answer within %v", s.gateway.getReplyTimeout()),
			)
			continue
		}
		if kept = append(kept, pending); s.isResendDue(&pending.retry, now) && !s.holdRequest(pending, now) {
			due = append(due, pending)
		}
	}
	s.pending = kept
	if len(due) > 0 || s.attachment != nil && s.isResendDue(s.attachment, now) {
		s.gateway.enqueueForward(s.route.leader, s.buildForward(now, due))
		s.announceDeviceChoices(now)
	}
}

// isResendDue reports whether r is due at now. If it is not, the timer is set for it.
func (s *Socket) isResendDue(r *retry, now time.Time) bool {
	if now.Before(r.resendAt) {
		s.scheduleResend(r, r.resendAt)
		return false
	}
	return true
}

func (s *Socket) findPendingIndex(requestID uint64) int {
	return slices.IndexFunc(s.pending, func(pending *pendingRequest) bool { return pending.request.Id == requestID })
}

func (s *Socket) sendReply(request *wire.Request, result wire.Result, delay time.Duration, message string) {
	reply := &wire.Reply{
		RequestId: request.Id,
		Result:    result,
		DelayMs:   nodewire.ToMilliseconds(delay),
		Message:   message,
	}
	s.sendMessage(&wire.ServerMessage{Reply: reply})
}
