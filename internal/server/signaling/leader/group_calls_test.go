package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// fakeLeg is the two ends of a technician's leg.
type fakeLeg struct{ device, sfu *fakePeer }

// createCall returns the IDs of a call with a technician, and of their primary leg.
func (f *fixture) createCall() (callID, primaryID string) {
	callID, primaryID = f.newSessionID(), f.newSessionID()
	f.leaders[1].AssignSFU(&registry.CallChange{CallId: callID, Create: &registry.Call{
		Topology: registry.Topology_TOPOLOGY_SFU, ShardCount: shardCount,
		Participants: []*registry.CallParticipant{{Id: "ana", Name: "Ana", Role: wire.Role_FIELD, SessionId: primaryID}},
	}})
	f.runTasks()
	return callID, primaryID
}

// connectLeg opens the leg sessionID of the participant whose primary leg is primaryID, and asks to join.
func (f *fixture) connectLeg(primaryID, sessionID string) fakeLeg {
	connectEnd := func(claims token.Claims, hello *wire.Hello) *fakePeer {
		var err error
		claims.IssuedAt, claims.ExpiresAt = f.GetWallTime(), f.GetWallTime().Add(time.Hour)
		hello.Token, err = f.keys.SignClaims(claims)
		require.NoError(f.t, err)
		hello.ProtocolVersion, hello.Instance = wire.ProtocolVersion, registrytest.NewInstance(uint64(len(f.peers)+1))
		hello.Instance.SwitchesLegs = true
		end := f.openSocket(sessionID, hello)
		end.submitRequest(registrytest.NewJoin())
		return end
	}
	hello := &wire.Hello{}
	if sessionID != primaryID {
		hello.LegSessionId, hello.SessionKnown = sessionID, true
	}
	return fakeLeg{
		connectEnd(token.Claims{SessionID: primaryID, Role: token.RoleField}, hello),
		connectEnd(token.Claims{SessionID: sessionID, Role: token.RoleExpert, Subject: registry.SFUSubject}, &wire.Hello{}),
	}
}

func (l fakeLeg) sendReports(status wire.Status) {
	l.device.sendReport(status)
	l.sfu.sendReport(status)
}

func (l fakeLeg) completeJoin(f *fixture) {
	f.waitForEpoch(l.sfu, 1)
	l.sfu.submitRequest(registrytest.NewCompletion(directPathID))
}

func TestLegIsAdmittedAsAStandbyWhileNoPictureWaitsForIt(t *testing.T) {
	for name, test := range map[string]struct {
		isStandbyStalled bool
		otherStatus      wire.Status
		expected         admission.Class
	}{
		"the standby carries the call": {false, wire.Status_HEALTHY, admission.ClassStandby},
		"the primary carries the call": {true, wire.Status_HEALTHY, admission.ClassStandby},
		"the primary needs a picture":  {false, wire.Status_PAUSED, admission.ClassRecovery},
		"the standby needs a picture":  {true, wire.Status_RECOVERING, admission.ClassRecovery},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Policy{Admission: admission.Config{RatePerSecond: 1}})
			led := f.leaders[1].replicas[sessionShard].led
			callID, primaryID := f.createCall()
			changeCall := func(change *registry.CallChange) {
				change.CallId = callID
				f.leaders[1].AssignSFU(change)
				f.runTasks()
			}
			primary := f.connectLeg(primaryID, primaryID)
			require.Equal(t, admission.ClassJoin, led.sessions[primaryID].admissionEntry.class)
			primary.completeJoin(f)
			changeCall(&registry.CallChange{AssignSfu: &registry.SFUAssignment{Sequence: 1, SfuId: "first", Incarnation: 1}})
			changeCall(&registry.CallChange{AssignStandbySfu: &registry.SFUAssignment{Sequence: 1, SfuId: "second", Incarnation: 2}})
			standby := f.connectLeg(primaryID, led.registry.GetCall(callID).Participants[0].StandbySessionId)
			require.Equal(t, admission.ClassStandby, led.sessions[standby.sfu.sessionID].admissionEntry.class)
			standby.completeJoin(f)

			stalled, other := primary, standby
			if test.isStandbyStalled {
				stalled, other = standby, primary
			}
			stalled.sendReports(wire.Status_RECOVERING)
			other.sendReports(test.otherStatus)
			stalled.sfu.beginStep(wire.Step_REJOIN, 0)
			require.Equal(t, test.expected, led.sessions[stalled.sfu.sessionID].admissionEntry.class)
		})
	}
}

func TestCallIsNearItsTechniciansGatewayUntilTheyHaveMeasured(t *testing.T) {
	f, _ := newRegionalFixture(t)
	callID, primaryID := f.createCall()
	require.Nil(t, f.leaders[1].LocateCall(callID))
	leg := f.connectLeg(primaryID, primaryID)
	var regions []string
	for _, entry := range f.leaders[1].LocateCall(callID).GetRoundTrips() {
		regions = append(regions, entry.Region)
	}
	require.Equal(t, []string{"b", "c", "a"}, regions)

	measured := newLocation(15, 185, 225)
	leg.device.sendMessage(&wire.ClientMessage{Location: measured})
	require.True(t, measured.EqualVT(f.leaders[1].LocateCall(callID)))
}
