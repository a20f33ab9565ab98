// Package layout judges whether a cluster in several regions survives the loss of any one of them.
package layout

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/server/replication/placement"
	"github.com/galewright/galewright/internal/wire"
)

// Region counts the nodes of one region. Those without a region form one with an empty name.
type Region struct {
	Name                       string
	SignalingCount, RelayCount int
}

// Layout is sorted by name.
type Layout []Region

// New returns the layout of signaling nodes and relays, each given by its region.
func New(signaling, relays []string) (l Layout) {
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(signaling, relays)))) {
		l = append(l, Region{name, countNames(signaling, name), countNames(relays, name)})
	}
	return l
}

func countNames(names []string, name string) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(other string) bool { return other != name }))
}

// HasSeveralRegions is false for a cluster that makes no claim to survive the loss of a region.
func (l Layout) HasSeveralRegions() bool { return len(l) > 1 }

// ListMistakes describes what keeps peers from using a node, whether or not a region may be lost.
func (l Layout) ListMistakes() (mistakes []string) {
	if !l.HasSeveralRegions() {
		return nil
	}
	if len(l) > wire.MaxRegionCount {
		mistakes = append(mistakes, fmt.Sprintf("There are %d regions, limit %d.", len(l), wire.MaxRegionCount))
	}
	for _, region := range l {
		if region.Name == "" {
			mistakes = append(mistakes, fmt.Sprintf(
				"%d signaling nodes and %d relays have no region, but others do. Give every node one.",
				region.SignalingCount, region.RelayCount))
		} else if region.SignalingCount == 0 {
			mistakes = append(mistakes, fmt.Sprintf(
				"Region %s has relays but no signaling node, so peers cannot measure their distance to it. "+
					"Add one, or correct the name.", region.Name))
		}
	}
	return mistakes
}

// ListWeaknesses describes each region whose loss would stop shards or leave no relay.
func (l Layout) ListWeaknesses() (weaknesses []string) {
	if !l.HasSeveralRegions() {
		return nil
	}
	signalingCount, relayCount := 0, 0
	for _, region := range l {
		signalingCount, relayCount = signalingCount+region.SignalingCount, relayCount+region.RelayCount
	}
	replicaCount := min(placement.ReplicaCount, signalingCount)
	for _, region := range l {
		name := cmp.Or(region.Name, "(none)")
		if held := min(region.SignalingCount, l.getReplicaLimit(replicaCount)); held > 0 && 2*held >= replicaCount {
			weaknesses = append(weaknesses, fmt.Sprintf(
				"Region %s holds up to %d of a shard's %d replicas, so its loss stops the registry. "+
					"Use three regions with one signaling node each, or with at least two, two and one.",
				name, held, replicaCount))
		}
		if region.RelayCount > 0 && region.RelayCount == relayCount {
			weaknesses = append(weaknesses, fmt.Sprintf(
				"Region %s has all relays, so its loss stops every relayed call. Add a relay in another region.", name))
		}
	}
	return weaknesses
}

// getReplicaLimit returns the most replicas of one shard that an even spread puts into one region.
func (l Layout) getReplicaLimit(replicaCount int) int {
	for limit := 1; ; limit++ {
		placedCount := 0
		for _, region := range l {
			placedCount += min(region.SignalingCount, limit)
		}
		if placedCount >= replicaCount {
			return limit
		}
	}
}
