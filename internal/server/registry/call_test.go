package registry_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

const callID = "call"

func newParticipant(id string, role wire.Role) *registry.CallParticipant {
	return &registry.CallParticipant{Id: id, Name: "name of " + id, Role: role, SessionId: "leg-" + id}
}

func (f fixture) applyAtTime(command *registry.Command) registry.Result {
	command.TimeMs, command.RecordEvents = 1_000_000, true
	return f.Apply(command.Encode()).(registry.Result)
}

func (f fixture) changeCall(change *registry.CallChange) registry.Result {
	change.CallId = callID
	return f.applyAtTime(&registry.Command{ChangeCall: change})
}

func (f fixture) joinLeg(id string, role wire.Role, instanceID uint64) {
	register := &registry.RegisterInstance{Role: role, Subject: registry.SFUSubject, Instance: registrytest.NewInstance(instanceID)}
	f.applyAtTime(&registry.Command{SessionId: "leg-" + id, Register: register})
}

func (f fixture) sweepFor(elapsedMs uint64) {
	f.applyAtTime(&registry.Command{Sweep: &registry.Sweep{ElapsedMs: elapsedMs, IdleTimeoutMs: 1000, RetentionMs: 1000}})
}

func newCallFixture(t *testing.T) fixture {
	f := fixture{registry.New(), t}
	participants := []*registry.CallParticipant{newParticipant("ana", field), newParticipant("ben", expert)}
	result := f.changeCall(&registry.CallChange{Create: &registry.Call{Topology: registry.Topology_TOPOLOGY_SFU, Participants: participants}})
	require.Equal(t, []string{"leg-ana", "leg-ben"}, result.SweptSessionIDs)
	return f
}

func TestCallHasOneTechnicianAndSevenExperts(t *testing.T) {
	f := newCallFixture(t)
	add := func(id string, role wire.Role) string {
		return f.changeCall(&registry.CallChange{AddParticipant: newParticipant(id, role)}).Message
	}
	require.Contains(t, add("other", field), "already has a participant with the role field")
	for index := range 6 {
		require.Empty(t, add(fmt.Sprint(index), expert))
	}
	require.Contains(t, add("ninth", expert), "the call is full")
	require.Empty(t, add("ben", expert), "a repetition")
	require.Contains(t, add("ben", field), "another name or role")
	f.changeCall(&registry.CallChange{RemoveParticipant: "ana"})
	require.Contains(t, add("ana", field), "has left", "a delayed repetition")
	require.Contains(t, add("ninth", expert), "the call is full", "the technician's slot")
	require.Empty(t, add("successor", field))
}

func TestRefusedCreationLeavesNothing(t *testing.T) {
	f := fixture{registry.New(), t}
	participants := []*registry.CallParticipant{newParticipant("ana", field), newParticipant("ben", expert), newParticipant("chloe", expert)}
	creation := &registry.CallChange{Create: &registry.Call{Topology: registry.Topology_TOPOLOGY_DIRECT, Participants: participants}}
	require.Contains(t, f.changeCall(creation).Message, "a direct call has one technician and one expert")
	creation.Create.Participants = participants[:2]
	require.Equal(t, wire.Result_INVALID, f.applyAtTime(&registry.Command{FormatVersion: 4, ChangeCall: creation}).Code)
	require.Empty(t, f.ListCalls())
	require.Empty(t, f.ListSessionIDs())
}

func TestSFUKeepsNoLegAliveAndACallIsDeletedWithItsLastLeg(t *testing.T) {
	f := newCallFixture(t)
	f.joinLeg("ana", field, 1)
	f.sweepFor(0)
	for instanceID := range uint64(3) {
		f.joinLeg("ana", expert, 10+instanceID)
		f.joinLeg("ben", expert, 20+instanceID)
		f.sweepFor(600)
	}
	require.Equal(t, wire.Reason_EXPIRED, f.GetCall(callID).FindParticipant("ana").EndReason)
	require.True(t, f.GetCall(callID).FindParticipant("ben").IsPresent())
	for range 6 {
		f.sweepFor(600)
	}
	require.Empty(t, f.ListCalls())
	var kinds []string
	for _, event := range f.CopyOutbox().Events {
		if event.Kind >= registry.EventKind_PARTICIPANT_JOINED {
			kinds = append(kinds, fmt.Sprint(event.Kind, " ", event.Participant.GetId()))
		}
	}
	require.Equal(t, []string{"PARTICIPANT_JOINED ana", "PARTICIPANT_JOINED ben", "PARTICIPANT_LEFT ana", "PARTICIPANT_LEFT ben", "CALL_ENDED "}, kinds)
}

func TestRestoredCallKeepsItsSFUAndSkipsTheVersionsThatMayBeLost(t *testing.T) {
	f := newCallFixture(t)
	assign := func(f fixture, sequence uint64) wire.Result {
		return f.changeCall(&registry.CallChange{AssignSfu: &registry.SFUAssignment{Sequence: sequence, SfuId: "sfu"}}).Code
	}
	require.Equal(t, wire.Result_APPLIED, assign(f, 1))
	require.Equal(t, wire.Result_STALE, assign(f, 1))
	restored := fixture{registry.New(), t}
	restored.applyAtTime(&registry.Command{Restore: &registry.RestoreChunk{Digest: []byte{1}, Data: f.takeSnapshot(), IsLast: true}})
	require.Equal(t, f.GetCall(callID).Participants, restored.GetCall(callID).Participants)
	require.Equal(t, wire.Result_STALE, assign(restored, 1))
	require.Equal(t, f.GetCall(callID).Sfu, restored.GetCall(callID).Sfu)
	require.EqualValues(t, 1_000_000, restored.GetCall(callID).Version)
}

func TestCallsAndLegsAgreeOnReplicasThatRestartFromSnapshots(t *testing.T) {
	for seed := range uint64(50) {
		random, leader, follower := rand.New(rand.NewPCG(seed, 0)), fixture{registry.New(), t}, fixture{registry.New(), t}
		leader.SetManualPacking(true)
		for step := range uint64(200) {
			id, role, choice := fmt.Sprint(random.IntN(12)), wire.Role(1+random.IntN(2)), random.IntN(20)
			for _, f := range []fixture{leader, follower} {
				switch {
				case choice < 3:
					created := &registry.Call{Topology: registry.Topology(1 + seed%2), Participants: []*registry.CallParticipant{newParticipant(id, role)}}
					f.changeCall(&registry.CallChange{Create: created})
				case choice < 9:
					f.changeCall(&registry.CallChange{AddParticipant: newParticipant(id, role)})
				case choice < 11:
					f.changeCall(&registry.CallChange{RemoveParticipant: id})
				case choice < 16:
					f.joinLeg(id, role, step+1)
				case choice < 19:
					f.sweepFor(400)
				default:
					f.changeCall(&registry.CallChange{End: true})
				}
			}
			if leader.PrepareSnapshot(); step%5 == 0 {
				require.NoError(t, follower.Restore(follower.takeSnapshot()))
				require.Equal(t, follower.takeSnapshot(), leader.takeSnapshot(), "seed %d, step %d", seed, step)
			}
			require.NoError(t, leader.ValidateCalls(), "seed %d, step %d", seed, step)
			for _, participant := range leader.GetCall(callID).GetParticipants() {
				require.Equal(t, leader.GetSession(participant.SessionId).EndReason, participant.EndReason)
			}
		}
	}
}

func TestOnlyTheTokenOfAnSFURegistersItsRoleInALeg(t *testing.T) {
	f := newCallFixture(t)
	register := func(role wire.Role, subject string, instanceID uint64) registry.Result {
		command := &registry.RegisterInstance{Role: role, Subject: subject, Instance: registrytest.NewInstance(instanceID)}
		return f.applyAtTime(&registry.Command{SessionId: "leg-ana", Register: command})
	}
	require.Equal(t, wire.Result_APPLIED, register(field, "Ana", 1).Code)
	require.Equal(t, wire.Result_APPLIED, register(expert, registry.SFUSubject, 2).Code)
	require.Equal(t, wire.ErrorCode_TOKEN_INVALID, register(expert, "Ben", 3).Error)
	require.True(t, f.GetSession("leg-ana").IsCurrentInstance(expert, 2))
	require.Equal(t, wire.Result_APPLIED, register(expert, "", 2).Code, "a tunnel has no subject")
}
