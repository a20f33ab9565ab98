package registry_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

func (f fixture) applyWithEvents(timeMs int64, command *registry.Command) {
	command.TimeMs, command.RecordEvents = timeMs, true
	require.Equal(f.t, wire.Result_APPLIED, f.applyCommand(command).Code)
}

func (f fixture) joinAs(timeMs int64, subject string, role wire.Role, instanceID uint64) {
	f.applyWithEvents(timeMs, &registry.Command{Register: &registry.RegisterInstance{
		Role: role, Subject: subject, Instance: registrytest.NewInstance(instanceID), TokenRecent: true,
	}})
}

func (f fixture) listUsages() (usages []*registry.Usage) {
	for _, event := range f.CopyOutbox().Events {
		if event.Usage != nil {
			usages = append(usages, event.Usage)
		}
	}
	return usages
}

func (f fixture) requireOnlyUsage(expected *registry.Usage) {
	usages := f.listUsages()
	require.Len(f.t, usages, 1)
	require.True(f.t, expected.EqualVT(usages[0]), "the usage is %+v", usages[0])
}

// newRelayTotals is for path 2, the first relay path of a session.
func newRelayTotals(id string, totalBytes uint64) []*registry.RelayTotal {
	return []*registry.RelayTotal{{SessionId: id, PathId: 2, TotalBytes: totalBytes}}
}

func TestHandoverIsALeaveAndAJoinButAReloadIsNeither(t *testing.T) {
	f := fixture{registry.New(), t}
	f.joinAs(1000, "ana", field, 1)
	f.joinAs(2000, "ben", expert, 2)
	f.joinAs(3000, "ben", expert, 3)
	f.joinAs(4000, "chloe", expert, 4)
	f.applyWithEvents(9000, &registry.Command{End: wire.Reason_OPERATOR_ENDED})
	var events []string
	for _, event := range f.CopyOutbox().Events {
		events = append(events, fmt.Sprint(event.Kind, " ", event.Participant.GetName(), " ", event.Participant.GetLeftAtMs()))
	}
	require.Equal(t, []string{
		"PARTICIPANT_JOINED ana 0", "PARTICIPANT_JOINED ben 0", "PARTICIPANT_LEFT ben 4000", "PARTICIPANT_JOINED chloe 0",
		"PARTICIPANT_LEFT ana 9000", "PARTICIPANT_LEFT chloe 9000", "SESSION_ENDED  0",
	}, events)
	f.requireOnlyUsage(&registry.Usage{FirstJoinAtMs: 1000, LastLeaveAtMs: 9000, JoinCount: 3, ParticipantMs: 8000 + 2000 + 5000})
}

func TestChangingSubjectsCannotFillTheOutbox(t *testing.T) {
	f := fixture{registry.New(), t}
	for index := range uint64(200) {
		f.joinAs(1000, fmt.Sprint("user ", index), expert, index+1)
	}
	require.Len(t, f.CopyOutbox().Events, 64+63)
}

func TestRelayedBytesCountOnceUnderTheCauseOfTheirTime(t *testing.T) {
	f := newJoiningFixture(t)
	applyRequest := func(request *wire.Request, totalBytes uint64) {
		command := f.buildCommand(expert, f.getSession().Grant.Epoch, request)
		command.RelayTotals = newRelayTotals(sessionID, totalBytes)
		f.applyWithEvents(1000, command)
	}
	applyRequest(registrytest.NewJoin(), 0)
	applyRequest(registrytest.NewCompletion(1), 100)
	applyRequest(registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_RELAY_FALLBACK, 2), 120)
	applyRequest(registrytest.NewCompletion(2), 1120)
	for _, repeatedBytes := range []uint64{1120, 50} {
		f.applyWithEvents(1000, &registry.Command{SetDegraded: new(false), RelayTotals: newRelayTotals(sessionID, repeatedBytes)})
	}
	f.applyWithEvents(1000, &registry.Command{End: wire.Reason_OPERATOR_ENDED, RelayTotals: newRelayTotals(sessionID, 5120)})
	f.requireOnlyUsage(&registry.Usage{NoDirectPathBytes: 100, StandbyBytes: 20, DirectPathFailedBytes: 5000})
}

func TestUsageOfACallIncludesTheUploadsAfterItsEnd(t *testing.T) {
	f := newUploadFixture(t)
	leg := f.GetSession(uploadLegID)
	request := registrytest.NewAttempt(wire.Outcome_OPEN, wire.Step_RELAY_FALLBACK, 0)
	request.Epoch = leg.Grant.Epoch
	f.applyAtTime(&registry.Command{SessionId: uploadLegID, Request: &registry.PeerRequest{
		Role: expert, InstanceId: 2, Request: request, Admitted: true, Relay: &registry.Placement{Config: &wire.PathConfig{RelayId: "relay"}},
	}})
	f.joinLeg("ben", expert, 3)
	f.changeCall(&registry.CallChange{End: true})
	require.Empty(t, f.listUsages())
	f.applyAtTime(&registry.Command{Sweep: &registry.Sweep{IdleTimeoutMs: 1000, RetentionMs: 1000}, RelayTotals: newRelayTotals(uploadLegID, 700)})
	f.completeUpload(7)
	f.requireOnlyUsage(&registry.Usage{FirstJoinAtMs: 1_000_000, LastLeaveAtMs: 1_000_000, JoinCount: 2, NoDirectPathBytes: 700})
}

func TestCallWithSecondaryLegsHasOneUsage(t *testing.T) {
	f := fixture{registry.New(), t}
	f.startAutoCall(0)
	f.joinWithLegs(f.getLegs("ana").DirectSessionId, field, 5, 0)
	f.changeCall(&registry.CallChange{End: true})
	f.requireOnlyUsage(&registry.Usage{FirstJoinAtMs: 1_000_000, LastLeaveAtMs: 1_000_000, JoinCount: 2})
}
