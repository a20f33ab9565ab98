package signaling

import (
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/server/layout"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/server/replication"
	"github.com/galewright/galewright/internal/server/signaling/gateway"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/wire"
)

// describeRegions returns the regions of the nodes that listClientURLs names.
func (n *Node) describeRegions() (regions gateway.Regions) {
	regions.RoundTrips = n.replication.GetStatus().RegionRoundTrips
	byURL := map[string]string{}
	var urls []string
	for _, member := range n.replication.ListMembers() {
		if member.Region != "" && member.Region != n.config.Region {
			regions.Local = n.config.Region
		}
		url := n.getOfferedURL(member)
		if url == "" {
			continue
		}
		if region, isShared := byURL[url]; isShared && region != member.Region {
			member.Region = "" // A load balancer in front of several regions.
		}
		urls, byURL[url] = append(urls, url), member.Region
	}
	for _, url := range urls {
		regions.OfNodes = append(regions.OfNodes, byURL[url])
	}
	named := slices.DeleteFunc(slices.Clone(regions.OfNodes), func(region string) bool { return region == "" })
	if len(slices.Compact(named)) < 2 {
		regions.OfNodes = nil
	}
	return regions
}

// getOfferedURL returns the client URL that peers get for member, or "".
func (n *Node) getOfferedURL(member replication.Member) string {
	if degraded := n.degradedNodes.Load(); degraded != nil && slices.Contains(*degraded, member.ID) {
		return ""
	}
	return GetClientURL(member)
}

// ListTaggedURLs returns the client URLs of all nodes, each with its region if they are in several.
func (n *Node) ListTaggedURLs() []string {
	return (&wire.Welcome{NodeUrls: n.listClientURLs(), NodeRegions: n.describeRegions().OfNodes}).ListTaggedURLs()
}

// ListRegionProblems describes why the cluster, as it runs now, would not survive the loss of some region.
// It is empty for a cluster that is not in several regions.
func (n *Node) ListRegionProblems() []string {
	var signaling, relayRegions []string
	for _, member := range n.replication.ListMembers() {
		if !member.Leaving {
			signaling = append(signaling, member.Region)
		}
	}
	relays := slices.DeleteFunc(n.relays.ListRelays(), func(relay pool.Status) bool { return !relay.Alive })
	for _, relay := range relays {
		relayRegions = append(relayRegions, relay.Region)
	}
	judged := layout.New(signaling, relayRegions)
	if problems := append(judged.ListMistakes(), judged.ListWeaknesses()...); problems != nil || !judged.HasSeveralRegions() {
		return problems
	}
	var problems []string
	status := n.replication.GetStatus()
	for _, region := range judged {
		if count := countDependentShards(status, region.Name); count > 0 {
			problems = append(problems, fmt.Sprintf("Without region %s, %d shards would lack a majority, because "+
				"signaling nodes elsewhere are unreachable or replicas are still moving.", region.Name, count))
		}
		if rate, limit := sumEgress(relays, region.Name); rate > limit {
			problems = append(problems, fmt.Sprintf("Without region %s, relays with %d Mbit/s would have to carry "+
				"%d Mbit/s. Add relays in the other regions.", region.Name, limit/1e6, rate/1e6))
		}
	}
	return problems
}

// countDependentShards returns the number of shards without a majority of reachable voters outside region.
func countDependentShards(status replication.Status, region string) (count int) {
	for _, shard := range status.Shards {
		remainingCount := 0
		for _, member := range status.Members {
			if member.Region != region && slices.Contains(shard.Voters, member.ID) &&
				!slices.Contains(status.Unreachable, member.ID) {
				remainingCount++
			}
		}
		if 2*remainingCount <= len(shard.Voters) {
			count++
		}
	}
	return count
}

// sumEgress returns the rate that the active paths of all relays are guaranteed, and the limit of those outside region.
func sumEgress(relays []pool.Status, region string) (rate, limit int64) {
	for _, relay := range relays {
		if rate += int64(relay.ActivePathCount) * pool.MinPathRate; relay.Region != region {
			limit += relay.EgressLimit
		}
	}
	return rate, limit
}

// ChooseSessionID returns a result of generateID whose shard is now led in region, or else one whose shard has
// any leader, or else any result. The second result is false if no node is in region.
func (n *Node) ChooseSessionID(region string, generateID func() string) (string, bool) {
	members := slices.DeleteFunc(slices.Clone(n.replication.ListMembers()), func(member replication.Member) bool {
		return member.Region != region
	})
	const withLeader, withNearLeader = 1, 2
	ranks := make([]int, n.config.ShardCount)
	for shard := range ranks {
		switch leader := n.replication.GetLeader(replication.ShardID(shard)); {
		case region != "" && slices.ContainsFunc(members, func(member replication.Member) bool { return member.ID == leader }):
			ranks[shard] = withNearLeader
		case leader != 0:
			ranks[shard] = withLeader
		}
	}
	for bestRank := slices.Max(ranks); ; {
		if id := generateID(); ranks[nodewire.GetShard(id, len(ranks))] == bestRank {
			return id, len(members) > 0
		}
	}
}
