package scenario

import (
	"fmt"
	"slices"
	"time"
)

// maxRegionCount is the product's limit.
const maxRegionCount = 16

// Region is one data centre of the core network. Regions are numbered from 1, in file order.
type Region struct {
	SignalingCount, RelayCount, SFUCount int
	// RoundTrips has the round trip to each earlier region.
	RoundTrips []time.Duration
}

// Regions is empty if the core network has no delay. A site's region is then only a label.
type Regions []Region

// GetRoundTrip returns the round trip between two regions, or 0 if one of them is not in the list.
func (r Regions) GetRoundTrip(first, second int) time.Duration {
	lower, higher := min(first, second), max(first, second)
	if lower < 1 || lower == higher || higher > len(r) {
		return 0
	}
	return r[higher-1].RoundTrips[lower-1]
}

// ListNodeRegions returns the region of each signaling node and of each relay.
func (r Regions) ListNodeRegions() (signaling, relays []int) {
	for index, region := range r {
		signaling = append(signaling, slices.Repeat([]int{index + 1}, region.SignalingCount)...)
		relays = append(relays, slices.Repeat([]int{index + 1}, region.RelayCount)...)
	}
	return signaling, relays
}

// applyScale keeps a node of each role in every region that has one. The first region gets what
// is then missing to minNodeCount.
func (r Regions) applyScale(scale float64) Regions {
	if len(r) == 0 {
		return nil
	}
	scaled := slices.Clone(r)
	for index, region := range r {
		scaled[index].SignalingCount = scaleUp(region.SignalingCount, scale)
		scaled[index].RelayCount = scaleUp(region.RelayCount, scale)
		scaled[index].SFUCount = scaleUp(region.SFUCount, scale)
	}
	signaling, relays := scaled.ListNodeRegions()
	scaled[0].SignalingCount += max(minNodeCount-len(signaling), 0)
	scaled[0].RelayCount += max(minNodeCount-len(relays), 0)
	return scaled
}

func readRegions(v value) Regions {
	earlierCount := 0
	regions := readList(v, func(entry value) Region {
		o := entry.readObject()
		defer o.checkKeys()
		region := Region{
			SignalingCount: o.getRequired("signaling").readInteger(0, maxNodeCount),
			RelayCount:     o.getRequired("relay").readInteger(0, maxNodeCount),
			SFUCount:       o.getOptional("sfu").readInteger(0, maxNodeCount),
			RoundTrips:     readList(o.getOptional("rtt_ms"), value.readMilliseconds),
		}
		if len(region.RoundTrips) != earlierCount {
			entry.failf("rtt_ms has %d values, expected %d: one for each earlier region",
				len(region.RoundTrips), earlierCount)
		}
		earlierCount++
		return region
	})
	signaling, relays := Regions(regions).ListNodeRegions()
	if v.isPresent() && (len(regions) > maxRegionCount || len(signaling) == 0 || len(relays) == 0) {
		v.failExpecting(fmt.Sprintf("at most %d regions, with a signaling node and a relay among them", maxRegionCount))
	}
	return regions
}

// readRegionDistribution reads the region of a site's peers, which must be in the list if there is one.
func (p *parser) readRegionDistribution(v value) Distribution {
	count := len(p.scenario.Regions)
	if count == 0 {
		return v.readDistribution(0, maxRegion)
	}
	return v.readIntegerDistribution(count, fmt.Sprintf("a region from 1 to %d", count))
}

// readRegionNumber returns 0 if v is absent.
func (p *parser) readRegionNumber(v value) int {
	if v.isPresent() && len(p.scenario.Regions) == 0 {
		v.failf("the scenario has no list of regions")
	}
	return v.readInteger(1, float64(len(p.scenario.Regions)))
}
