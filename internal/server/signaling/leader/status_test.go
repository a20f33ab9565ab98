package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func (f *fixture) listAnnouncedStatuses() (statuses []wire.Status) {
	for _, event := range f.events {
		statuses = append(statuses, event.Status)
	}
	return statuses
}

func TestExpiredLeaseIsNeverHealthyAndDegradesAt15Seconds(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.isSilent = true
	f.advanceTime(wire.HealthLease - TickInterval)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())

	// Other messages repeat the report with its age, and a read does not wait for a tick.
	field.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{}})
	f.now = f.now.Add(TickInterval)
	require.Equal(t, wire.Reason_LEASE_EXPIRED, f.inspectSession(field.sessionID).Summary.Reason)

	f.advanceTime(degradedTimeout - wire.HealthLease - TickInterval)
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())
	f.advanceTime(TickInterval)
	require.Equal(t, []wire.Status{wire.Status_RECOVERING, wire.Status_DEGRADED}, f.listAnnouncedStatuses())
}

func TestHealthNeedsBothReportsUnderRecoveredEpoch(t *testing.T) {
	f := newFixture(t, Policy{})
	field, expert := f.joinSession()
	expert.beginStep(wire.Step_WAIT, 0)
	expert.submitRequest(registrytest.NewCompletion(1))
	expert.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus(), "the field peer's report has the old epoch")
	field.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())

	expert.beginStep(wire.Step_WAIT, 0)
	field.sendReport(wire.Status_HEALTHY)
	expert.sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus(), "the attempt is open")
}

func TestWorseReportWins(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	for _, status := range []wire.Status{
		wire.Status_PAUSED, wire.Status_RECOVERING, wire.Status_DEGRADED, wire.Status_HEALTHY,
	} {
		field.sendReport(status)
		require.Equal(t, status, field.getServerStatus())
	}
}

func TestNewInstanceIsNotHealthyBeforeItsRejoin(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.connectPeer(field.sessionID, token.RoleField).sendReport(wire.Status_HEALTHY)
	require.Equal(t, wire.ErrorCode_INSTANCE_REPLACED, field.socketError.GetCode())
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())
}

func TestFailoverKeepsStatusWithoutEventsOrLongerLease(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.isSilent = true
	f.advanceTime(wire.HealthLease - time.Second)
	f.electLeader(sessionShard, 2)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
	require.Empty(t, f.events)
	f.advanceTime(time.Second)
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())

	f.advanceTime(degradedTimeout)
	f.events = nil
	f.electLeader(sessionShard, 1)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	field.isSilent = false
	f.advanceTime(time.Second)
	require.Len(t, f.events, 1)
	require.Equal(t, wire.Status_DEGRADED, f.events[0].PreviousStatus)
}
