package oracle

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
)

// findSFURoundTrip is findCoreRoundTrip through the best running SFU. Each of the two legs is a route by itself.
func (o *Oracle) findSFURoundTrip(field, expert scenario.LinkState, instant time.Duration) time.Duration {
	shortest := clock.Never
	for region, loss := range o.findLosses(instant).sfus {
		sfu := scenario.LinkState{Link: scenario.Link{Loss: loss}, Region: region}
		toField, toExpert := o.findCoreRoundTrip(field, sfu, instant), o.findCoreRoundTrip(sfu, expert, instant)
		if toField != clock.Never && toExpert != clock.Never {
			shortest = min(shortest, toField+toExpert)
		}
	}
	return shortest
}
