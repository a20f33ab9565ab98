package pool

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu/control"
	"github.com/galewright/galewright/internal/wire"
)

// cluster commits a placer's assignments at once.
type cluster struct {
	*placer
	reports map[string]*control.Report
	calls   []*registry.Call
}

// newCluster has SFUs whose regions are their IDs, with room for 100 legs each, and calls of four people in the region "eu".
func newCluster(callCount int, ids ...string) *cluster {
	c := &cluster{placer: newPlacer("us"), reports: map[string]*control.Report{}}
	for index, id := range ids {
		c.reports[id] = &control.Report{Id: id, Region: id[:2], Incarnation: uint64(index + 1), MaxLegCount: 100}
	}
	for index := range callCount {
		c.calls = append(c.calls, &registry.Call{Id: fmt.Sprint(index), Region: "eu", Participants: []*registry.CallParticipant{{}, {}, {}, {}}})
	}
	return c
}

// runFor returns the number of calls on each SFU after duration.
func (c *cluster) runFor(duration time.Duration) (counts map[string]int) {
	for range duration / TickInterval {
		for id, report := range c.reports {
			report.LegCount = uint32(4 * counts[id])
			c.handleReport(report)
		}
		changes := c.placeCalls(c.calls)
		counts = map[string]int{}
		for _, call := range c.calls {
			for _, change := range changes {
				if change.CallId == call.Id {
					call.Sfu, call.StandbySfu = cmp.Or(change.AssignSfu, call.Sfu), cmp.Or(change.AssignStandbySfu, call.StandbySfu)
				}
			}
			counts[call.Sfu.GetSfuId()]++
		}
	}
	return counts
}

func TestCallsFillTheirRegionEvenlyAndThenAnother(t *testing.T) {
	require.Equal(t, map[string]int{"eu1": 10, "eu2": 10}, newCluster(20, "eu1", "eu2", "us1").runFor(5*time.Second))
	full := newCluster(80, "eu1", "eu2", "us1")
	require.Equal(t, map[string]int{"eu1": 25, "eu2": 25, "us1": 25, "": 5}, full.runFor(5*time.Second))
	require.Equal(t, 5, full.unplacedCount)
}

func TestCallsLeaveAnSFUThatIsSilentClosedOrRestarted(t *testing.T) {
	c := newCluster(3, "eu1", "us1")
	c.runFor(5 * time.Second)
	silent := c.reports["eu1"]
	delete(c.reports, "eu1")
	require.Equal(t, map[string]int{"eu1": 3}, c.runFor(silenceTimeout-2*TickInterval))
	require.Equal(t, map[string]int{"us1": 3}, c.runFor(2*TickInterval))

	c.reports["eu1"] = silent
	require.Equal(t, map[string]int{"us1": 3}, c.runFor(5*time.Second), "a working call does not move back")
	c.handleDisconnect(c.reports["us1"])
	delete(c.reports, "us1")
	require.Equal(t, map[string]int{"eu1": 3}, c.runFor(redialTimeout))

	silent.Incarnation = 99
	c.runFor(TickInterval)
	require.Equal(t, &registry.SFUAssignment{Sequence: 4, SfuId: "eu1", Incarnation: 99}, c.calls[0].Sfu)
}

func TestDrainMovesOneCallAtATimeAndOnlyToAnotherSFU(t *testing.T) {
	c := newCluster(10, "eu1", "us1")
	c.runFor(5 * time.Second)
	c.reports["eu1"].IsDraining, c.reports["us1"].IsDraining = true, true
	require.Equal(t, map[string]int{"eu1": 10}, c.runFor(5*time.Second))
	c.reports["us1"].IsDraining = false
	require.Equal(t, map[string]int{"eu1": 6, "us1": 4}, c.runFor(4*drainInterval))
}

func TestNewNodeWaitsForTheSFUOfACall(t *testing.T) {
	c := newCluster(1, "us1")
	c.calls[0].Sfu = &registry.SFUAssignment{Sequence: 1, SfuId: "eu1", Incarnation: 7}
	require.Equal(t, map[string]int{"eu1": 1}, c.runFor(startupDelay-TickInterval))
	require.Equal(t, map[string]int{"us1": 1}, c.runFor(TickInterval))
}

func TestSecondProcessWithTheSameIDMovesNoCallWhileTheFirstReports(t *testing.T) {
	c := newCluster(1, "eu1")
	c.runFor(5 * time.Second)
	first, second := c.reports["eu1"], &control.Report{Id: "eu1", Region: "eu", Incarnation: 99, MaxLegCount: 100}
	for range 20 {
		for _, report := range []*control.Report{first, second} {
			c.reports["eu1"] = report
			c.runFor(2 * TickInterval)
		}
	}
	require.Equal(t, &registry.SFUAssignment{Sequence: 1, SfuId: "eu1", Incarnation: first.Incarnation}, c.calls[0].Sfu)
	c.handleDisconnect(first)
	c.runFor(redialTimeout + TickInterval)
	require.Equal(t, &registry.SFUAssignment{Sequence: 2, SfuId: "eu1", Incarnation: second.Incarnation}, c.calls[0].Sfu)
}

func TestCallWithoutAnSFUInItsRegionTakesTheNearest(t *testing.T) {
	c := newCluster(1, "ap1", "sa1", "us1")
	c.setLocation("0", &wire.Location{RoundTrips: []*wire.RegionRoundTrip{
		{Region: "eu", RoundTripMs: 10}, {Region: "us", RoundTripMs: 90}, {Region: "ap", RoundTripMs: 200},
	}})
	require.Equal(t, map[string]int{"us1": 1}, c.runFor(time.Second))
	c.reports["us1"].IsDraining = true
	require.Equal(t, map[string]int{"ap1": 1}, c.runFor(time.Second))
}

func TestCallWithoutARegionStartsNearItsTechnician(t *testing.T) {
	for name, test := range map[string]struct {
		technicianDelay time.Duration
		expected        string
	}{"with the expert": {technicianTimeout / 2, "eu1"}, "much later": {2 * technicianTimeout, "ap1"}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(1, "ap1", "eu1", "us1")
			technician := &registry.CallParticipant{Role: wire.Role_FIELD}
			c.calls[0].Region, c.calls[0].Participants[0] = "", technician
			c.setLocation("0", &wire.Location{RoundTrips: []*wire.RegionRoundTrip{{Region: "ap"}, {Region: "us", RoundTripMs: 1}}})
			c.runFor(test.technicianDelay)
			technician.JoinedAtMs = 1
			c.setLocation("0", &wire.Location{RoundTrips: []*wire.RegionRoundTrip{{Region: "eu"}, {Region: "us", RoundTripMs: 1}}})
			require.Equal(t, map[string]int{test.expected: 1}, c.runFor(TickInterval))
		})
	}
}

func newStandbyCluster(ids ...string) (*cluster, *registry.Call) {
	c := newCluster(1, ids...)
	c.calls[0].Participants[0] = &registry.CallParticipant{JoinedAtMs: 1, SwitchesLegs: true}
	return c, c.calls[0]
}

func TestStandbyPrefersAnotherRegionThenAnotherZone(t *testing.T) {
	c, call := newStandbyCluster("eu1", "eu2", "eu3", "us1")
	c.reports["eu3"].Zone = "b"
	for _, expected := range []string{"us1", "eu3", "eu2"} {
		c.runFor(5 * time.Second)
		require.Equal(t, []string{"eu1", expected}, []string{call.Sfu.SfuId, call.StandbySfu.SfuId})
		delete(c.reports, expected)
	}

	alone, call := newStandbyCluster("eu1")
	alone.runFor(time.Minute)
	require.Nil(t, call.StandbySfu)
}

func TestStandbyStaysWhileItCarriesTheCallOfADeadSFU(t *testing.T) {
	c, call := newStandbyCluster("eu1", "eu2")
	c.runFor(5 * time.Second)
	standby, killed := call.StandbySfu, c.reports["eu1"]
	delete(c.reports, "eu1")
	require.Equal(t, map[string]int{"eu2": 1}, c.runFor(2*silenceTimeout))
	c.reports["eu1"], killed.Incarnation = killed, 99
	c.runFor(sharingTimeout - 2*silenceTimeout)
	require.Same(t, standby, call.StandbySfu)
	c.runFor(2 * silenceTimeout)
	require.Equal(t, []string{"eu2", "eu1"}, []string{call.Sfu.SfuId, call.StandbySfu.SfuId})
}

func TestStandbyLegsKeepNoCallOutOfItsRegion(t *testing.T) {
	c, call := newStandbyCluster("eu1", "us1")
	for _, report := range c.reports {
		report.LegCount, report.StandbyLegCount = 100, 4
	}
	for range 2 {
		for _, report := range c.reports {
			c.handleReport(report)
		}
		for _, change := range c.placeCalls(c.calls) {
			require.Nil(t, change.AssignStandbySfu, "a standby needs room beside all legs")
			call.Sfu = change.AssignSfu
		}
	}
	require.Equal(t, "eu1", call.Sfu.GetSfuId())
}
