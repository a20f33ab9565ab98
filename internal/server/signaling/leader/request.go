package leader

import (
	"errors"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// fallbackRetryAfter and standbyRetryAfter answer a request for which no relay
	// has capacity. Each retry spends an admission, and a standby path is not urgent.
	fallbackRetryAfter = 2 * time.Second
	standbyRetryAfter  = 10 * time.Second
)

// request is a peer's request that has no final reply yet.
type request struct {
	command *registry.PeerRequest
	// socket comes from the newest delivery of the request.
	socket socketAddress
	// since orders the admission queue.
	since time.Time
	// isProposed is true while the request is in the log; otherwise it waits for admission.
	isProposed bool
	// needsQueuedReply is true until the newest delivery has been answered with QUEUED.
	needsQueuedReply bool
}

func newRequest(
	socket socketAddress,
	forward *nodewire.Forward,
	pending *nodewire.PendingRequest,
	receivedAt time.Time,
) *request {
	return &request{
		command: &registry.PeerRequest{
			Role:       forward.Socket.Role,
			InstanceId: forward.Socket.Instance.GetId(),
			Request:    pending.Request,
		},
		socket: socket,
		since:  receivedAt.Add(-nodewire.ToDuration(pending.AgeMs)),
	}
}

func (r *request) isAttempt() bool { return r.command.Request.GetBeginAttempt() != nil }

func (r *request) hasSameSender(other *request) bool {
	return r.command.Role == other.command.Role && r.command.InstanceId == other.command.InstanceId
}

func (s *session) handleRequest(received *request) {
	for _, known := range s.requests {
		if known.hasSameSender(received) && known.command.Request.Id == received.command.Request.Id {
			known.socket = received.socket
			if !known.isProposed {
				s.confirmQueued(known)
			}
			return
		}
	}
	if delay, cause := s.throttleRequest(received, s.shard.config.Clock.Now()); delay > 0 {
		s.sendReply(received, wire.Result_RETRY_LATER, delay, cause)
		return
	}
	if s.refusesGrowth(received.command.Request) {
		s.sendReply(received, wire.Result_RETRY_LATER, shardFullRetryAfter, shardFullMessage)
		return
	}
	if cause := s.findDeferralCause(received.command.Request); cause != "" {
		s.sendReply(received, wire.Result_RETRY_LATER, deferralRetryAfter, cause)
		return
	}
	received.command.RefusesOffers = s.refusesOffers()
	s.requests = append(s.requests, received)
	// Local state may be outdated, so only the log rejects a request that has just arrived.
	if received.command.Request.NeedsAdmission() && s.checkRequest(received.command).Code == wire.Result_QUEUED {
		s.enqueueRequest(received)
	} else {
		s.proposeRequest(received)
	}
}

// checkRequest returns the result that command would have if it were committed now.
func (s *session) checkRequest(command *registry.PeerRequest) registry.Result {
	return s.state.CheckRequest(command, s.shard.leader.formatVersion)
}

func (s *session) proposeRequest(r *request) {
	r.isProposed = true
	failedRelayIDs := s.placePaths(r.command)
	command := &registry.Command{SessionId: s.state.Id, Request: r.command}
	if report := r.command.Request.GetRecordFreezes(); report != nil {
		s.shard.prepareFreezeReport(report, r.since)
	}
	s.shard.proposeCommand(command, func(result registry.Result, err error) {
		if result.Code == wire.Result_APPLIED || r.command.Admitted {
			s.chargePath(r.command.Request)
		}
		switch {
		case errors.Is(err, core.ErrOverloaded):
			s.finishRequest(r, wire.Result_RETRY_LATER, proposalRetryInterval, "the registry is overloaded")
		case err != nil:
			// The leadership is moving, and the gateway resends to the next leader.
			s.removeRequest(r)
		case result.Error == wire.ErrorCode_INSTANCE_REPLACED:
			// INVALID would make the instance report the failure of a transfer that its successor continues.
			s.removeRequest(r)
			s.shard.sendError(r.socket, result.Error, result.Message)
		case result.Code == wire.Result_QUEUED:
			s.enqueueRequest(r)
		case result.Code == wire.Result_RETRY_LATER && (r.isAttempt() || s.needsSpareNow()):
			s.finishRequest(r, result.Code, fallbackRetryAfter, result.Message)
		case result.Code == wire.Result_RETRY_LATER:
			s.finishRequest(r, result.Code, standbyRetryAfter, result.Message)
		default:
			if result.Code == wire.Result_APPLIED && r.isAttempt() {
				s.recordAttempt(r.command, failedRelayIDs)
			}
			s.finishRequest(r, result.Code, 0, result.Message)
		}
	})
}

func (s *session) recordAttempt(command *registry.PeerRequest, failedRelayIDs []string) {
	begin := command.Request.GetBeginAttempt()
	s.shard.leader.attemptCounts[begin.Step]++
	s.shard.config.Logger.Debug("attempt began", "session", s.state.Id, "epoch", s.state.Grant.Epoch,
		"step", begin.Step, "reason", begin.Reason, "evidence", begin.Evidence, "requester", command.Role)
	for _, relayID := range failedRelayIDs {
		s.shard.config.Relays.ReportFailure(relayID)
	}
}

func (s *session) finishRequest(r *request, result wire.Result, delay time.Duration, message string) {
	s.removeRequest(r)
	s.sendReply(r, result, delay, message)
}

func (s *session) removeRequest(r *request) {
	s.requests = slices.DeleteFunc(s.requests, func(other *request) bool { return other == r })
}

func (s *session) sendReply(r *request, result wire.Result, delay time.Duration, text string) {
	r.needsQueuedReply = false
	if result == wire.Result_RETRY_LATER {
		// A shorter delay would be rounded to no retry-after.
		delay = max(delay, time.Millisecond)
	}
	message := &wire.ServerMessage{Reply: &wire.Reply{
		RequestId: r.command.Request.GetId(), Result: result, DelayMs: nodewire.ToMilliseconds(delay), Message: text,
	}}
	message.Reply.Reason = explainRefusal(r.command, result)
	message.Update = s.buildReplyUpdate(r, result)
	s.sendMessage(r.socket, message)
}
