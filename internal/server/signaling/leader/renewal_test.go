package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestRepeatedReportsRenewTheLeaseWithoutForwards(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.advanceTime(time.Second)
	f.forwardCount = 0
	f.advanceTime(time.Minute)
	require.Zero(t, f.forwardCount)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())

	field.isSilent = true
	f.advanceTime(field.reportedAt.Add(wire.HealthLease).Sub(f.now) - TickInterval)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
	f.advanceTime(3 * TickInterval)
	require.Equal(t, wire.Status_RECOVERING, f.events[len(f.events)-1].Status)
	f.advanceTime(field.reportedAt.Add(degradedTimeout).Sub(f.now) - TickInterval)
	require.Equal(t, wire.Status_RECOVERING, field.getServerStatus())
	f.advanceTime(3 * TickInterval)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())

	field.isSilent = false
	f.advanceTime(3 * TickInterval)
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
}

func TestRenewalAfterALostReportDoesNotExtendHealth(t *testing.T) {
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	f.advanceTime(time.Second)
	f.losesForwards = true
	field.sendReport(wire.Status_DEGRADED)
	f.losesForwards = false
	require.Equal(t, wire.Status_HEALTHY, field.getServerStatus())
	f.advanceTime(wire.ReportInterval + 3*TickInterval)
	require.Equal(t, wire.Status_DEGRADED, field.getServerStatus())
}

// Reading a session reconciles it, so only its events and the counts show a late expiry.
func TestLeaseOfARenewalExpiresWithoutARead(t *testing.T) {
	const evidenceAge = 1500 * time.Millisecond
	f := newFixture(t, Policy{})
	field, _ := f.joinSession()
	field.isSilent = true
	f.advanceTime(wire.ReportInterval + time.Second)
	field.sendMessage(&wire.ClientMessage{Report: field.report, EvidenceAgeMs: uint32(evidenceAge.Milliseconds())})
	f.advanceTime(wire.HealthLease - evidenceAge - TickInterval)
	require.Empty(t, f.events)
	f.advanceTime(3 * TickInterval)
	require.Len(t, f.events, 1)
	require.Equal(t, wire.Status_RECOVERING, f.events[0].Status)
}
