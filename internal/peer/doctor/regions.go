package doctor

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewright/galewright/internal/wire"
)

const (
	regionAdvice = "No signaling node of the region %s answers. Unless it is down, ask the firewall owner to allow it: " +
		"calls need another region when their own fails."
	redundancyAdvice = "The cluster would not survive the loss of one of its regions. Tell its operator."
)

// checkRegions derives one check for each region from the signaling checks of an uplink. endpoints may be nil.
func checkRegions(endpoints *wire.Endpoints, uplink string, checks []Check) (regions []Check, advice []string) {
	if endpoints == nil || len(endpoints.NodeRegions) != len(endpoints.NodeURLs) || !hasPassed(checks, KindSignaling) {
		return nil, nil
	}
	for _, name := range removeDuplicates(endpoints.NodeRegions) {
		region, isChecked := Check{Kind: KindRegion, Uplink: uplink, Target: name}, false
		for _, check := range checks {
			index := slices.IndexFunc(endpoints.NodeURLs, func(nodeURL string) bool { return isSameNode(nodeURL, check.Target) })
			if check.Kind != KindSignaling || index < 0 || endpoints.NodeRegions[index] != name {
				continue
			}
			if isChecked = true; check.OK && (!region.OK || check.RoundTripMs < region.RoundTripMs) {
				region.OK, region.RoundTripMs = true, check.RoundTripMs
			}
		}
		if isChecked && name != "" {
			regions = append(regions, region)
		}
	}
	slices.SortStableFunc(regions, func(a, b Check) int { return cmp.Compare(a.RoundTripMs, b.RoundTripMs) })
	if nearest := slices.IndexFunc(regions, func(region Check) bool { return region.OK }); nearest >= 0 {
		regions[nearest].Detail = "nearest"
	}
	for _, region := range regions {
		if !region.OK {
			advice = append(advice, uplink+": "+fmt.Sprintf(regionAdvice, region.Target))
		}
	}
	if endpoints.LacksRegionRedundancy {
		advice = append(advice, redundancyAdvice)
	}
	return regions, advice
}

func isSameNode(a, b string) bool { return wire.FormatSocketURL(a) == wire.FormatSocketURL(b) }

// listLearnedURLs returns up to maxNodeCount nodes of endpoints that are not among configured,
// beginning with one of each region.
func listLearnedURLs(endpoints *wire.Endpoints, configured []string) []string {
	var first, others []string
	for index, nodeURL := range endpoints.NodeURLs {
		switch regions := endpoints.NodeRegions; {
		case slices.ContainsFunc(configured, func(other string) bool { return isSameNode(nodeURL, other) }):
		case index < len(regions) && slices.Index(regions, regions[index]) == index:
			first = append(first, nodeURL)
		default:
			others = append(others, nodeURL)
		}
	}
	learned := slices.Concat(first, others)
	return learned[:min(len(learned), maxNodeCount)]
}
