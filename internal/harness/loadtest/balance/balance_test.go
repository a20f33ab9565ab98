package balance

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// loadPlan returns a library scenario in which every twentieth session uses WebRTC.
func loadPlan(t *testing.T, name string, scale float64) (*scenario.Plan, []Cost) {
	text, err := os.ReadFile("../../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	parsed, err := scenario.Parse(text)
	require.NoError(t, err)
	plan, err := parsed.Expand(scale)
	require.NoError(t, err)
	return plan, EstimateCosts(plan, func(session int) bool { return session%20 == 0 })
}

// runJoins assigns all sites to workers with the given slowdowns, and returns the load of each after time 0.
// The first workers also have the loads of disturbances, with a run queue in proportion to their cores.
func runJoins(t *testing.T, plan *scenario.Plan, costs []Cost, slowdowns []float64, disturbances ...Load) []float64 {
	balancer, random := New(plan, costs, len(slowdowns)), rand.New(rand.NewPCG(1, 1))
	listLoads := func(getCost func(session int) float64) (loads []float64) {
		for workerIndex, slowdown := range slowdowns {
			cost := workerCost
			for _, session := range balancer.ListSessions(workerIndex) {
				cost += getCost(session)
			}
			loads = append(loads, cost*slowdown)
		}
		return loads
	}
	workerBySite, assignedCount := map[int]int{}, 0
	for now := time.Duration(0); len(balancer.unassigned) > 0; now += time.Second {
		for workerIndex, sessions := range balancer.AssignSites(now + time.Second) {
			for _, session := range sessions {
				planned := plan.Sessions[session]
				require.True(t, !planned.Initial || balancer.GetJoinTime(session) >= now, "assigned after its join")
				previous, found := workerBySite[planned.Site]
				require.True(t, !found || previous == workerIndex, "site %d has two workers", planned.Site)
				workerBySite[planned.Site] = workerIndex
				assignedCount++
			}
		}
		usage := listLoads(func(session int) float64 {
			if balancer.GetJoinTime(session) > now {
				return 0
			}
			return costs[session].Joined
		})
		for index, cores := range usage {
			load := Load{Cores: cores * (0.8 + 0.4*random.Float64())}
			if index < len(disturbances) {
				load.RunQueueCores = cores * disturbances[index].RunQueueCores
				load.StolenShare, load.Lag = disturbances[index].StolenShare, disturbances[index].Lag
			}
			balancer.RecordLoad(index, now, load)
		}
	}
	require.Len(t, workerBySite, len(plan.Sites))
	require.Len(t, plan.Sessions, assignedCount)
	return listLoads(func(session int) float64 { return costs[session].Running })
}

func TestWorkersOfDifferentSpeedsGetEqualLoads(t *testing.T) {
	plan, costs := loadPlan(t, "regional-flap-two-uplinks", 0.1)
	loads := runJoins(t, plan, costs, slices.Repeat([]float64{1, 1, 1.4, 2}, 10))
	require.Less(t, slices.Max(loads), 1.25*slices.Min(loads))
}

func TestWorkersThatWaitForACPUOrPauseGetFewerSessions(t *testing.T) {
	plan, costs := loadPlan(t, "regional-flap-two-uplinks", 0.1)
	loads := runJoins(t, plan, costs, slices.Repeat([]float64{1}, 40),
		Load{RunQueueCores: 1}, Load{Lag: 200 * time.Millisecond}, Load{StolenShare: 0.4})
	undisturbed := loads[3:]
	require.Less(t, loads[0], 0.6*slices.Min(undisturbed))
	require.Less(t, loads[1], 0.3*slices.Min(undisturbed))
	require.Less(t, loads[2], 0.6*slices.Min(undisturbed))
	require.Less(t, slices.Max(undisturbed), 1.25*slices.Min(undisturbed))
}

func TestSessionsThatJoinAfterTimeZeroAreAssigned(t *testing.T) {
	plan, costs := loadPlan(t, "admission-overload", 1)
	require.Less(t, len(plan.ListInitialSessions()), len(plan.Sessions))
	loads := runJoins(t, plan, costs, []float64{1, 1, 1})
	require.Less(t, slices.Max(loads), 1.25*slices.Min(loads))
}
