package registry

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

// A call and its sessions are in one shard, so one command changes them together, and a backup holds them together.
// A stored Call is immutable: each change replaces it, so other goroutines may keep reading it.

const (
	// MaxParticipantCount limits the participants of a call who have not left.
	MaxParticipantCount = 8
	// maxRetainedParticipantCount also counts those who have left, until their sessions are deleted.
	maxRetainedParticipantCount = 64
)

// SFUSubject is the subject of an SFU's tokens. No other token registers the SFU's role in a leg.
const SFUSubject = "sfu"

var roleReserved = Result{
	Code: wire.Result_INVALID, Error: wire.ErrorCode_TOKEN_INVALID,
	Message: "the token's role belongs to the SFU in this session of a group call; add a participant to the call instead",
}

// ErrCallsUnsupported reports a registry format without calls.
var ErrCallsUnsupported = errors.New("calls need registry format 5; upgrade every signaling node")

// SupportsCalls reports whether commands of formatVersion may change calls.
func SupportsCalls(formatVersion uint32) bool { return !format(formatVersion).getRules().hasNoCalls }

// HasLeft reports whether the participant's session has ended, or only finishes its uploads.
func (p *CallParticipant) HasLeft() bool { return p.EndReason != wire.Reason_NO_REASON }

// IsPresent reports whether the participant has joined and has not left.
func (p *CallParticipant) IsPresent() bool { return p.JoinedAtMs != 0 && !p.HasLeft() }

// HasEnded reports whether every participant has left.
func (c *Call) HasEnded() bool {
	return !slices.ContainsFunc(c.Participants, func(p *CallParticipant) bool { return !p.HasLeft() })
}

// NeedsSFU reports whether a participant is present who has a session with an SFU.
func (c *Call) NeedsSFU() bool {
	return c.Topology != Topology_TOPOLOGY_DIRECT && slices.ContainsFunc(c.Participants, (*CallParticipant).NeedsLeg)
}

// FindParticipant returns the participant with the given ID, or nil.
func (c *Call) FindParticipant(id string) *CallParticipant {
	if index := slices.IndexFunc(c.GetParticipants(), func(p *CallParticipant) bool { return p.Id == id }); index >= 0 {
		return c.Participants[index]
	}
	return nil
}

// GetCall returns the call with the given ID, or nil.
func (r *Registry) GetCall(id string) *Call { return r.calls[id] }

// IterateCalls yields all calls, in no particular order.
func (r *Registry) IterateCalls() iter.Seq[*Call] { return maps.Values(r.calls) }

// ListCalls returns all calls, sorted by ID.
func (r *Registry) ListCalls() []*Call {
	return slices.SortedFunc(r.IterateCalls(), func(a, b *Call) int { return cmp.Compare(a.Id, b.Id) })
}

// updateCall replaces the call id with the next version, and returns that for the caller to modify.
func (r *Registry) updateCall(id string) *Call {
	next := r.calls[id].CloneVT()
	next.Version++
	r.calls[id] = next
	return next
}

func (r *Registry) changeCall(command *Command) Result {
	result := r.applyCallChange(command)
	if result.Code == wire.Result_APPLIED {
		result.SweptSessionIDs = append(result.SweptSessionIDs, r.updateLegs(command.ChangeCall.CallId, command)...)
	}
	return result
}

func (r *Registry) applyCallChange(command *Command) Result {
	change := command.ChangeCall
	switch call := r.calls[change.CallId]; {
	case command.getRules().hasNoCalls:
		return rejectAsInvalid(ErrCallsUnsupported)
	case change.Create != nil && call == nil:
		created := &Call{
			Id: change.CallId, Topology: change.Create.Topology, Region: change.Create.Region, ShardCount: change.Create.ShardCount,
			CreatedAtMs: command.TimeMs,
		}
		if err := created.setRecording(change.GetSetRecording(), command.TimeMs); err != nil {
			return rejectAsStale(err.Error())
		}
		return r.addParticipants(created, change.Create.Participants, command)
	case call == nil:
		return rejectAsStale("the call does not exist")
	case change.UpdateLegs:
		return applied
	case change.End:
		return r.endLegs(call.Participants, command, (*mutation).endSessionAfterUploads)
	case change.RemoveParticipant != "":
		if participant := call.FindParticipant(change.RemoveParticipant); participant != nil {
			if !participant.IsRemoved {
				r.updateCall(call.Id).FindParticipant(participant.Id).IsRemoved = true
			}
			return r.endLegs([]*CallParticipant{participant}, command, (*mutation).endSession)
		}
		return applied
	case call.HasEnded() && (change.AssignSfu == nil || !call.NeedsSFU()):
		return rejectAsStale("the call has ended")
	case change.Create != nil && change.Create.Topology != call.Topology:
		return rejectAsStale("the call exists with another topology")
	case change.Create != nil:
		return applied
	case change.SetRecording != nil:
		return r.changeRecording(call, *change.SetRecording, command.TimeMs)
	case change.AddParticipant != nil:
		return r.addParticipants(call.CloneVT(), []*CallParticipant{change.AddParticipant}, command)
	case change.AssignSfu.GetSequence() > call.Sfu.GetSequence():
		r.updateCall(call.Id).Sfu = change.AssignSfu
		return applied
	case change.AssignStandbySfu.GetSequence() > call.StandbySfu.GetSequence():
		r.updateCall(call.Id).StandbySfu = change.AssignStandbySfu
		return applied
	default:
		return rejectAsStale("the call has a newer assignment")
	}
}

// addParticipants stores the next version of call, which it may modify, unless it refuses one of added.
func (r *Registry) addParticipants(call *Call, added []*CallParticipant, command *Command) Result {
	if len(added) == 0 {
		return rejectAsInvalid(errors.New("a call needs at least one participant"))
	}
	previousCount := len(call.Participants)
	for _, requested := range added {
		if err := r.checkAddition(call, requested); err != nil {
			return rejectAsStale(err.Error())
		}
		if call.FindParticipant(requested.Id) != nil {
			continue
		}
		participant := &CallParticipant{Id: requested.Id, Name: requested.Name, Role: requested.Role, SessionId: requested.SessionId}
		participant.Speaker = call.chooseSpeaker(requested.Role)
		if call.Topology == Topology_TOPOLOGY_DIRECT && len(call.Participants) > 0 {
			participant.SessionId = call.Participants[0].SessionId
		}
		call.Participants = append(call.Participants, participant)
	}
	result := applied
	for _, participant := range call.Participants[previousCount:] {
		if call.Version, r.calls[call.Id] = call.Version+1, call; !r.HasSession(participant.SessionId) {
			leg := r.buildSession(participant.SessionId, command)
			if leg.CallId = call.Id; call.Topology != Topology_TOPOLOGY_DIRECT {
				leg.SfuRole, leg.Legs = participant.Role.Other(), &wire.CallLegs{Version: leg.Version}
			}
			r.addSession(leg)
		}
		r.inviteParticipant(participant)
		result.SweptSessionIDs = append(result.SweptSessionIDs, participant.SessionId)
	}
	result.SweptSessionIDs = slices.Compact(result.SweptSessionIDs)
	return result
}

// chooseSpeaker returns the lowest wire.AudioPacket.Speaker that a new participant with role may have.
func (c *Call) chooseSpeaker(role wire.Role) uint32 {
	speaker := uint32(wire.PublisherSpeaker)
	isUsed := func(p *CallParticipant) bool { return p.Speaker == speaker && !p.HasLeft() }
	for role.ReceivesVideo() && (speaker == wire.PublisherSpeaker || slices.ContainsFunc(c.Participants, isUsed)) {
		speaker++
	}
	return speaker
}

// checkAddition accepts the repetition of an earlier addition.
func (r *Registry) checkAddition(call *Call, requested *CallParticipant) error {
	remaining := slices.DeleteFunc(slices.Clone(call.Participants), (*CallParticipant).HasLeft)
	isRoleTaken := slices.ContainsFunc(remaining, func(p *CallParticipant) bool { return p.Role == requested.Role })
	expertCount := len(slices.DeleteFunc(slices.Clone(remaining), func(p *CallParticipant) bool { return p.Role.SendsVideo() }))
	switch existing := call.FindParticipant(requested.Id); {
	case existing != nil && existing.HasLeft():
		return fmt.Errorf("the participant %q has left the call; add them under a new ID", requested.Id)
	case existing != nil && (existing.Role != requested.Role || existing.Name != requested.Name):
		return fmt.Errorf("the participant %q exists with another name or role", requested.Id)
	case existing != nil:
		return nil
	case len(remaining) >= MaxParticipantCount:
		return fmt.Errorf("the call is full: it has %d participants", MaxParticipantCount)
	case isRoleTaken && requested.Role.SendsVideo():
		return errors.New("the call already has a participant with the role field; remove them first")
	case isRoleTaken && call.Topology == Topology_TOPOLOGY_DIRECT:
		return errors.New(`a direct call has one technician and one expert; more people need an SFU and the topology "sfu" or "auto"`)
	case requested.Role.ReceivesVideo() && expertCount >= MaxParticipantCount-1:
		return fmt.Errorf("the call is full: it has %d experts", expertCount)
	case len(call.Participants) >= maxRetainedParticipantCount:
		return fmt.Errorf("the call has had %d participants within the retention of ended sessions", len(call.Participants))
	case r.HasSession(requested.SessionId):
		return fmt.Errorf("the session %q exists", requested.SessionId)
	}
	return nil
}

func (r *Registry) endLegs(participants []*CallParticipant, command *Command, end func(*mutation, wire.Reason)) Result {
	result := applied
	for _, participant := range participants {
		if r.endLeg(participant.SessionId, command, func(m *mutation) { end(m, wire.Reason_OPERATOR_ENDED) }) {
			result.SweptSessionIDs = append(result.SweptSessionIDs, participant.SessionId)
		}
	}
	return result
}

// markActive postpones the session's expiry. An SFU is always there, so only the device keeps a leg alive.
func (m *mutation) markActive(role wire.Role) {
	if m.session.SfuRole == wire.Role_NO_ROLE || role != m.session.SfuRole && !m.session.hasDeparted() {
		m.session.ActiveClockMs = m.clockMs
	}
}

// recordJoin follows each registration of role.
func (m *mutation) recordJoin(role wire.Role, instance *wire.Instance) {
	index := slices.IndexFunc(m.registry.calls[m.session.CallId].GetParticipants(), func(p *CallParticipant) bool {
		return p.SessionId == m.session.Id && p.Role == role && (p.JoinedAtMs == 0 || p.SwitchesLegs != instance.SwitchesLegs)
	})
	if index < 0 {
		return
	}
	call := m.registry.updateCall(m.session.CallId)
	participant := call.Participants[index]
	participant.SwitchesLegs = instance.SwitchesLegs
	if call.markLegsOutdated(); participant.JoinedAtMs == 0 {
		participant.JoinedAtMs, call.Region = max(m.timeMs, 1), cmp.Or(call.Region, m.session.FieldRegion)
		m.recordEvent(&Event{Kind: EventKind_PARTICIPANT_JOINED, Participant: participant})
	}
}

// recordDepartures follows the end of the session, and a departure that precedes it.
func (m *mutation) recordDepartures() {
	// A secondary leg can outlast the record of its call.
	if m.registry.calls[m.session.CallId] == nil {
		return
	}
	call := m.registry.updateCall(m.session.CallId)
	if call.markLegsOutdated(); m.session.IsSecondaryLeg {
		return
	}
	hadEnded, couldGrow, reason := call.HasEnded(), call.CanRecordingGrow(), cmp.Or(m.session.DepartureReason, m.session.EndReason)
	for _, participant := range call.Participants {
		if participant.SessionId != m.session.Id {
			continue
		}
		if participant.IsUploading = !m.session.HasEnded(); participant.HasLeft() {
			continue
		}
		if participant.LeftAtMs, participant.EndReason = m.timeMs, reason; participant.JoinedAtMs != 0 {
			m.recordEvent(&Event{Kind: EventKind_PARTICIPANT_LEFT, Reason: participant.EndReason, Participant: participant})
		}
	}
	if call.HasEnded() && !hadEnded {
		m.recordEvent(&Event{Kind: EventKind_CALL_ENDED, Reason: reason})
	}
	if couldGrow && !call.CanRecordingGrow() {
		m.recordEvent(&Event{Kind: EventKind_RECORDING_FINISHED})
	}
}

// deleteParticipants follows the deletion of leg.
func (r *Registry) deleteParticipants(leg *Session) {
	if leg.CallId == "" || leg.IsSecondaryLeg {
		return
	}
	call := r.updateCall(leg.CallId)
	call.Participants = slices.DeleteFunc(call.Participants, func(p *CallParticipant) bool { return p.SessionId == leg.Id })
	if len(call.Participants) == 0 {
		delete(r.calls, call.Id)
	}
}

// skipLostCallVersions follows a rollback at timeMs. Each SFU keeps its legs, and a lost assignment has only revoked tokens.
func (r *Registry) skipLostCallVersions(timeMs uint64) {
	for id := range r.calls {
		call := r.updateCall(id)
		call.Version, call.RestoredAtMs = max(call.Version, timeMs), max(call.RestoredAtMs, int64(timeMs))
	}
}

// ValidateCalls fails unless the calls and the legs of a restored state refer to each other.
func (r *Registry) ValidateCalls() error {
	callIDs := map[string]string{}
	for call := range r.IterateCalls() {
		for _, participant := range call.Participants {
			if callIDs[participant.SessionId] = call.Id; !r.HasSession(participant.SessionId) {
				return fmt.Errorf("call %q lacks the session %q", call.Id, participant.SessionId)
			}
		}
	}
	for _, id := range r.ListSessionIDs() {
		if leg := r.GetSessionWithoutTransfers(id); leg.CallId != callIDs[id] && !leg.IsSecondaryLeg {
			return fmt.Errorf("session %q names the call %q, expected %q", id, leg.CallId, callIDs[id])
		}
	}
	return nil
}
