package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

// holdForwards returns the deliveries to the leader of what the gateway sends for report from each of peers.
func (f *fixture) holdForwards(report *wire.Report, peers ...*fakePeer) (deliveries []func()) {
	payload, err := (&wire.ClientMessage{Report: report}).MarshalVT()
	require.NoError(f.t, err)
	for _, p := range peers {
		p.socket.HandleMessage(payload)
	}
	f.gateway.Tick()
	deliveries, f.tasks = f.tasks, nil
	require.NotEmpty(f.t, deliveries)
	return deliveries
}

// pauseGateway advances the time of the leaders only.
func (f *fixture) pauseGateway(duration time.Duration) {
	for range duration / TickInterval {
		f.now = f.now.Add(TickInterval)
		f.leaders[1].Tick()
		f.runTasks()
	}
}

func TestDelayedReportsDoNotMakeADegradedSessionHealthy(t *testing.T) {
	const delay = 20 * time.Second
	for name, delayReports := range map[string]func(*fixture, *wire.Report, ...*fakePeer){
		"in the mesh": func(f *fixture, report *wire.Report, peers ...*fakePeer) {
			deliveries := f.holdForwards(report, peers...)
			f.advanceTime(delay)
			f.tasks = deliveries
		},
		"on the link of the peer": func(f *fixture, report *wire.Report, peers ...*fakePeer) {
			f.advanceTime(delay)
			for _, p := range peers {
				p.sendMessage(&wire.ClientMessage{Report: report, SocketClockMs: 1000})
			}
		},
		"undated in the socket of a paused gateway": func(f *fixture, report *wire.Report, peers ...*fakePeer) {
			f.pauseGateway(delay)
			f.tasks = f.holdForwards(report, peers...)
		},
		"in the batch of a paused gateway": func(f *fixture, report *wire.Report, peers ...*fakePeer) {
			for _, p := range peers {
				p.sendMessage(&wire.ClientMessage{Report: report})
				p.submitRequest(&wire.Request{Operation: &wire.Request_ChangeTransfers{ChangeTransfers: &wire.ChangeTransfers{}}})
			}
			f.pauseGateway(delay)
		},
	} {
		for kind, reason := range map[string]wire.Reason{"repeated": wire.Reason_NO_REASON, "changed": wire.Reason_LOW_BANDWIDTH} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				f := newFixture(t, Policy{})
				field, expert := f.joinSession()
				field.isSilent, expert.isSilent = true, true
				delayReports(f, &wire.Report{Epoch: 1, Status: wire.Status_HEALTHY, Reason: reason}, field, expert)
				f.advanceTime(time.Second)
				require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
				for _, event := range f.events {
					require.NotEqual(t, wire.Status_HEALTHY, event.Status)
				}

				field.isSilent, expert.isSilent = false, false
				f.advanceTime(wire.ReportInterval + time.Second)
				require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
			})
		}
	}
}

func TestOvertakenReportDoesNotReplaceANewerOne(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	deliveries := f.holdForwards(&wire.Report{Epoch: 1, Status: wire.Status_HEALTHY, Reason: wire.Reason_LOW_BANDWIDTH}, field)
	field.sendReport(wire.Status_RECOVERING)
	f.tasks = deliveries
	f.runTasks()
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())
}

func TestLeasesDoNotDependOnTheOffsetOfTheLeaderClock(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		f := newFixture(t, Policy{})
		f.wallOffset = offset
		f.leaders[1].steadyClock.GetMilliseconds(f.now)
		f.wallOffset = 0
		field, expert := f.joinSession()
		f.advanceTime(2 * wire.HealthLease)
		require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
		require.Empty(t, f.events)

		field.isSilent, expert.isSilent = true, true
		deliveries := f.holdForwards(field.report, field, expert)
		f.advanceTime(2 * wire.HealthLease)
		f.tasks = deliveries
		f.runTasks()
		require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())
	}
}
