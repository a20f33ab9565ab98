package simulation

import (
	"time"

	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/wire"
)

// maxResumeDelay bounds the time that a user takes, while faults occur, to notice a stop that nobody has chosen.
const maxResumeDelay = 2 * time.Second

var (
	muteKey  = choiceKey{setting: wire.Setting_MUTE}
	pauseKey = choiceKey{setting: wire.Setting_PAUSE_VIDEO}
)

func (p *peer) getUnattendedChoices() *intent.MediaChoices {
	if p.session.config.isAttended {
		return nil
	}
	return &intent.MediaChoices{}
}

// scheduleResume makes the user undo a mute or a pause that the product has imposed against the user's last choice.
func (i *instance) scheduleResume() {
	sim, p := i.simulator, i.peer
	for _, key := range [...]choiceKey{muteKey, pauseKey} {
		isDue := func() bool {
			local := i.settings.Local
			return i == p.getNewestInstance() && !p.keepsImposedStops && local.Generation != 0 &&
				local.GetOrigin(key.setting) != wire.ChoiceOrigin_USER && !p.choices[key].value
		}
		if !isDue() {
			continue
		}
		var delay time.Duration
		if sim.Now() < sim.faults.endAt {
			delay = sim.DrawDuration(maxResumeDelay)
		}
		i.scheduleTask(delay, func() {
			if isDue() {
				i.applyAction(key, false)
			}
		})
	}
}

// isStoppedByUser reports whether the user's last choice, on any device, forbids this instance to send the media of key.
// A replaced instance cannot know of later choices, and a store that has refused a choice loses it with its instance.
func (i *instance) isStoppedByUser(key choiceKey) bool {
	last := i.peer.choices[key]
	return i == i.peer.getNewestInstance() && last.value && (last.unstoredIn == nil || last.unstoredIn == i)
}

// checkPictureIsAllowed precedes the encoding or decoding of a picture.
func (i *instance) checkPictureIsAllowed() {
	if i.isStoppedByUser(pauseKey) {
		i.simulator.reportf("%s handles a picture although its user has paused", i.name)
	}
}
