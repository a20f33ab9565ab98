package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/ticketing"
)

func TestGapsOnTheRelaysOwnClockDegradeItButLateArrivalsDoNot(t *testing.T) {
	const arrivalGap = 1200 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		load := &control.Load{ActivePathCount: 10}
		p := newPoolWithLoads(1, load, load, load)
		p.tickets = ticketing.NewDirectory(0)
		for reportCount := range time.Duration(3) {
			p.advanceWithReports(arrivalGap)
			for index, uptimeGap := range []time.Duration{control.ReportInterval, arrivalGap} {
				r := p.relays[index]
				r.connection.pool = p
				r.connection.applyReportLocked(r, &control.Report{Load: load, UptimeUs: (time.Minute + reportCount*uptimeGap).Microseconds()})
			}
			require.False(t, p.relays[0].evidence.IsDegraded())
			require.Equal(t, reportCount == 2, p.relays[1].evidence.IsDegraded())
		}
	})
}

func TestReplacementAvoidsTheRetiredRelayAndOverdueOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPoolWithLoads(1, &control.Load{}, &control.Load{}, &control.Load{ActivePathCount: 10})
		p.relays[1].reportedAt = time.Now().Add(-minPauseGap)
		require.Equal(t, map[string]int{"02": 10}, countPlacements(p, Request{Standby: true, Retired: []string{"00"}}, 10))
	})
}
