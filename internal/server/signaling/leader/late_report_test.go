package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/wire"
)

// lateReportDelay is how long each report waits for a node that is starved of CPU.
const lateReportDelay = wire.HealthLease + 2*time.Second

// runLateReports returns a peer of a working call whose reports have been late for a minute.
func runLateReports(f *fixture) *fakePeer {
	openedAt := f.now
	field, expert := f.joinSession()
	f.advanceTime(lateReportDelay)
	field.isSilent, expert.isSilent = true, true
	f.advanceTime(lateReportDelay)
	for range time.Minute / wire.ReportInterval {
		f.advanceTime(wire.ReportInterval)
		for _, p := range []*fakePeer{field, expert} {
			p.sendMessage(&wire.ClientMessage{Report: p.report, SocketClockMs: (f.now.Sub(openedAt) - lateReportDelay).Milliseconds()})
		}
	}
	return field
}

func TestCallWithLateReportsIsDegradedOnlyAfterTheyStop(t *testing.T) {
	f := newFixture(t, Policy{})
	field := runLateReports(f)
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())
	require.Len(t, f.events, 1)
	f.advanceTime(degradedTimeout - lateReportDelay)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
}

func TestCallWithLateReportsStaysHealthy(t *testing.T) {
	knownissue.ExpectFailure(t, "the lease of a working call has lapsed")
	field := runLateReports(newFixture(t, Policy{}))
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus(), "the lease of a working call has lapsed")
}

func TestReportInTheHelloOfALateSocketIsNotFresh(t *testing.T) {
	for delay, expected := range map[time.Duration]wire.Status{0: wire.Status_HEALTHY, lateReportDelay: wire.Status_RECOVERING} {
		f := newFixture(t, Policy{})
		field, _ := f.joinSession()
		field.socket.Close()
		f.advanceTime(lateReportDelay)
		field.socket = f.gateway.OpenSocket(field)
		field.socket.AddOpeningDelay(delay)
		field.hello.SocketSequence++
		field.sendMessage(&wire.ClientMessage{Hello: field.hello, Report: field.report, SocketClockMs: 1})
		require.Equal(t, expected, field.getServerStatus())
	}
}
