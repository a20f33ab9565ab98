package paths

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/wire"
)

const (
	// soleRelayWindow is how recently a path must have answered to count as working. It spans the gaps of a lossy relay.
	soleRelayWindow = 2 * answerTimeout
	// soleRelayTimeout exceeds the time in which the video usually resumes. It omits the round trip, which a slow relay lengthens.
	soleRelayTimeout = time.Second
)

// soleRelayDetector finds a call whose video stays interrupted while only one relay answers. That relay may be lossy or
// slow. The ladder takes no step while pictures arrive, and only a second path can show the fault. See journal/starved-relays.md.
type soleRelayDetector struct {
	// path has been the only one that answers since since. It is 0 unless the video is interrupted.
	path  wire.PathID
	since time.Duration
	// hadSecondRelay spares a link that has always been too narrow for one. A lossy relay makes any link look narrow.
	hadSecondRelay bool
}

// detectSoleRelay reports whether that has lasted for soleRelayTimeout.
func (d *soleRelayDetector) detectSoleRelay(now time.Duration, open []Path, isInterrupted bool) bool {
	var sole wire.PathID
	answeringCount, relayCount := 0, 0
	for _, path := range open {
		if path.Kind == wire.PathKind_RELAY {
			relayCount++
		}
		if path.isAnswering(now, soleRelayWindow) {
			if answeringCount++; path.Kind == wire.PathKind_RELAY && !path.Retired {
				sole = wire.PathID(path.Id)
			}
		}
	}
	d.hadSecondRelay = d.hadSecondRelay || relayCount > 1
	if answeringCount != 1 || !isInterrupted || !d.hadSecondRelay {
		sole = 0
	}
	if sole != d.path {
		d.path, d.since = sole, now
	}
	// An answer from before an outage of the link shows nothing about the relay.
	return slices.ContainsFunc(open, func(path Path) bool {
		return wire.PathID(path.Id) == sole && path.AnsweredAt-d.since >= soleRelayTimeout
	})
}

// planSecondRelay follows detectSoleRelay. The registry adds no path beside a retired one and a usable spare, so the retired one goes first.
func planSecondRelay(plan *Plan, grant *wire.Grant, evidencePath wire.PathID, canAddRelay bool) {
	if grant.CountUsablePaths(wire.PathKind_RELAY) > 1 {
		return
	}
	plan.AddRelay = canAddRelay
	for _, path := range grant.Paths {
		if !canAddRelay && path.Retired && wire.PathID(path.Id) != evidencePath {
			plan.Drop = wire.PathID(path.Id)
		}
	}
}

func (p Path) isAnswering(now, timeout time.Duration) bool {
	return p.AnsweredAt != 0 && now-p.AnsweredAt < timeout
}
