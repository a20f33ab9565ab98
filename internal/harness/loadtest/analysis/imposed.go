package analysis

import (
	"github.com/galewright/galewright/internal/harness/loadtest/interval"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/wire"
)

// FindImposedTimes returns when the product has muted or paused role by itself. set is scenario.Mute or
// scenario.PauseVideo. Each period lasts from a report of that until the user's next action on the setting.
func (s *Session) FindImposedTimes(role wire.Role, set, unset scenario.Action) Times {
	var periods []Period
	for _, report := range s.Settings {
		isImposed := set == scenario.Mute && report.IsMuteImposed || set == scenario.PauseVideo && report.IsPauseImposed
		if !isImposed || s.Roles[report.Instance] != role {
			continue
		}
		// On virtual time, the report and the action can be simultaneous.
		period := Period{Start: report.At - 1, End: clock.Never}
		for _, action := range s.Actions {
			// An action on an instance that has replaced the reporting one counts too.
			if action.Instance >= report.Instance && s.Roles[action.Instance] == role && action.At >= report.At &&
				(action.Kind == set || action.Kind == unset) {
				period.End = min(period.End, action.At)
			}
		}
		periods = append(periods, period)
	}
	return interval.Merge(periods)
}
