package signaling

import (
	"slices"

	"github.com/galewright/galewright/internal/server/signaling/gateway"
)

// describeRegions returns the regions of the nodes that listClientURLs names.
func (n *Node) describeRegions() (regions gateway.Regions) {
	byURL := map[string]string{}
	var urls []string
	for _, member := range n.replication.ListMembers() {
		if member.Region != "" && member.Region != n.config.Region {
			regions.Local = n.config.Region
		}
		url := GetClientURL(member)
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
