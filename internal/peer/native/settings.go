package native

import (
	"time"

	"github.com/galewright/galewright/internal/wire"
)

// SetVideoPaused pauses or resumes video. Video flows only while neither user has paused it.
//
// Like every user action, it takes effect at once, online or not, and returns
// when it is stored. After a storage error it still holds and storing is retried.
func (s *Session) SetVideoPaused(paused bool) error {
	return s.applyAction(&wire.Action{Setting: wire.Setting_PAUSE_VIDEO, Value: paused})
}

// SetMuted stops or resumes this peer's audio.
func (s *Session) SetMuted(muted bool) error {
	return s.applyAction(&wire.Action{Setting: wire.Setting_MUTE, Value: muted})
}

// SetTransferPaused pauses or resumes a transfer. It moves only while neither user has paused it.
func (s *Session) SetTransferPaused(id wire.TransferID, paused bool) error {
	return s.applyAction(&wire.Action{Setting: wire.Setting_PAUSE_TRANSFER, Value: paused, Transfer: uint64(id)})
}

// CancelTransfer ends a transfer, unless the receiver has already verified the whole file.
func (s *Session) CancelTransfer(id wire.TransferID) error {
	return s.applyAction(&wire.Action{Setting: wire.Setting_CANCEL_TRANSFER, Value: true, Transfer: uint64(id)})
}

// Leave ends the session for both peers. Done is closed once the registry has recorded it.
func (s *Session) Leave() error {
	return s.applyAction(&wire.Action{Setting: wire.Setting_LEAVE, Value: true})
}

// SetUplinkCost overrides the cost of the named uplink until this instance stops.
func (s *Session) SetUplinkCost(uplink string, cost wire.UplinkCost) {
	s.handleEvent(func(now time.Duration) {
		s.uplinkCosts[uplink] = cost
		s.engine.SetUplinkCost(now, uplink, cost)
	})
}

// SetMeteredFilesAllowed replaces Config.AllowMeteredFiles.
func (s *Session) SetMeteredFilesAllowed(allowed bool) {
	s.handleEvent(func(time.Duration) { s.engine.SetMeteredFilesAllowed(allowed) })
}

// SetInBackground states whether the application is in the background.
func (s *Session) SetInBackground(isInBackground bool) {
	s.handleEvent(func(now time.Duration) { s.engine.SetInBackground(now, isInBackground) })
}

func (s *Session) applyAction(action *wire.Action) error {
	return s.changeDurably(func(now time.Duration) error {
		if action.Value && (action.Setting == wire.Setting_MUTE || action.Setting == wire.Setting_PAUSE_VIDEO) {
			s.storage.stopSequence.Store(s.storage.stateSequence.Load() + 1)
		}
		return s.engine.ApplyAction(now, action)
	})
}

// changeDurably runs change and waits until the state that it produced is stored.
func (s *Session) changeDurably(change func(now time.Duration) error) error {
	var err error
	s.handleEvent(func(now time.Duration) { err = change(now) })
	if err != nil {
		return err
	}
	return s.storage.waitForState()
}
