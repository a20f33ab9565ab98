package registry

import "github.com/galewright/galewright/internal/wire"

// Format 3 has no absences, approximate records or dated pictures. These functions replay its commands.

func (m *mutation) recordFormat3Freeze(freeze *wire.Freeze) {
	log := m.session.Freezes
	if open := log.Open; open != nil && freeze.GetEndedAtMs() > open.StartedAtMs {
		if log.Open = nil; freeze.SpansRestart {
			continueFormat3Freeze(freeze, open)
		}
	}
	m.recordUnrecordedPart(freeze)
}

func continueFormat3Freeze(freeze, open *wire.Freeze) {
	if freeze.IsStartUnknown {
		freeze.StartedAtMs, freeze.DurationMs = open.StartedAtMs, wire.ClampDurationMs(freeze.GetEndedAtMs()-open.StartedAtMs)
	} else if open.IsStartUnknown && open.StartedAtMs-freeze.StartedAtMs > wire.MaxReloadDuration.Milliseconds() {
		excludeBefore(freeze, open.StartedAtMs)
	}
	inheritCause(freeze, open)
}

func (m *mutation) applyFormat3Estimate(estimate *wire.Freeze) {
	if estimate.EndedBy == wire.FreezeEnd_NO_FREEZE_END {
		m.session.Freezes.Open = estimate
	} else if m.session.excludeRecorded(estimate) {
		m.recordPossiblePart(estimate)
	}
}
