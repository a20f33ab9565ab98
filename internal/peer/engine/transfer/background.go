package transfer

import (
	"slices"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/wire"
)

// A background transfer uploads a part of a recording. It moves only while no other outgoing transfer runs, so the
// send buffer never holds chunks of both kinds, and never on a metered uplink. Neither peer's health depends on it.

func (s *state) isBackground() bool { return s.file.GetMimeType() == recording.MIMEType }

func (s *Sender) hasBackground() bool {
	return slices.ContainsFunc(s.transfers, (*outgoing).isBackground)
}

// HasBackgroundChunk reports whether the segments that wait are those of background transfers.
func (s *Sender) HasBackgroundChunk() bool {
	return len(s.buffer) > 0 && s.buffer[0].transfer.isBackground()
}

// SetUplinkMetered states whether all of the files' uplinks count as metered for background transfers.
func (s *Sender) SetUplinkMetered(isMetered bool) {
	if isMetered != s.isUplinkMetered {
		s.isUplinkMetered, s.changed = isMetered, s.changed || s.hasBackground()
		s.suspendBackground()
	}
}

// IsBackgroundMetered reports whether a background transfer waits for an uplink that is not metered.
func (s *Sender) IsBackgroundMetered() bool { return s.isUplinkMetered && s.hasBackground() }

// suspendBackground stops or resumes the background transfers, and reports whether all unfinished ones are such.
func (s *Sender) suspendBackground() (isOnlyBackground bool) {
	if !s.hasBackground() {
		return false
	}
	var hasRunning, hasUnfinished bool
	for _, transfer := range s.transfers {
		if !transfer.isBackground() {
			hasRunning, hasUnfinished = hasRunning || transfer.isRunning(), hasUnfinished || !transfer.paused && !transfer.isTerminal()
		}
	}
	for _, transfer := range s.transfers {
		if transfer.isSuspended = transfer.isBackground() && (hasRunning || s.isUplinkMetered); transfer.isSuspended {
			s.rewindTransfer(transfer)
		}
	}
	return !hasUnfinished
}

// clearDemand keeps the wait reason, which makes a sender ask for the receiver's window.
func (h *healthTracker) clearDemand() {
	h.Expected, h.Backpressure, h.IsDiskBlocked = false, wire.Reason_NO_REASON, false
}
