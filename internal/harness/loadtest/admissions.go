package loadtest

import (
	"context"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
)

// listGrants returns the admissions of all nodes, relays too, in time order, including those before time 0.
func listGrants(ctx context.Context, nodes []*localcluster.Node) ([]localcluster.Grant, error) {
	var all []localcluster.Grant
	for _, node := range nodes {
		grants, err := node.ListGrants(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, grants...)
	}
	slices.SortStableFunc(all, func(a, b localcluster.Grant) int { return a.At.Compare(b.At) })
	return all, nil
}

// countPeakPerSecond returns the most grants in any half-open window of one second.
func countPeakPerSecond(grants []localcluster.Grant) (peak int) {
	first := 0
	for last, grant := range grants {
		for grant.At.Sub(grants[first].At) >= time.Second {
			first++
		}
		peak = max(peak, last-first+1)
	}
	return peak
}

// measureBacklog sums the intervals from each grant that left sessions waiting to
// the next grant, and returns the share of the budget that was spent in them.
func measureBacklog(grants []localcluster.Grant, ratePerSecond float64) (seconds, budgetShare float64) {
	grantCount := 0.0
	for index := 1; index < len(grants); index++ {
		if previous := grants[index-1]; previous.WaitingCount > 0 {
			seconds += grants[index].At.Sub(previous.At).Seconds()
			grantCount++
		}
	}
	if seconds == 0 {
		return 0, 0
	}
	// A backlog can start with budget saved from before it.
	return seconds, min(1, grantCount/seconds/ratePerSecond)
}
