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
	// OtherDeviceMaySend is true while a local mute, pause or leave may not have reached another device on which the
	// user has the call open. Warn the user, who can stop that device only there.
	OtherDeviceMaySend bool
}

// MediaChoices is the type of Config.UnattendedChoices. Its zero value sends audio and video.
type MediaChoices struct {
	Muted, VideoPaused bool
}

// ChoiceOrigin tells why a user is muted or paused.
type ChoiceOrigin int32

// Values of UserSettings.MuteOrigin and UserSettings.PauseOrigin.
const (
	// OriginUser is an action of the user or the application.
	OriginUser = ChoiceOrigin(wire.ChoiceOrigin_USER)
	// OriginUnproven is the start of an instance that cannot prove the user's latest choice, as on another device.
	// Tell the user. Only an unmute or a resume that follows this report ends it.
	OriginUnproven = ChoiceOrigin(wire.ChoiceOrigin_UNPROVEN)
	// OriginOtherDevice is an action on another device of the user, which could not take over the call.
	OriginOtherDevice = ChoiceOrigin(wire.ChoiceOrigin_OTHER_DEVICE)
)

func (o ChoiceOrigin) String() string { return wire.ChoiceOrigin(o).String() }

// UserSettings are the choices of one user. Its methods accept a nil receiver.
type UserSettings struct {
	VideoPaused bool
	Muted       bool
	Left        bool
	// FinishesUploads is true if the call is over for the user, and the session ends when their files are in the call's storage.
	FinishesUploads bool
	// MuteOrigin and PauseOrigin explain Muted and VideoPaused. Each is OriginUser while its setting is false.
	MuteOrigin, PauseOrigin ChoiceOrigin
	// VideoDisabled is VideoConfig.Disabled of that user's instance.
	VideoDisabled bool
	// PausedTransfers and CancelledTransfers hold the IDs of unfinished transfers.
	PausedTransfers, CancelledTransfers []uint64
}

// GetVideoPaused returns VideoPaused.
func (u *UserSettings) GetVideoPaused() bool { return u.getValue().VideoPaused }

// GetMuted returns Muted.
func (u *UserSettings) GetMuted() bool { return u.getValue().Muted }

// GetMuteOrigin returns MuteOrigin.
func (u *UserSettings) GetMuteOrigin() ChoiceOrigin { return u.getValue().MuteOrigin }

// GetPauseOrigin returns PauseOrigin.
func (u *UserSettings) GetPauseOrigin() ChoiceOrigin { return u.getValue().PauseOrigin }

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
	return Settings{
		Local: exportIntent(settings.Local), Remote: exportIntent(settings.Remote), OtherDeviceMaySend: settings.OtherDeviceMaySend,
	}
}

func exportIntent(intent *wire.Intent) *UserSettings {
	if intent == nil {
		return nil
	}
	return &UserSettings{
		VideoPaused: intent.VideoPaused, Muted: intent.Muted, Left: intent.Left, VideoDisabled: intent.VideoDisabled,
		FinishesUploads:    intent.FinishesUploads,
		MuteOrigin:         ChoiceOrigin(intent.GetOrigin(wire.Setting_MUTE)),
		PauseOrigin:        ChoiceOrigin(intent.GetOrigin(wire.Setting_PAUSE_VIDEO)),
		PausedTransfers:    slices.Clone(intent.PausedTransfers),
		CancelledTransfers: slices.Clone(intent.CancelledTransfers),
	}
}
