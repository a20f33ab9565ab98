package leader

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/replication/core"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tenant"
	"github.com/galewright/galewright/internal/wire"
)

// changeCall answers CHANGE_CALL. Each change is idempotent by the IDs that it carries, so it needs no guard.
func (s *shard) changeCall(caller core.NodeID, request *nodewire.Call) {
	change := request.CallChange
	sendResult := func(rejection string) {
		result := &nodewire.CallResult{Id: request.Id, Calls: s.inspectCall(change.GetCallId()), Rejection: rejection}
		(&nodewire.GatewayMessage{CallResult: result}).Send(s.config.Network, caller)
	}
	if refusal := s.findCallRefusal(change); refusal != "" {
		sendResult(refusal)
		return
	}
	s.proposeCommand(&registry.Command{ChangeCall: change}, func(result registry.Result, err error) {
		if err == nil {
			s.reconcileSessions(result.SweptSessionIDs)
			sendResult(result.Message)
		}
	})
}

func (s *shard) findCallRefusal(change *registry.CallChange) string {
	switch created := change.GetCreate().GetParticipants(); {
	case !registry.SupportsCalls(s.leader.formatVersion):
		return registry.ErrCallsUnsupported.Error()
	case len(created) > 0:
		return s.findSessionRefusal(created[0].SessionId)
	case change.GetAddParticipant() != nil:
		return s.findSessionRefusal(change.AddParticipant.SessionId)
	default:
		return ""
	}
}

func (s *shard) inspectCall(id string) []*nodewire.CallDetail {
	if call := s.registry.GetCall(id); call != nil {
		return []*nodewire.CallDetail{s.buildCallDetail(call)}
	}
	return nil
}

func (s *shard) buildCallDetail(call *registry.Call) *nodewire.CallDetail {
	detail := &nodewire.CallDetail{Call: call}
	for _, participant := range call.Participants {
		// A participant has the status of the leg that carries their call.
		summary := s.viewSession(participant.SessionId).buildSummary()
		for _, id := range []string{participant.StandbySessionId, participant.DirectSessionId} {
			if leg := s.sessions[id]; leg != nil && !leg.state.HasEnded() && !participant.HasLeft() &&
				(leg.status == wire.Status_HEALTHY || summary.Reason == wire.Reason_LEG_IDLE) {
				summary = leg.buildSummary()
			}
		}
		detail.Sessions = append(detail.Sessions, summary)
	}
	return detail
}

func (s *shard) listCalls(query *nodewire.ListQuery) (details []*nodewire.CallDetail) {
	calls := slices.DeleteFunc(s.registry.ListCalls(), func(call *registry.Call) bool {
		return call.Id <= query.GetAfter() || !tenant.Name(query.GetTenant()).OwnsID(call.Id)
	})
	for _, call := range calls[:min(len(calls), int(query.GetLimit()))] {
		details = append(details, s.buildCallDetail(call))
	}
	return details
}

// ListSFUCalls returns the calls of the led shards that need an SFU. They are immutable.
func (l *Leader) ListSFUCalls() (calls []*registry.Call) {
	for led := range l.iterateLedShards {
		for call := range led.registry.IterateCalls() {
			if call.NeedsSFU() {
				calls = append(calls, call)
			}
		}
	}
	return calls
}

// AssignSFU proposes the assignment in change, if this node leads the shard of its call.
func (l *Leader) AssignSFU(change *registry.CallChange) {
	if led := l.replicas[l.getShardID(change.CallId)].led; led != nil {
		led.proposeCommand(&registry.Command{ChangeCall: change}, func(result registry.Result, _ error) {
			led.reconcileSessions(result.SweptSessionIDs)
		})
	}
}

// LocateCall returns where the technician of a call is, or else its first expert, or nil if this node does not know.
func (l *Leader) LocateCall(callID string) (location *wire.Location) {
	led := l.replicas[l.getShardID(callID)].led
	if led == nil {
		return nil
	}
	for _, participant := range led.registry.GetCall(callID).GetParticipants() {
		if leg := led.sessions[participant.SessionId]; leg != nil && (location == nil || participant.Role.SendsVideo()) {
			location = cmp.Or(leg.getLocation(participant.Role), leg.estimateLocation(participant.Role), location)
		}
	}
	return location
}

// estimateLocation ranks the regions by their distance from the gateway of role, or returns nil. A call is placed before
// its peers have measured anything, and a peer keeps the gateway that answers first. Each round trip is only a rank.
func (s *session) estimateLocation(role wire.Role) *wire.Location {
	if s.placement.location == nil {
		return nil
	}
	known := s.placement.location.peers[role-wire.Role_FIELD]
	if known.GetGatewayRegion() == "" {
		return nil
	}
	estimate := new(wire.Location)
	for rank, region := range append([]string{known.GatewayRegion}, known.GatewayNeighbors...) {
		estimate.RoundTrips = append(estimate.RoundTrips, &wire.RegionRoundTrip{Region: region, RoundTripMs: uint32(rank)})
	}
	return estimate
}

// selectLegUpdate returns the command that brings the secondary legs of the session's call up to date, or nil.
func (s *session) selectLegUpdate() *registry.Command {
	if s.state.CallId == "" || !s.shard.registry.GetCall(s.state.CallId).GetHasOutdatedLegs() {
		return nil
	}
	return &registry.Command{ChangeCall: &registry.CallChange{CallId: s.state.CallId, UpdateLegs: true}}
}

// isSpareLeg reports whether the session is a leg to an SFU that no picture waits for.
func (s *session) isSpareLeg() bool {
	call := s.shard.registry.GetCall(s.state.CallId)
	for _, participant := range call.GetParticipants() {
		switch s.state.Id {
		case participant.SessionId:
			return participant.IsPresent() && s.staysOnStandby(call)
		case participant.StandbySessionId:
			return s.state.Grant.Epoch == 0 || s.shard.isHealthy(participant.SessionId)
		}
	}
	return false
}

// staysOnStandby reports whether the standby legs carry call for everybody, and will until after the
// session's rejoin. The technician returns to the primary SFU at most 15 s after their own rejoin.
func (s *session) staysOnStandby(call *registry.Call) bool {
	for _, participant := range call.Participants {
		primary := s.shard.sessions[participant.SessionId]
		mayReturn := participant.Role.SendsVideo() && primary != s && !primary.hasQueuedAttempt()
		if participant.IsPresent() && (mayReturn || !s.shard.isHealthy(participant.StandbySessionId)) {
			return false
		}
	}
	return true
}

// hasQueuedAttempt is false if s is nil.
func (s *session) hasQueuedAttempt() bool {
	return s != nil && s.admissionEntry != nil && s.admissionEntry.request.isAttempt()
}

func (s *shard) isHealthy(sessionID string) bool {
	loaded := s.sessions[sessionID]
	return loaded != nil && loaded.status == wire.Status_HEALTHY
}
