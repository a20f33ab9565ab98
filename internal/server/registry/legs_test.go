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

const legShardCount = 16

// joinWithLegs registers a device that switches legs in sessionID, with a token of the Unix time issuedAt.
func (f fixture) joinWithLegs(sessionID string, role wire.Role, instanceID uint64, issuedAt int64) registry.Result {
	instance := registrytest.NewInstance(instanceID)
	instance.SwitchesLegs = true
	register := &registry.RegisterInstance{Role: role, Instance: instance, TokenIssuedAt: issuedAt, TokenRecent: true}
	return f.applyAtTime(&registry.Command{SessionId: sessionID, Register: register})
}

func (f fixture) getLegs(participantID string) *wire.CallLegs {
	f.changeCall(&registry.CallChange{UpdateLegs: true})
	return f.GetSession("leg-" + participantID).Legs
}

func newAutoCall(participants ...*registry.CallParticipant) *registry.CallChange {
	return &registry.CallChange{Create: &registry.Call{Topology: registry.Topology_TOPOLOGY_AUTO, ShardCount: legShardCount, Participants: participants}}
}

// startAutoCall adds a call in which ana and ben have joined, and chloe is invited. It has a standby SFU.
func (f fixture) startAutoCall(issuedAt int64) {
	f.changeCall(newAutoCall(newParticipant("ana", field), newParticipant("ben", expert), newParticipant("chloe", expert)))
	f.joinWithLegs("leg-ana", field, 1, issuedAt)
	f.joinWithLegs("leg-ben", expert, 2, issuedAt)
	require.True(f.t, f.GetCall(callID).HasOutdatedLegs)
	f.changeCall(&registry.CallChange{AssignStandbySfu: &registry.SFUAssignment{Sequence: 1}})
	require.False(f.t, f.GetCall(callID).HasOutdatedLegs)
}

func TestDirectLegIsPreferredWhileOnlyTwoArePresent(t *testing.T) {
	f := fixture{registry.New(), t}
	f.startAutoCall(0)
	first := f.getLegs("ana")
	require.True(t, first.PrefersDirect)
	require.Equal(t, "ben", first.PeerId)
	require.Equal(t, first.DirectSessionId, f.getLegs("ben").DirectSessionId)
	for _, id := range []string{first.DirectSessionId, first.StandbySessionId} {
		require.Equal(t, registry.GetShardIndex(callID, legShardCount), registry.GetShardIndex(id, legShardCount))
		require.True(t, wire.IsLegOf(id, "leg-ana", field))
	}

	f.joinWithLegs("leg-chloe", expert, 3, 0)
	require.False(t, f.getLegs("ana").PrefersDirect)
	require.Equal(t, first.DirectSessionId, f.getLegs("ana").DirectSessionId, "the idle direct leg")
	require.Empty(t, f.getLegs("chloe").DirectSessionId)

	f.changeCall(&registry.CallChange{RemoveParticipant: "ben"})
	second := f.getLegs("ana")
	require.Equal(t, []any{"chloe", true}, []any{second.PeerId, second.PrefersDirect})
	require.False(t, wire.IsLegOf(second.DirectSessionId, "leg-ben", expert))

	f.joinLeg("chloe", expert, 4)
	require.False(t, f.getLegs("ana").PrefersDirect, "a device that cannot switch")
}

func TestDirectLegThatEndsWithoutADepartureIsReplaced(t *testing.T) {
	f := fixture{registry.New(), t}
	f.startAutoCall(0)
	f.applyAtTime(&registry.Command{SessionId: f.getLegs("ana").DirectSessionId, End: wire.Reason_OPERATOR_ENDED})
	legs := f.getLegs("ana")
	// The API reports end_to_end_encrypted for a pair that has a DirectSessionId.
	require.Equal(t, f.GetCall(callID).FindParticipant("ana").DirectSessionId, legs.DirectSessionId)
	require.True(t, legs.PrefersDirect)
}

func TestRemovalEndsEveryLegInOneCommand(t *testing.T) {
	f := fixture{registry.New(), t}
	f.startAutoCall(0)
	legs := f.getLegs("ben")
	f.joinWithLegs("leg-chloe", expert, 3, 0)
	require.True(t, f.GetCall(callID).HasOutdatedLegs)
	result := f.changeCall(&registry.CallChange{RemoveParticipant: "ben"})
	for _, id := range []string{"leg-ben", legs.StandbySessionId, legs.DirectSessionId} {
		require.Equal(t, wire.Reason_OPERATOR_ENDED, f.GetSession(id).EndReason)
		require.Contains(t, result.SweptSessionIDs, id)
	}
	require.True(t, f.GetCall(callID).FindParticipant("ana").IsPresent())
}

func TestTokenThatThePrimaryLegRefusesOpensNoSecondaryLeg(t *testing.T) {
	const revokedAt, validAt = 500, 2000
	reused := fixture{registry.New(), t}
	reused.startAutoCall(revokedAt)
	for range 8 {
		reused.sweepFor(600)
	}
	require.Empty(t, reused.ListSessionIDs())
	reused.startAutoCall(validAt)

	original, restored := fixture{registry.New(), t}, fixture{registry.New(), t}
	original.startAutoCall(revokedAt)
	restored.applyAtTime(&registry.Command{Restore: &registry.RestoreChunk{Digest: []byte{1}, Data: original.takeSnapshot(), IsLast: true}})
	for _, f := range []fixture{reused, restored} {
		legs := f.getLegs("ben")
		for _, id := range []string{"leg-ben", legs.StandbySessionId, legs.DirectSessionId} {
			require.NotEqual(t, wire.Result_APPLIED, f.joinWithLegs(id, expert, 10, revokedAt).Code, id)
			require.Equal(t, wire.Result_APPLIED, f.joinWithLegs(id, expert, 11, validAt).Code, id)
		}
	}
}

func TestNoOrdinarySessionHasTheIDOfALeg(t *testing.T) {
	f, id := fixture{registry.New(), t}, wire.FormatLegID("field", "expert", 0)
	require.Equal(t, wire.Result_INVALID, f.applyAtTime(&registry.Command{SessionId: id, Create: true}).Code)
	require.Equal(t, wire.Result_INVALID, f.joinWithLegs(id, field, 1, 0).Code)
	require.Empty(t, f.ListSessionIDs())
	require.Equal(t, wire.Result_APPLIED, f.applyAtTime(&registry.Command{SessionId: "leg.of.a.ship", Create: true}).Code)
}

func TestSecondaryLegsAgreeOnReplicasAndOutliveNoParticipant(t *testing.T) {
	for seed := range uint64(50) {
		random, leader, follower := rand.New(rand.NewPCG(seed, 0)), fixture{registry.New(), t}, fixture{registry.New(), t}
		leader.SetManualPacking(true)
		for step := range uint64(200) {
			number, choice := random.IntN(6), random.IntN(20)
			id, role := fmt.Sprint(number), wire.Role(1+min(number/2, 1))
			for _, f := range []fixture{leader, follower} {
				switch {
				case choice < 2:
					f.changeCall(newAutoCall(newParticipant(id, role)))
				case choice < 6:
					f.changeCall(&registry.CallChange{AddParticipant: newParticipant(id, role)})
				case choice < 8:
					f.changeCall(&registry.CallChange{RemoveParticipant: id})
				case choice < 15 && f.HasSession("leg-"+id):
					f.joinWithLegs("leg-"+id, role, step+1, int64(2000+step))
				case choice < 17:
					f.changeCall(&registry.CallChange{AssignStandbySfu: &registry.SFUAssignment{Sequence: step + 1}})
				default:
					f.sweepFor(200)
				}
				f.changeCall(&registry.CallChange{UpdateLegs: true})
			}
			if leader.PrepareSnapshot(); step%5 == 0 {
				require.NoError(t, follower.Restore(follower.takeSnapshot()))
				require.Equal(t, follower.takeSnapshot(), leader.takeSnapshot(), "seed %d, step %d", seed, step)
			}
			require.NoError(t, leader.ValidateCalls(), "seed %d, step %d", seed, step)
			for _, participant := range leader.GetCall(callID).GetParticipants() {
				for _, id := range []string{participant.StandbySessionId, participant.DirectSessionId} {
					require.False(t, participant.HasLeft() && leader.HasSession(id) && !leader.GetSession(id).HasEnded(), "seed %d, step %d", seed, step)
				}
			}
		}
	}
}
