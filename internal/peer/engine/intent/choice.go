package intent

import "github.com/galewright/galewright/internal/wire"

// mediaSettings are the settings that have a Choice.
var mediaSettings = [...]wire.Setting{wire.Setting_MUTE, wire.Setting_PAUSE_VIDEO}

// Choice is one user's mute or pause. Its zero value lets the media flow.
type Choice struct {
	IsStopped bool
	// Origin is USER unless IsStopped.
	Origin wire.ChoiceOrigin
}

// MediaChoices are the choices that an application states for a peer without a user.
type MediaChoices struct {
	Muted, VideoPaused bool
}

// getFallback returns the choice of an instance that cannot prove the latest one. m is nil if a user operates the peer.
func (m *MediaChoices) getFallback(setting wire.Setting) Choice {
	switch {
	case m == nil:
		return Choice{true, wire.ChoiceOrigin_UNPROVEN}
	case setting == wire.Setting_MUTE:
		return Choice{IsStopped: m.Muted}
	default:
		return Choice{IsStopped: m.VideoPaused}
	}
}

// MergeChoices returns the choice with which an instance continues. committed is the registry's, and stored is the
// one that the instance's store has, or committed again. isProven tells that no choice can have followed stored.
//
// Without that proof the order of the two is unknown, so a stop in either holds. If there is none, or
// only one that an earlier instance has assumed for the same reason, the result is fallback.
func MergeChoices(committed, stored Choice, isProven bool, fallback Choice) Choice {
	switch {
	case isProven && stored.Origin != wire.ChoiceOrigin_UNPROVEN:
		return stored
	case !isProven && (stored.isChosenStop() || committed.isChosenStop()):
		return Choice{true, wire.ChoiceOrigin_UNPROVEN_AFTER_STOP}
	default:
		return fallback
	}
}

// isChosenStop reports whether c goes back to a mute or a pause of the user.
func (c Choice) isChosenStop() bool { return c.IsStopped && c.Origin != wire.ChoiceOrigin_UNPROVEN }

// GetChoice returns the choice of setting, which is MUTE or PAUSE_VIDEO, in intent, which may be nil.
func GetChoice(intent *wire.Intent, setting wire.Setting) Choice {
	choice := Choice{intent.GetMuted(), intent.GetMuteOrigin()}
	if setting == wire.Setting_PAUSE_VIDEO {
		choice = Choice{intent.GetVideoPaused(), intent.GetPauseOrigin()}
	}
	if intent.GetOriginGeneration() != intent.GetGeneration() {
		choice.Origin = wire.ChoiceOrigin_USER
	}
	choice.IsStopped = choice.IsStopped || choice.Origin == wire.ChoiceOrigin_UNPROVEN
	return choice
}

// setChoice is the inverse of GetChoice. The generation and VideoDisabled of intent must be final.
func setChoice(intent *wire.Intent, setting wire.Setting, choice Choice) {
	if setting == wire.Setting_MUTE {
		intent.Muted, intent.MuteOrigin = choice.IsStopped, choice.Origin
	} else {
		// A peer without video has no user interface that could resume it.
		isDeferred := intent.VideoDisabled && choice.Origin == wire.ChoiceOrigin_UNPROVEN
		intent.VideoPaused, intent.PauseOrigin = choice.IsStopped && !isDeferred, choice.Origin
	}
	if choice.Origin != wire.ChoiceOrigin_USER {
		intent.OriginGeneration = intent.Generation
	}
}

func (c Choice) buildAction(setting wire.Setting) *wire.Action {
	return &wire.Action{Setting: setting, Value: c.IsStopped, Origin: c.Origin}
}
