package channel

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// This file chooses among the nodes of several regions. With one region or none, it does nothing.

// maxNearSocketCount sockets in a row may fail before the nearest region loses its precedence.
const maxNearSocketCount = 2

// regionState is what the instance knows of its distance to each region.
type regionState struct {
	// roundTrips is sorted, nearest first. A region keeps its last value while it does not answer.
	roundTrips []regionRoundTrip
	// isolated lists the regions whose nodes have said that they reach no registry majority.
	isolated []string
	// hasUnsentLocation is true until the current socket has been sent roundTrips.
	hasUnsentLocation bool
	// hasHeadStart is true if the first dial began before the others, so that its win shows nothing.
	hasHeadStart bool
	// backupIDs are the dials of the newest round besides its first.
	backupIDs []SocketID
	survey    survey
}

type regionRoundTrip struct {
	region    string
	roundTrip time.Duration
}

func (r *regionState) setRoundTrip(region string, roundTrip time.Duration) {
	r.roundTrips = slices.DeleteFunc(r.roundTrips, func(entry regionRoundTrip) bool { return entry.region == region })
	r.roundTrips = append(r.roundTrips, regionRoundTrip{region, roundTrip})
	slices.SortStableFunc(r.roundTrips, func(a, b regionRoundTrip) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	r.hasUnsentLocation = true
}

// getRoundTrip returns clock.Never for a region that has never answered.
func (r *regionState) getRoundTrip(region string) time.Duration {
	for _, entry := range r.roundTrips {
		if entry.region == region {
			return entry.roundTrip
		}
	}
	return clock.Never
}

func (r *regionState) setIsolated(region string, isIsolated bool) {
	r.isolated = slices.DeleteFunc(r.isolated, func(other string) bool { return other == region })
	if isIsolated && region != "" {
		r.isolated = append(r.isolated, region)
	}
}

// takeLocation returns nil if the node has the newest location.
func (r *regionState) takeLocation() *wire.Location {
	if !r.hasUnsentLocation {
		return nil
	}
	r.hasUnsentLocation = false
	location := new(wire.Location)
	for _, entry := range r.roundTrips {
		location.RoundTrips = append(location.RoundTrips,
			&wire.RegionRoundTrip{Region: entry.region, RoundTripMs: uint32(entry.roundTrip.Milliseconds())})
	}
	return location
}

func (c *Channel) getSocketRegion() string { return c.nodes.regionByURL[c.socket.nodeURL] }

func (c *Channel) handleWelcome(welcome *wire.Welcome) {
	if welcome != nil {
		c.nodes.replaceLearned(welcome.ListTaggedURLs())
		c.regions.setIsolated(c.getSocketRegion(), welcome.IsIsolated)
	}
}

// locateSocket follows the adoption of a dial. The winner of the first round is taken for the nearest
// region, so that the join need not wait for a measurement.
func (c *Channel) locateSocket(now time.Duration) {
	r, region := &c.regions, c.getSocketRegion()
	if c.nodes.regions != nil && region != "" && r.roundTrips == nil && c.dials.count == 1 && !r.hasHeadStart {
		r.setRoundTrip(region, c.socket.roundTrip)
		r.survey.nextAt = now + firstSurveyDelay
	}
	r.hasUnsentLocation = r.roundTrips != nil
}

func (c *Channel) isUsableRegion(region string) bool {
	return !slices.Contains(c.regions.isolated, region) && (!c.socket.nodeUnavailable || region != c.getSocketRegion())
}

// mustLeaveRegion reports whether the socket's region is isolated, while another may not be.
func (c *Channel) mustLeaveRegion() bool {
	return slices.Contains(c.regions.isolated, c.getSocketRegion()) && slices.ContainsFunc(c.nodes.regions, c.isUsableRegion)
}

// listUsableRegions returns the nearest region first.
func (c *Channel) listUsableRegions() []string {
	regions := slices.DeleteFunc(slices.Clone(c.nodes.regions), func(region string) bool { return !c.isUsableRegion(region) })
	slices.SortStableFunc(regions, func(a, b string) int {
		return cmp.Compare(c.regions.getRoundTrip(a), c.regions.getRoundTrip(b))
	})
	return regions
}

// prefersNearRegion is false after nodes have accepted sockets without serving them. A near one would win every round.
func (c *Channel) prefersNearRegion() bool {
	return c.nodes.regions != nil && c.unprovenCount <= maxNearSocketCount && c.refusals.count == 0
}

// selectNode returns the URL of the first dial of a round.
func (c *Channel) selectNode() string {
	if c.nodes.regions == nil {
		return c.nodes.selectNext()
	}
	if regions := c.listUsableRegions(); c.prefersNearRegion() && c.regions.roundTrips != nil && len(regions) > 0 {
		return c.nodes.selectNextMatch(func(region string) bool { return region == regions[0] })
	}
	return c.nodes.selectNextMatch(c.isUsableRegion)
}

// dialBackups completes the round that began with firstURL. The nearest region wins if it works, and costs no
// timeout if it does not. The very first round tries all regions; later ones take the others in turn.
func (c *Channel) dialBackups(now time.Duration, firstURL string) {
	r := &c.regions
	if r.backupIDs = nil; !c.prefersNearRegion() {
		return
	}
	others := slices.DeleteFunc(c.listUsableRegions(), func(region string) bool {
		return region == c.nodes.regionByURL[firstURL]
	})
	if isFirstRound := r.roundTrips == nil && c.dials.count == 0; !isFirstRound && len(others) > 0 {
		others = others[c.dials.count%len(others):][:1]
	}
	for _, region := range others {
		nodeURL := c.nodes.selectInRegion(region, c.socket.nodeURL)
		r.backupIDs = append(r.backupIDs, c.startDial(now, nodeURL, c.dials.count, c.getDialTimeout()))
	}
}
