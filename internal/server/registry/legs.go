package registry

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/galewright/galewright/internal/wire"
)

// A participant's token names their primary leg, a session with the SFU. A device that switches legs also gets a
// standby leg to a second SFU and, with the topology auto, a direct leg. Each ends with its participant.

var legIDReserved = Result{
	Code: wire.Result_INVALID, Error: wire.ErrorCode_TOKEN_INVALID, Message: "the session ID has the form that is reserved for the legs of group calls",
}

// GetShardIndex returns the shard that holds a session or a call. The mapping is part of the stored format.
func GetShardIndex(id string, shardCount int) uint64 {
	return xxhash.Sum64String(id) % uint64(shardCount)
}

// NeedsStandbySFU reports whether a participant is present whose device can use one.
func (c *Call) NeedsStandbySFU() bool {
	return slices.ContainsFunc(c.Participants, func(p *CallParticipant) bool { return p.IsPresent() && p.SwitchesLegs })
}

// BuildStandbyView returns the call as its standby SFU serves it: with that assignment, and the standby legs as the sessions.
func (c *Call) BuildStandbyView() *Call {
	view := c.CloneVT()
	view.Sfu = view.StandbySfu
	for _, participant := range view.Participants {
		participant.IsUploading = false
		if participant.SessionId = participant.StandbySessionId; participant.SessionId == "" {
			participant.JoinedAtMs = 0
		}
	}
	return view
}

// FindDirectPair returns the technician and the expert if only they are present, and may use a direct leg. Otherwise both are nil.
func (c *Call) FindDirectPair() (field, expert *CallParticipant) {
	present := slices.DeleteFunc(slices.Clone(c.Participants), func(p *CallParticipant) bool { return !p.IsPresent() })
	if c.Topology != Topology_TOPOLOGY_AUTO || c.IsRecording() || len(present) != 2 || present[0].Role == present[1].Role ||
		!present[0].SwitchesLegs || !present[1].SwitchesLegs {
		return nil, nil
	}
	if present[0].Role.SendsVideo() {
		return present[0], present[1]
	}
	return present[1], present[0]
}

// markLegsOutdated follows a change of a session that may change the secondary legs. The shard leader then proposes their update.
func (c *Call) markLegsOutdated() {
	c.HasOutdatedLegs = c.HasOutdatedLegs || c.Topology != Topology_TOPOLOGY_DIRECT && slices.ContainsFunc(c.Participants,
		func(p *CallParticipant) bool {
			return p.SwitchesLegs || p.StandbySessionId != "" || p.DirectSessionId != ""
		})
}

// legUpdate is one run of updateLegs.
type legUpdate struct {
	*Registry
	command *Command
	// changedIDs lists the sessions that it has created, changed or ended.
	changedIDs []string
}

// updateLegs makes the secondary legs of a call, and each primary leg's list of them, follow the participants.
// It returns the IDs of the sessions that have changed.
func (r *Registry) updateLegs(callID string, command *Command) []string {
	if r.calls[callID] == nil {
		return nil
	}
	update := legUpdate{Registry: r, command: command}
	for _, participant := range r.calls[callID].Participants {
		for _, id := range []string{participant.StandbySessionId, participant.DirectSessionId} {
			if participant.HasLeft() && r.endLeg(id, command, func(m *mutation) { m.endSession(participant.EndReason) }) {
				update.changedIDs = append(update.changedIDs, id)
			}
		}
	}
	call := r.calls[callID].CloneVT()
	call.HasOutdatedLegs = false
	update.createLegs(call)
	for _, participant := range call.Participants {
		update.publishLegs(call, participant)
	}
	if !call.EqualVT(r.calls[callID]) {
		call.Version, r.calls[callID] = call.Version+1, call
	}
	return update.changedIDs
}

func (u *legUpdate) createLegs(call *Call) {
	for _, participant := range call.Participants {
		if call.StandbySfu != nil && participant.IsPresent() && participant.SwitchesLegs && !u.HasSession(participant.StandbySessionId) {
			participant.StandbySessionId = u.createLeg(call, participant)
		}
	}
	field, expert := call.FindDirectPair()
	if field != nil && (field.DirectSessionId != expert.DirectSessionId || u.needsReplacement(field.DirectSessionId)) {
		id := u.createLeg(call, field, expert)
		field.DirectSessionId, expert.DirectSessionId = id, id
	}
}

// needsReplacement reports whether the direct leg id is missing or has ended. A device's leave precedes that of its primary leg.
func (u *legUpdate) needsReplacement(id string) bool {
	leg := u.GetSessionWithoutTransfers(id)
	return leg == nil || leg.HasEnded() && leg.EndReason != wire.Reason_USER_LEFT
}

// createLeg adds a session between devices, or between one device and an SFU, and returns its ID.
func (u *legUpdate) createLeg(call *Call, devices ...*CallParticipant) string {
	primaryIDs, shardCount := map[wire.Role]string{}, int(max(call.ShardCount, 1))
	for _, device := range devices {
		primaryIDs[device.Role] = device.SessionId
	}
	var id string
	for nonce := 0; id == "" || u.HasSession(id) || GetShardIndex(id, shardCount) != GetShardIndex(call.Id, shardCount); nonce++ {
		id = wire.FormatLegID(primaryIDs[wire.Role_FIELD], primaryIDs[wire.Role_EXPERT], nonce)
	}
	leg := u.buildSession(id, u.command)
	// It accepts the same tokens as the primary legs, also if an earlier session with this ID has been deleted.
	leg.CallId, leg.IsSecondaryLeg, leg.MinTokenIssuedAt = call.Id, true, 0
	for _, device := range devices {
		leg.MinTokenIssuedAt = max(leg.MinTokenIssuedAt, u.findLiveSession(device.SessionId).GetMinTokenIssuedAt())
	}
	if len(devices) == 1 {
		leg.SfuRole = devices[0].Role.Other()
	}
	u.addSession(leg)
	u.changedIDs = append(u.changedIDs, id)
	return id
}

// publishLegs stores the participant's live secondary legs in their primary one.
func (u *legUpdate) publishLegs(call *Call, participant *CallParticipant) {
	primary := u.findLiveSession(participant.SessionId)
	if primary.GetLegs() == nil {
		return
	}
	legs := &wire.CallLegs{Version: primary.Legs.Version}
	if u.findLiveSession(participant.StandbySessionId) != nil {
		legs.StandbySessionId = participant.StandbySessionId
	}
	for _, other := range call.Participants {
		if other != participant && other.DirectSessionId == participant.DirectSessionId && u.findLiveSession(other.DirectSessionId) != nil {
			field, _ := call.FindDirectPair()
			legs.DirectSessionId, legs.PeerId, legs.PeerSpeaker, legs.PrefersDirect = other.DirectSessionId, other.Id, other.Speaker, field != nil
		}
	}
	if !legs.EqualVT(primary.Legs) {
		delete(u.preparation.encoded, primary.Id)
		primary.Legs = legs
		u.beginMutation(primary, u.command).markChanged(&legs.Version)
		u.changedIDs = append(u.changedIDs, primary.Id)
	}
}

// findLiveSession returns nil if the session does not exist or has ended.
func (r *Registry) findLiveSession(id string) *Session {
	if session := r.decodeUnlessPacked(id); session != nil && !session.HasEnded() {
		return session
	}
	return nil
}

// endLeg calls end if the session id is live, and reports that.
func (r *Registry) endLeg(id string, command *Command, end func(*mutation)) bool {
	leg := r.findLiveSession(id)
	if leg != nil {
		delete(r.preparation.encoded, id)
		end(r.beginMutation(leg, command))
		r.packUnlessManual(id)
	}
	return leg != nil
}
