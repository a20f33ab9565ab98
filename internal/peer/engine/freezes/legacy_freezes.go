package freezes

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// convertStoredFreezes returns what an earlier release has left in state, dated by the shared clock of that time.
func convertStoredFreezes(state *wire.PeerState) (observations []*wire.Observation) {
	for _, freeze := range state.UnreportedFreezes {
		converted := freeze.ListObservations(0)
		converted[0].Sequence = freeze.Sequence
		for _, observation := range converted {
			observations = append(observations, observation.Shift(state.ClockOriginMs))
		}
	}
	gap := state.PictureGap
	switch {
	case gap == nil:
	case state.PictureGeneration == 0 && gap.DurationMs == 0:
		// A field peer has stored only the start, on the shared clock.
		observations = append(observations, newLastPicture(0, gap.StartedAtMs, 0))
	case gap.DurationMs == 0 && !gap.SpansRestart:
		errorMs := uint32(minRefreshInterval.Milliseconds())
		if gap.IsApproximate {
			errorMs = wire.UnboundedErrorMs
		}
		observations = append(observations, newLastPicture(state.PictureGeneration, gap.StartedAtMs+state.ClockOriginMs, errorMs))
	default:
		converted := gap.ListObservations(state.PictureGeneration)
		wait := converted[0]
		wait.EndBoundary, wait.EndedBy = wire.WaitBoundary_UNOBSERVED, wire.FreezeEnd_NO_FREEZE_END
		wait.EndErrorMs = new(uint32(getRefreshInterval(toDuration(int64(gap.DurationMs))).Milliseconds()))
		for _, observation := range converted {
			observations = append(observations, observation.Shift(state.ClockOriginMs))
		}
	}
	return observations
}

// addFinishedFreezes repeats the finished waits of request for a registry before format 5, on the instance's clock.
func addFinishedFreezes(request *wire.RecordFreezes, now time.Duration) {
	for _, observation := range request.Evidence.Observations {
		freeze := observation.ConvertToFreeze()
		if freeze == nil {
			continue
		}
		freeze.StartedAtMs -= request.ClockOriginMs
		// Only a wrong clock can have dated it in the future, or weeks ago.
		if ageMs := now.Milliseconds() - freeze.GetEndedAtMs(); ageMs < 0 || ageMs > wire.MaxFreezeAgeMs/2 {
			freeze.StartedAtMs += ageMs
			freeze.IsApproximate = freeze.IsApproximate || toDuration(ageMs).Abs() > wire.MinFreezeDuration
		}
		request.Freezes = append(request.Freezes, freeze)
	}
}
