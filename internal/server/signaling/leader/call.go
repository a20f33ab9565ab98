package leader

import (
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
)

// handleCall answers an operator's call through the log or after confirming the
// leadership. On any failure it stays silent, and the caller repeats the call.
func (s *shard) handleCall(caller core.NodeID, call *nodewire.Call) {
	if s.loader != nil {
		s.loader.calls = append(s.loader.calls, func() { s.handleCall(caller, call) })
		return
	}
	sendResult := func(isConfirmed bool) {
		if isConfirmed {
			s.sendCallResult(caller, call, s.buildCallResult)
		}
	}
	command := &registry.Command{SessionId: call.SessionId}
	switch call.Operation {
	case nodewire.Operation_CREATE_SESSION:
		command.Create = s.findSessionRefusal(call.SessionId) == ""
		if s.leader.formatVersion >= usageFormat {
			command.Invitation = call.Invitation
		}
	case nodewire.Operation_END_SESSION:
		command.End = wire.Reason_OPERATOR_ENDED
	case nodewire.Operation_RESTORE_SHARD:
		s.restoreChunk(caller, call)
		return
	case nodewire.Operation_CHANGE_CALL:
		s.changeCall(caller, call)
		return
	case nodewire.Operation_SUMMARIZE_FREEZES:
		s.confirmLeadership(func(isConfirmed bool) {
			if isConfirmed {
				s.leader.freezeScans.handleCall(s, caller, call)
			}
		})
		return
	default:
		s.confirmLeadership(sendResult)
		return
	}
	if _, isAnswered := s.resultDeadlines[call.Id]; isAnswered {
		// A new nonce would overtake the large result, and the caller would then discard that.
		s.confirmLeadership(sendResult)
	} else if isAdmitted, nonce := s.callGuards.AdmitCall(call.Guard, s.config.Clock.Now(), s.config.Random); isAdmitted {
		s.proposeCommand(command, func(_ registry.Result, err error) {
			s.callGuards.FinishCall(call.Guard)
			sendResult(err == nil)
		})
	} else if nonce != 0 {
		(&nodewire.GatewayMessage{CallResult: &nodewire.CallResult{Id: call.Id, Nonce: nonce}}).Send(s.config.Network, caller)
	}
}

// restoreProgress is how much of an unfinished restore has been committed, as far as this term has seen.
type restoreProgress struct {
	digest string
	size   uint64
}

func (p *restoreProgress) recordChunk(chunk *registry.RestoreChunk, isRejected bool) {
	if p.digest != string(chunk.GetDigest()) {
		*p = restoreProgress{digest: string(chunk.GetDigest())}
	}
	p.size = max(p.size, chunk.GetOffset()+uint64(len(chunk.GetData())))
	if isRejected || chunk.GetIsLast() {
		p.size = 0
	}
}

func (s *shard) restoreChunk(caller core.NodeID, call *nodewire.Call) {
	s.proposeCommand(&registry.Command{Restore: call.Restore}, func(result registry.Result, err error) {
		if err != nil {
			return
		}
		for _, id := range s.registry.ListUnpackedSessionIDs() {
			if s.sessions[id] == nil {
				s.loadSession(id).updateReservation()
			}
		}
		s.restore.recordChunk(call.Restore, result.Message != "")
		answer := &nodewire.CallResult{Id: call.Id, Rejection: result.Message, RestoredSize: s.restore.size}
		(&nodewire.GatewayMessage{CallResult: answer}).Send(s.config.Network, caller)
	})
}

func (s *shard) buildCallResult(call *nodewire.Call) *nodewire.CallResult {
	// A lease that expired since the last tick must not be shown as health.
	s.reconcileDueSessions(s.config.Clock.Now())
	result := &nodewire.CallResult{Id: call.Id}
	switch call.Operation {
	case nodewire.Operation_LIST_SESSIONS:
		s.listSessions(call.Query, result)
	case nodewire.Operation_INSPECT_CALL:
		if result.Calls = s.inspectCall(call.CallChange.GetCallId()); result.Calls == nil && s.mayAwaitRestore() {
			result.Rejection = restoreWaitMessage
		}
	case nodewire.Operation_LIST_CALLS:
		result.Calls = s.listCalls(call.Query)
	case nodewire.Operation_LIST_LIVE_CALL_IDS:
		result.LiveCallIds = s.index.ListLiveCallIDs(tenant.Name(call.Query.GetTenant()).GetPrefix())
	case nodewire.Operation_COUNT_SESSIONS:
		result.StatusCounts = s.countStatuses()
	case nodewire.Operation_BACK_UP_SHARD:
		result.Snapshot, _ = s.registry.Snapshot() // Generated encoders have no failure case.
	default:
		if session := s.loadSession(call.SessionId); session != nil {
			session.reconcile()
			result.Session = session.buildDetail()
		}
	}
	return result
}

func (s *session) buildSummary() *nodewire.SessionSummary {
	grant := s.state.Grant
	latestFreeze, isFrozen := s.freezes.findLatestFreeze(s)
	return &nodewire.SessionSummary{
		Id: s.state.Id, CallId: s.state.CallId, Status: s.status, Reason: s.reason, Epoch: grant.Epoch, Step: grant.Step,
		ActivePathKind: grant.FindPath(wire.PathID(grant.ActivePath)).GetKind(), CreatedAtMs: s.state.CreatedAtMs,
		FieldSubject: s.state.Field.GetSubject(), ExpertSubject: s.state.Expert.GetSubject(),
		InvitedSubjects: s.state.ListAbsentInvitees(), LatestFreeze: latestFreeze, IsFrozen: isFrozen,
		FreezeCount: s.state.Freezes.GetCount(), FrozenMs: s.state.Freezes.GetTotalMs(),
		LongestFreezeMs: max(s.state.GetLongestFreezeMs(), latestFreeze.GetDurationMs()), Site: s.state.GetSite(),
		IsCaptureUnverified: !s.state.HasEnded() && s.getPeer(wire.Role_FIELD).report.GetIsCaptureUnverified(),
	}
}

func (s *session) buildDetail() *nodewire.SessionDetail {
	detail := &nodewire.SessionDetail{
		Summary: s.buildSummary(),
		State:   s.state.CloneWithHistory(),
		Shard:   uint32(s.shard.id),
	}
	for _, placement := range detail.State.Placements {
		placement.Config.Username, placement.Config.Password, placement.IceUfrag, placement.IcePassword = "", "", "", ""
	}
	now := s.shard.config.Clock.Now()
	for _, role := range roles {
		detail.Peers = append(detail.Peers, &nodewire.PeerPresence{
			Role:      role,
			Reachable: s.isReachable(role, now),
			Gateway:   uint64(s.getPeer(role).socket.gateway),
			Report:    s.getCurrentReport(role, now),
			Location:  s.getLocation(role),
		})
	}
	return detail
}
