package client

import (
	"cmp"
	"slices"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/wire"
)

// Settings are both users' choices. Remote is nil until the other user has made one.
type Settings struct {
	Local, Remote *UserSettings
}

// UserSettings are the choices of one user. Its methods accept a nil receiver.
type UserSettings struct {
	VideoPaused bool
	Muted       bool
	Left        bool
	// VideoDisabled is VideoConfig.Disabled of that user's instance.
	VideoDisabled bool
	// PausedTransfers and CancelledTransfers hold the IDs of unfinished transfers.
	PausedTransfers, CancelledTransfers []uint64
}

// GetVideoPaused returns VideoPaused.
func (u *UserSettings) GetVideoPaused() bool { return u.getValue().VideoPaused }

// GetMuted returns Muted.
func (u *UserSettings) GetMuted() bool { return u.getValue().Muted }

// GetLeft returns Left.
func (u *UserSettings) GetLeft() bool { return u.getValue().Left }

// GetVideoDisabled returns VideoDisabled.
func (u *UserSettings) GetVideoDisabled() bool { return u.getValue().VideoDisabled }

// GetPausedTransfers returns PausedTransfers.
func (u *UserSettings) GetPausedTransfers() []uint64 { return u.getValue().PausedTransfers }

// GetCancelledTransfers returns CancelledTransfers.
func (u *UserSettings) GetCancelledTransfers() []uint64 { return u.getValue().CancelledTransfers }

func (u *UserSettings) getValue() UserSettings { return *cmp.Or(u, &UserSettings{}) }

// SetVideoPaused pauses or resumes video. Video flows only while neither user has paused it.
//
// Like every user action, it takes effect at once, online or not, and returns
// when it is stored. After a storage error it still holds and storing is retried.
func (s *Session) SetVideoPaused(paused bool) error { return s.driver.SetVideoPaused(paused) }

// SetMuted stops or resumes this peer's audio.
func (s *Session) SetMuted(muted bool) error { return s.driver.SetMuted(muted) }

// SetTransferPaused pauses or resumes a transfer. It moves only while neither user has paused it.
func (s *Session) SetTransferPaused(id TransferID, paused bool) error {
	return s.driver.SetTransferPaused(wire.TransferID(id), paused)
}

// CancelTransfer ends a transfer, unless the receiver has already verified the whole file.
func (s *Session) CancelTransfer(id TransferID) error {
	return s.driver.CancelTransfer(wire.TransferID(id))
}

func exportSettings(settings engine.Settings) Settings {
	return Settings{Local: exportIntent(settings.Local), Remote: exportIntent(settings.Remote)}
}

func exportIntent(intent *wire.Intent) *UserSettings {
	if intent == nil {
		return nil
	}
	return &UserSettings{
		VideoPaused: intent.VideoPaused, Muted: intent.Muted, Left: intent.Left, VideoDisabled: intent.VideoDisabled,
		PausedTransfers:    slices.Clone(intent.PausedTransfers),
		CancelledTransfers: slices.Clone(intent.CancelledTransfers),
	}
}
