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
