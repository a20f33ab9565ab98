package leader

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// fakeLeg is the two ends of a leg.
type fakeLeg struct {
	fixture     *fixture
	device, sfu *fakePeer
}

func (f *fixture) changeCall(callID string, change *registry.CallChange) {
	change.CallId = callID
	f.leaders[1].AssignSFU(change)
	f.runTasks()
}

// createCall returns a call with a technician and an expert.
func (f *fixture) createCall() *registry.Call {
	call := &registry.Call{Id: f.newSessionID(), Topology: registry.Topology_TOPOLOGY_SFU, ShardCount: shardCount}
	for _, role := range roles {
		call.Participants = append(call.Participants, &registry.CallParticipant{Id: role.String(), Role: role, SessionId: f.newSessionID()})
	}
	f.changeCall(call.Id, &registry.CallChange{Create: call})
	return call
}

// connectLeg opens the leg sessionID of participant, and asks to join.
func (f *fixture) connectLeg(participant *registry.CallParticipant, sessionID string) fakeLeg {
	connectEnd := func(role wire.Role, claims token.Claims, hello *wire.Hello) *fakePeer {
		var err error
		claims.Role, claims.IssuedAt, claims.ExpiresAt = token.Role(strings.ToLower(role.String())), f.GetWallTime(), f.GetWallTime().Add(time.Hour)
		hello.Token, err = f.keys.SignClaims(claims)
		require.NoError(f.t, err)
		hello.ProtocolVersion, hello.Instance = wire.ProtocolVersion, registrytest.NewInstance(uint64(len(f.peers)+1))
		hello.Instance.SwitchesLegs = true
		end := f.openSocket(sessionID, hello)
		end.submitRequest(registrytest.NewJoin())
		return end
	}
	hello := &wire.Hello{}
	if sessionID != participant.SessionId {
		hello.LegSessionId, hello.SessionKnown = sessionID, true
	}
	return fakeLeg{
		f, connectEnd(participant.Role, token.Claims{SessionID: participant.SessionId}, hello),
		connectEnd(participant.Role.Other(), token.Claims{SessionID: sessionID, Subject: registry.SFUSubject}, &wire.Hello{}),
	}
}

func (l fakeLeg) getAdmissionClass() admission.Class {
	return l.fixture.leaders[1].replicas[sessionShard].led.sessions[l.sfu.sessionID].admissionEntry.class
}

func (l fakeLeg) sendReports(status wire.Status) {
	l.device.sendReport(status)
	l.sfu.sendReport(status)
}

// requestRejoin returns the class in which the leg then waits.
func (l fakeLeg) requestRejoin() admission.Class {
	l.sendReports(wire.Status_RECOVERING)
	l.sfu.beginStep(wire.Step_REJOIN, 0)
	return l.getAdmissionClass()
}

// joinGroupCall returns the healthy legs of a technician and of an expert, in that order. The admission budget is then spent.
func joinGroupCall(t *testing.T) (primaries, standbys []fakeLeg) {
	f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 1}})
	call := f.createCall()
	joinLeg := func(participant *registry.CallParticipant, sessionID string, expected admission.Class) fakeLeg {
		leg := f.connectLeg(participant, sessionID)
		require.Equal(t, expected, leg.getAdmissionClass())
		f.waitForEpoch(leg.sfu, 1)
		for _, end := range []*fakePeer{leg.device, leg.sfu} {
			end.submitRequest(registrytest.NewCompletion(directPathID))
		}
		leg.sendReports(wire.Status_HEALTHY)
		return leg
	}
	for _, participant := range call.Participants {
		primaries = append(primaries, joinLeg(participant, participant.SessionId, admission.ClassJoin))
	}
	f.changeCall(call.Id, &registry.CallChange{AssignSfu: &registry.SFUAssignment{Sequence: 1, SfuId: "first", Incarnation: 1}})
	f.changeCall(call.Id, &registry.CallChange{AssignStandbySfu: &registry.SFUAssignment{Sequence: 1, SfuId: "second", Incarnation: 2}})
	for _, participant := range f.leaders[1].replicas[sessionShard].led.registry.GetCall(call.Id).Participants {
		standbys = append(standbys, joinLeg(participant, participant.StandbySessionId, admission.ClassStandby))
	}
	return primaries, standbys
}

func TestStandbyLegsRejoinIsARecoveryOnlyWithoutAHealthyPrimaryLeg(t *testing.T) {
	primaries, standbys := joinGroupCall(t)
	require.Equal(t, admission.ClassStandby, standbys[0].requestRejoin())
	primaries[1].sendReports(wire.Status_PAUSED)
	require.Equal(t, admission.ClassRecovery, standbys[1].requestRejoin())
}

func TestPrimaryLegsRejoinAsStandbysWhileTheCallStaysOnItsStandby(t *testing.T) {
	primaries, _ := joinGroupCall(t)
	require.Equal(t, admission.ClassStandby, primaries[0].requestRejoin())
	require.Equal(t, admission.ClassStandby, primaries[1].requestRejoin())

	primaries, _ = joinGroupCall(t)
	require.Equal(t, admission.ClassRecovery, primaries[1].requestRejoin(), "the technician will return to the primary leg")

	primaries, standbys := joinGroupCall(t)
	standbys[1].sendReports(wire.Status_RECOVERING)
	require.Equal(t, admission.ClassRecovery, primaries[0].requestRejoin(), "an expert has no picture on the standby leg")
}

func TestCallIsNearItsTechniciansGatewayUntilTheyHaveMeasured(t *testing.T) {
	f, _ := newRegionalFixture(t)
	call := f.createCall()
	require.Nil(t, f.leaders[1].LocateCall(call.Id))
	leg := f.connectLeg(call.Participants[0], call.Participants[0].SessionId)
	var regions []string
	for _, entry := range f.leaders[1].LocateCall(call.Id).GetRoundTrips() {
		regions = append(regions, entry.Region)
	}
	require.Equal(t, []string{"b", "c", "a"}, regions)

	measured := newLocation(15, 185, 225)
	leg.device.sendMessage(&wire.ClientMessage{Location: measured})
	require.True(t, measured.EqualVT(f.leaders[1].LocateCall(call.Id)))
}
