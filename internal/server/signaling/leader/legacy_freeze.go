package leader

import (
	"slices"
	"time"

	"github.com/galewright/galewright/internal/server/registry/timeline"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// maxTransit bounds the time that a message can have waited in a socket or in a paused node, because its
	// sender would have replaced the socket by then. A greater difference between the clocks is an error of one.
	maxTransit = time.Minute
	// restartFreezeFormat is the first registry format that takes a peer's freeze across a restart.
	restartFreezeFormat = 3
)

// checkPeerTime returns timeMs, a date on an unidentified clock, or 0 if it is too far from arrivalMs for clocks that agree.
func checkPeerTime(timeMs, arrivalMs int64) int64 {
	if ageMs := arrivalMs - timeMs; ageMs < -wire.MinFreezeDuration.Milliseconds() || ageMs > maxTransit.Milliseconds() {
		return 0
	}
	return min(timeMs, arrivalMs)
}

// selectFreezeForm leaves in report, which reached a gateway at arrivedAt, only the form that the registry's format takes.
func (s *shard) selectFreezeForm(report *wire.RecordFreezes, arrivedAt time.Time) {
	if report.Evidence != nil && s.leader.formatVersion >= observationFormat {
		report.Freezes, report.PeerClockMs, report.ClockOriginMs = nil, 0, 0
		return
	}
	if report.Evidence != nil && s.leader.formatVersion < restartFreezeFormat {
		report.Freezes = slices.DeleteFunc(report.Freezes, (*wire.Freeze).GetEstimated)
	}
	// The registry dates finished freezes by the peer's clock at the proposal.
	arrivalMs := s.convertToReading(arrivedAt).TimeMs
	if sentAtMs := checkPeerTime(report.ClockOriginMs+report.PeerClockMs, arrivalMs); sentAtMs != 0 {
		report.PeerClockMs += arrivalMs - sentAtMs
	}
	report.PeerClockMs += s.config.Clock.Now().Sub(arrivedAt).Milliseconds()
	report.ClockOriginMs, report.Evidence = 0, nil
}

// convertLegacyReport completes a report whose sender identifies no clock, and whose release may date nothing.
func (t *freezeTracker) convertLegacyReport(received datedReport, arrivalMs int64, isExpertWorking bool) datedReport {
	received.pictureMs, received.sentAtMs = checkPeerTime(received.pictureMs, arrivalMs), checkPeerTime(received.sentAtMs, arrivalMs)
	if received.role == wire.Role_FIELD {
		// Its picture has no generation, so it would not merge with the expert's, which says the same in a working call.
		if isHealthyOrPaused(received.Status) && isExpertWorking {
			received.pictureMs = 0
		}
		return received
	}
	switch newest := timeline.GetNewest(t.evidence.Observations); {
	case received.picture != nil:
	case isHealthyOrPaused(received.Status):
		received.picture = new(wire.PictureReport)
	case newest.GetGeneration() == received.generation && !newest.IsFirstWait():
		shownAtMs := newest.EndMs
		if newest.IsWait() {
			shownAtMs = newest.StartMs
		}
		received.picture = &wire.PictureReport{FrozenMs: max(wire.ClampDurationMs(arrivalMs-shownAtMs), 1), Cause: received.Reason}
	default:
		received.picture = &wire.PictureReport{AwaitsFirstPicture: true}
	}
	if received.pictureMs == 0 && received.picture.SizeVT() == 0 {
		received.pictureMs = arrivalMs
	}
	return received
}
