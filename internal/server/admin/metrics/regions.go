package metrics

import (
	"slices"

	"github.com/galewright/galewright/internal/server/signaling"
)

// writeRegions describes each region as this node sees it. A cluster without regions has one with an empty name.
func (w Writer) writeRegions(node *signaling.Node) {
	w.WriteGauge("region_problems", "Reasons why a cluster in several regions would not survive the loss of one.",
		float64(len(node.ListRegionProblems())))
	type totals struct{ reachableCount, leaderCount, relayCount, egressRate, egressLimit float64 }
	regions, status := map[string]totals{}, node.GetReplication().GetStatus()
	for _, member := range status.Members {
		region := regions[member.Region]
		if !slices.Contains(status.Unreachable, member.ID) {
			region.reachableCount++
		}
		for _, shard := range status.Shards {
			if shard.Leader == member.ID {
				region.leaderCount++
			}
		}
		regions[member.Region] = region
	}
	for _, relay := range node.GetRelayPool().ListRelays() {
		if region := regions[relay.Region]; relay.Alive {
			region.relayCount++
			region.egressRate += float64(relay.EgressRate) / 8
			region.egressLimit += float64(relay.EgressLimit) / 8
			regions[relay.Region] = region
		}
	}
	for name, region := range regions {
		write := func(metric, help string, value float64) { w.WriteGauge(metric, help, value, "region", name) }
		write("region_reachable_members", "Signaling nodes with two-way contact with this node.", region.reachableCount)
		write("region_led_shards", "Shards whose leader is in the region.", region.leaderCount)
		write("region_live_relays", "Relays whose reports reach this node.", region.relayCount)
		write("region_egress_bytes_per_second", "Egress of the live relays.", region.egressRate)
		write("region_egress_limit_bytes_per_second", "Sum of the live relays' egress limits.", region.egressLimit)
	}
}
