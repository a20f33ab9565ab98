package mobile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/galewright/galewright/client"
)

// Listener receives a session's events on the SDK's threads. Each method is called in order,
// one call at a time, but different methods may run at once. Copy a payload that is needed after its call.
type Listener interface {
	HandleStatus(status *Status)
	HandleSettings(settings *Settings)
	HandleTransfer(transfer *Transfer)
	// HandleMessage gets a sender, which is the ID of a Participant, only in a group call.
	HandleMessage(sender, topic string, payload []byte)
	// HandleAudio gets each Opus packet once, with its capture time on the sender's clock.
	// In a group call, each speaker is the ID of a Participant and needs its own decoder.
	HandleAudio(speaker string, packet []byte, capturedAtUs int64)
	HandleParticipants(participants *ParticipantList)
}

// Status is what a user should be shown. Mark the picture unless Status is "healthy".
type Status struct {
	// Reason, Path and AudioReason are "" if there is none.
	Status, Reason, Detail       string
	Path, Uplink                 string
	AudioReason                  string
	FrameAgeMs, AudioDelayMs     int64
	CaptureUnverified, Thumbnail bool
	// InBackground is true if the picture is missing while the technician's application is in the background.
	InBackground         bool
	UsesSFU, IsRecorded  bool
	RecordingBacklogSize int64
}

// Settings are both users' choices. Remote is nil until the other user has made one.
type Settings struct {
	Local, Remote      *UserSettings
	OtherDeviceMaySend bool
}

// UserSettings are the choices of one user. Tell that user if an origin is not "user".
type UserSettings struct {
	Muted, VideoPaused      bool
	MuteOrigin, PauseOrigin string
	settings                *client.UserSettings
}

// IsTransferPaused reports whether this user has paused an unfinished transfer.
func (u *UserSettings) IsTransferPaused(transferID string) bool {
	id, err := parseTransferID(transferID)
	return err == nil && slices.Contains(u.settings.GetPausedTransfers(), uint64(id))
}

// Transfer is the state of one file.
type Transfer struct {
	ID                       string
	Outgoing                 bool
	Name, MIMEType, Metadata string
	Size, SavedBytes         int64
	// State is "offered", "active", "finalizing", "completed", "failed" or "cancelled".
	State string
	// Location is the path of a received file once that is complete.
	Location, Failure string
	SourceChanged     bool
}

// Participant is one person of a group call.
type Participant struct {
	ID, Name, Role, State                  string
	IsSelf, Muted, VideoPaused, HasPicture bool
}

// ParticipantList holds the people of a group call.
type ParticipantList struct{ participants []client.Participant }

// GetCount returns the number of participants.
func (l *ParticipantList) GetCount() int32 { return int32(len(l.participants)) }

// GetParticipant returns nil unless index is from 0 to one less than GetCount.
func (l *ParticipantList) GetParticipant(index int32) *Participant {
	if index < 0 || index >= l.GetCount() {
		return nil
	}
	p := l.participants[index]
	return &Participant{
		ID: p.ID, Name: p.Name, Role: formatName(p.Role), State: formatName(p.State),
		IsSelf: p.IsSelf, Muted: p.Muted, VideoPaused: p.VideoPaused, HasPicture: p.HasPicture,
	}
}

func buildEvents(listener Listener) client.Events {
	handleAudio := func(speaker string, packet client.AudioPacket) {
		listener.HandleAudio(speaker, packet.Payload, packet.CapturedAt.Microseconds())
	}
	return client.Events{
		StatusChanged: func(status client.Status) { listener.HandleStatus(convertStatus(status)) },
		SettingsChanged: func(settings client.Settings) {
			listener.HandleSettings(&Settings{
				Local: convertSettings(settings.Local), Remote: convertSettings(settings.Remote),
				OtherDeviceMaySend: settings.OtherDeviceMaySend,
			})
		},
		TransferProgressed:       func(progress client.Progress) { listener.HandleTransfer(convertProgress(progress)) },
		MessageReceived:          func(m client.Message) { listener.HandleMessage(m.Sender, m.Topic, m.Payload) },
		AudioPacketReceived:      func(packet client.AudioPacket) { handleAudio("", packet) },
		ParticipantAudioReceived: handleAudio,
		ParticipantsChanged:      func(all []client.Participant) { listener.HandleParticipants(&ParticipantList{all}) },
	}
}

func formatName(value any) string { return strings.ToLower(fmt.Sprint(value)) }

// formatOptionalName returns "" for the zero value.
func formatOptionalName[Value comparable](value Value) string {
	if value == *new(Value) {
		return ""
	}
	return formatName(value)
}

func convertStatus(status client.Status) *Status {
	return &Status{
		Status: formatName(status.Status), Reason: formatOptionalName(status.Reason), Detail: status.Detail,
		Path: formatOptionalName(status.Path), Uplink: status.Uplink, AudioReason: formatOptionalName(status.AudioReason),
		FrameAgeMs: status.FrameAge.Milliseconds(), AudioDelayMs: status.AudioDelay.Milliseconds(),
		CaptureUnverified: status.CaptureUnverified, Thumbnail: status.Thumbnail, UsesSFU: status.UsesSFU,
		InBackground: status.InBackground,
		IsRecorded:   status.IsRecorded, RecordingBacklogSize: status.RecordingBacklogSize,
	}
}

func convertSettings(settings *client.UserSettings) *UserSettings {
	if settings == nil {
		return nil
	}
	return &UserSettings{
		Muted: settings.Muted, VideoPaused: settings.VideoPaused,
		MuteOrigin: formatName(settings.MuteOrigin), PauseOrigin: formatName(settings.PauseOrigin), settings: settings,
	}
}

func convertProgress(progress client.Progress) *Transfer {
	return &Transfer{
		ID: progress.ID.String(), Outgoing: progress.Outgoing,
		Name: progress.File.Name, MIMEType: progress.File.MIMEType, Metadata: progress.File.Metadata,
		Size: int64(progress.File.Size), SavedBytes: int64(progress.SavedBytes),
		State:    cmp.Or(strings.TrimPrefix(formatOptionalName(progress.State), "transfer_"), "offered"),
		Location: progress.Location, Failure: progress.Failure, SourceChanged: progress.SourceChanged,
	}
}
