package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/calls"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

const (
	// callRetryInterval is the time after which an operator repeats an unanswered change of a call.
	callRetryInterval = 500 * time.Millisecond
	// firstChangeID exceeds the IDs of inspections, which are the indexes of sessions.
	firstChangeID = 1 << 32
	// sfuLinkRate is what each leg may use of its SFU's link.
	sfuLinkRate = 1_000_000_000
)

// groupCall is a call through an SFU.
type groupCall struct {
	simulator *simulator
	id        string
	// legs is indexed by participant number.
	legs []*session
}

// addGroupCall creates a call with one participant for each entry of uplinks. The first is the technician.
// Each device starts once its session's startPeers has been called and the call exists.
func (sim *simulator) addGroupCall(id string, config sessionConfig, uplinks [][]*uplink) *groupCall {
	call := &groupCall{simulator: sim, id: id}
	var sides []scenario.Side
	for number, deviceUplinks := range uplinks {
		side := scenario.GetParticipantSide(number)
		ends := [][]*uplink{deviceUplinks, {{name: "core", up: newLink(sim, 0, sfuLinkRate), down: newLink(sim, 0, sfuLinkRate)}}}
		if side != scenario.Field {
			slices.Reverse(ends)
		}
		leg := sim.addSession(calls.FormatLegID(id, side, shardCount), config, ends[0], ends[1])
		if leg.call, leg.device = call, leg.expert; side == scenario.Field {
			leg.device = leg.field
		}
		leg.getSFUEnd().name = leg.id + "/sfu"
		call.legs, sides = append(call.legs, leg), append(sides, side)
	}
	isCreated := false
	sim.cluster.changeCall(calls.BuildCreation(id, sides, shardCount, config.isRecorded), func() { isCreated = true })
	if !sim.RunUntil(bootstrapTimeout, func() bool { return isCreated }) {
		sim.reportf("call %s is not created after %v", id, bootstrapTimeout)
	}
	return call
}

// findLeg returns the primary leg with the session ID id, or else a new standby leg. Only the primary ones are checked as sessions.
func (sim *simulator) findLeg(id string) *session {
	for _, s := range sim.sessions {
		standbyID := wire.FormatLegID(s.id, "", 0)
		if s.device == s.expert {
			standbyID = wire.FormatLegID("", s.id, 0)
		}
		if id == s.id {
			return s
		} else if strings.HasPrefix(id, strings.TrimSuffix(standbyID, "0")) {
			standby := &session{
				simulator: sim, id: id, config: s.config, recorder: history.NewRecorder(sim.Now), call: s.call, primary: s,
				field: s.device, expert: s.device, device: s.device,
			}
			end := newPeer(standby, s.device.role.Other(), s.getSFUEnd().uplinks)
			if end.name = s.id + "/standby"; end.role == wire.Role_FIELD {
				standby.field = end
			} else {
				standby.expert = end
			}
			return standby
		}
	}
	panic("no participant has the leg " + id)
}

func (s *session) getSFUEnd() *peer {
	if s.device == s.field {
		return s.expert
	}
	return s.field
}

// getPathOwner returns the session whose list has the paths of s.
func (s *session) getPathOwner() *session { return cmp.Or(s.primary, s) }

// changeCall repeats change, at one node after another, and calls done once it is committed.
func (c *cluster) changeCall(change *registry.CallChange, done func()) {
	id, shard := uint64(firstChangeID+len(c.changeCallbacks)), nodewire.GetShard(change.CallId, shardCount)
	c.changeCallbacks = append(c.changeCallbacks, done)
	var sendChange func(attemptCount int)
	sendChange = func(attemptCount int) {
		if c.changeCallbacks[id-firstChangeID] == nil {
			return
		}
		caller := c.servers[attemptCount%len(c.servers)]
		request := &nodewire.Call{Id: id, Shard: uint32(shard), Operation: nodewire.Operation_CHANGE_CALL, CallChange: change}
		caller.Execute(func() { (&nodewire.LeaderMessage{Call: request}).Send(caller, caller.Core.GetLeader(shard)) })
		c.Schedule(callRetryInterval, func() { sendChange(attemptCount + 1) })
	}
	sendChange(0)
}

// handleCallResult takes the answer to an inspection or to changeCall.
func (c *cluster) handleCallResult(result *nodewire.CallResult) {
	if result.Id < firstChangeID {
		c.simulator.sessions[result.Id].detail = result.Session
	} else if done := c.changeCallbacks[result.Id-firstChangeID]; done != nil && result.Rejection == "" && len(result.Calls) > 0 {
		c.changeCallbacks[result.Id-firstChangeID] = nil
		done()
	}
}

func (c *groupCall) removeParticipant(side scenario.Side) {
	c.simulator.cluster.changeCall(&registry.CallChange{CallId: c.id, RemoveParticipant: string(side)}, func() {
		if leg := c.legs[side.GetNumber()]; leg.removedAt == 0 {
			c.simulator.logf(leg.id, "is removed")
			leg.removedAt = c.simulator.Now()
		}
	})
}

// finishHistory takes one description for each leg.
func (c *groupCall) finishHistory(timeZero time.Duration, descriptions []history.Description) *history.Session {
	legs := make([]*history.Session, len(c.legs))
	descriptions[0].Recording = c.readRecording(timeZero)
	for number, leg := range c.legs {
		if leg.removedAt != 0 {
			descriptions[number].RemovedAt = new(leg.removedAt - timeZero)
		}
		legs[number] = leg.finishHistory(timeZero, descriptions[number])
	}
	legs[0].ViewerLegs = legs[1:]
	return legs[0]
}

// isDelivery reports whether id is a transfer with which the SFU sends a stored file on, or a device a part of the recording.
func (s *session) isDelivery(id wire.TransferID) bool {
	return s.call != nil && id > wire.TransferID(len(s.files))
}

// checkDelivery requires that a participant gets the technician's file, and that no fault fails its transfer.
func (i *instance) checkDelivery(progress transfer.Progress) {
	s := i.peer.session
	if progress.State == wire.TransferState_TRANSFER_FAILED && i.status.Status != wire.Status_ENDED && !strings.Contains(progress.Failure, "the session ended") {
		s.simulator.reportf("%s: the delivery of %s failed: %s", i.name, progress.File.GetName(), progress.Failure)
	}
	if progress.State != wire.TransferState_TRANSFER_COMPLETED || i.peer != s.device {
		return
	}
	received, _ := i.peer.getDisk().ReadDurable(outputDirectory[1:] + "/" + progress.File.Name)
	if !slices.ContainsFunc(s.call.legs[0].files, func(file *sourceFile) bool { return bytes.Equal(file.content, received) }) {
		s.simulator.reportf("%s has received %s, which is not the technician's file", i.name, progress.File.Name)
	}
}

// callState is what the device of a group call knows of the others.
type callState struct {
	participants []roster.Participant
	players      map[scenario.Side]*conversation.Player
}

// handleRoster takes the SFU's list of participants.
func (i *instance) handleRoster(message wire.Message) {
	participants, err := roster.Parse(message.Payload)
	checkError(err)
	i.call.participants = participants
	i.scheduleEvent(0, func(time.Duration) { i.engine.MarkMessageConsumed() })
}

// playParticipantAudio requires that the speaker did not capture audio during a mute.
func (i *instance) playParticipantAudio(audio wire.AudioPacket) {
	sim, packet := i.simulator, conversation.ParsePacket(audio.Payload)
	index := slices.IndexFunc(i.call.participants, func(p roster.Participant) bool { return p.Speaker == audio.Speaker })
	if index < 0 || audio.Speaker == 0 {
		return
	}
	side := scenario.Side(i.call.participants[index].ID)
	if speaker := i.peer.session.call.legs[side.GetNumber()].device; speaker.mutedPackets[packet.CapturedAt] {
		sim.reportf("%s plays audio that %s captured during a mute, at %v", i.name, speaker.name, packet.CapturedAt)
	}
	if i.call.players[side] == nil {
		i.call.players[side] = &conversation.Player{Format: i.speech.player.Format}
	}
	if heardAt, endsWord := i.call.players[side].PlayPacket(sim.Now(), packet); endsWord && i == i.peer.getNewestInstance() {
		i.record.RecordParticipantWord(side, packet.CapturedAt, heardAt)
	}
}
