package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// runBacklog holds the gateway's messages for duration, as a leader's queue would, and then handles them in order.
func (f *fixture) runBacklog(duration time.Duration, sendFirst, beforeRelease func()) {
	var backlog []*nodewire.LeaderMessage
	f.divertMessage = func(message *nodewire.LeaderMessage) {
		backlog = append(backlog, message)
		f.tasks = append(f.tasks, func() { f.leaders[1].HandleEarlyRenewals(gatewayNode, message) })
	}
	sendFirst()
	f.advanceTime(duration)
	f.divertMessage = nil
	beforeRelease()
	for _, message := range backlog {
		f.leaders[1].HandleMessage(gatewayNode, message)
	}
	f.runTasks()
}

func TestEarlyRenewalsKeepALeaseThroughABacklog(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.advanceTime(time.Second)
	// This forward has the current report, and is handled after later renewals.
	sendSignal := func() { field.sendMessage(&wire.ClientMessage{Signal: &wire.Signal{}}) }
	f.runBacklog(2*wire.HealthLease, sendSignal, func() { require.Equal(t, wire.Status_HEALTHY, field.getServerStatus()) })
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
	require.Empty(t, f.events)
}

func TestEarlyRenewalsDoNotExtendAReportThatAWaitingOneReplaces(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.advanceTime(time.Second)
	sendReport := func() { field.sendReport(wire.Status_DEGRADED) }
	f.forwardCount = 0
	f.runBacklog(wire.HealthLease, sendReport, func() { require.Equal(t, wire.Status_RECOVERING, field.getServerStatus()) })
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
	require.Equal(t, 1, f.forwardCount, "no early renewal asks for the report again")
}

func TestSaturatedLeaderAdmitsASessionWhoseReportsAreLate(t *testing.T) {
	for nodeDelay, expectedEpoch := range map[time.Duration]uint64{0: 1, time.Second: 2} {
		f := newFixture(t, Policy{})
		f.leaders[1].config.GetNodeDelay = func() time.Duration { return nodeDelay }
		field, expert := f.joinSession()
		expert.isSilent = true
		f.advanceTime(reachabilityTimeout + time.Second)
		field.submitRequest(registrytest.NewAttempt(wire.Outcome_RECOVERED, wire.Step_REJOIN, 0))
		f.advanceTime(500 * time.Millisecond)
		require.Equal(t, expectedEpoch, field.grant.Epoch)
	}
}
