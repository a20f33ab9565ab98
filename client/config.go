package client

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net/netip"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/native"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/wire"
)

// Config configures a Session. URLs, Token and Store are required.
type Config struct {
	// URLs are signaling nodes, such as "wss://signaling-1.example.com". One is
	// enough; the session learns the others.
	URLs []string
	// FetchURLs optionally returns the current signaling nodes, in case all that the session knows
	// were replaced while it was offline. It is called every 12 to 40 s while no node answers.
	FetchURLs func(ctx context.Context) ([]string, error)
	// Token returns a token for this peer. It is called again when a node refuses
	// the token, every 2 s until a call succeeds, so slow calls overlap.
	Token func(ctx context.Context) (string, error)
	// Store keeps user choices and transfers across restarts. See NewDirectoryStore.
	Store Store
	// UnattendedChoices is for a program that no user operates, such as a fixed camera or a recorder. An instance that
	// cannot prove the latest choices, as on a new Store, then starts with these instead of muted and paused.
	// So does the first instance. A mute or a pause that the Store or the registry has still holds.
	UnattendedChoices *MediaChoices

	Video     VideoConfig
	Recording RecordingConfig
	// MaxAudioDelay bounds how late the other peer's speech is still delivered after a stall, from 200 ms to 30 s.
	// The default is 25 s, which suits a player that catches up. One that cannot should set about 300 ms.
	MaxAudioDelay time.Duration
	// Decoder is required at an expert with video.
	Decoder Decoder
	// ThumbnailDecoder is a second decoder, for the field peer's thumbnails; see Session.PlanThumbnail. Without one, none
	// is sent. The calls of both decoders do not overlap. Show the picture of each of their frames unless it is Hidden.
	ThumbnailDecoder Decoder
	Events           Events
	// OpenSource opens the Locator of a Source, also after a restart. A result
	// that is an io.Closer is closed. The default is os.Open.
	OpenSource func(locator string) (io.ReaderAt, error)
	// Logger receives status changes and every error that the session retries. Its
	// handler must not block or call the Session. nil discards them.
	Logger *slog.Logger

	// UplinkCosts overrides the cost of uplinks, by name. Without it, the uplink
	// of the default route is unmetered and the others are backups.
	UplinkCosts map[string]UplinkCost
	// AllowMeteredFiles is the user's permission to move files through metered uplinks.
	AllowMeteredFiles bool
	// ListUplinks replaces the operating system's list of network interfaces. It returns
	// the preferred one first, is called twice a second and must not block.
	ListUplinks func() ([]Uplink, error)
	// BindSocket replaces the system call that ties a new socket to the interface with the
	// address local. Neither it nor ListUplinks can be combined with Network.
	BindSocket func(descriptor uintptr, local netip.Addr) error

	// TLS is used by the default Dialer and Transport for signaling nodes and
	// relays. nil trusts the system's certificate authorities.
	TLS *tls.Config
	// GetTLS replaces TLS. It is called for each connection, on any goroutine, so a
	// running session can follow a rotation of the certificate authority.
	GetTLS func() *tls.Config
	// Transport defaults to WebRTC, which encrypts end to end.
	Transport Transport
	// Dialer defaults to WebSockets over Network.
	Dialer Dialer
	// Network and Clock default to the host's.
	Network Network
	Clock   Clock
	Tuning  Tuning
}

// Tuning trades recovery time for traffic. The zero value recovers fastest.
type Tuning struct {
	// DisableStandby keeps no idle relay path. It saves the keepalive traffic, and suits links billed
	// by the byte, but relay fallback then waits for admission. See journal/recovery-mechanisms.md.
	DisableStandby bool
}

// Events are optional callbacks, which may call any Session method except Close.
// Each is called in order, one call at a time. The first four share one goroutine.
// Each of the others has its own, so that a slow one never delays the status.
type Events struct {
	StatusChanged   func(Status)
	SettingsChanged func(Settings)
	// GrantAdopted reports each new epoch, attempt outcome and set of paths.
	GrantAdopted func(*Grant)
	// TracksChanged gets Session.ListTracks after each change, once there has been a track beside the camera.
	TracksChanged func([]Track)

	TransferProgressed func(Progress)
	// MessageReceived delivers the other peer's messages. While it is slow, latest
	// values are skipped and reliable messages wait at their sender.
	MessageReceived func(Message)
	// AudioReceived delivers each Opus packet once and in order. After a stall, the backlog arrives
	// faster than it was spoken. Packets are dropped, and reported so, once 1,500 wait for the callback.
	AudioReceived func(packet []byte)
	// AudioPacketReceived replaces AudioReceived, and also gives the capture time.
	AudioPacketReceived func(AudioPacket)

	// ParticipantsChanged reports the people of a group call, in order with their messages.
	ParticipantsChanged func([]Participant)
	// ParticipantAudioReceived replaces both audio callbacks in a group call. It gets up to three speakers at
	// once, and each needs its own decoder. Without it, the other callbacks get one speaker at a time.
	ParticipantAudioReceived func(participantID string, packet AudioPacket)
}

// StaticToken returns a Config.Token function that always returns token.
func StaticToken(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

func (c *Config) buildDriverConfig() native.Config {
	config := native.Config{
		URLs: c.URLs, FetchURLs: c.FetchURLs, Token: c.Token, OpenSource: c.OpenSource, Logger: c.Logger,
		GetTLS: c.GetTLS, Dialer: c.Dialer, Clock: c.Clock, MaxAudioDelay: c.MaxAudioDelay,
		Video:             c.Video.buildDriverConfig(),
		Events:            c.Events.buildDriverEvents(),
		Tuning:            engine.Tuning{DisableStandby: c.Tuning.DisableStandby},
		UplinkCosts:       map[string]wire.UplinkCost{},
		AllowMeteredFiles: c.AllowMeteredFiles,
		UnattendedChoices: (*intent.MediaChoices)(c.UnattendedChoices),

		RecordingDirectory: c.Recording.selectDirectory(c.Store), MaxRecordingBufferSize: c.Recording.MaxSize,
	}
	for uplink, cost := range c.UplinkCosts {
		config.UplinkCosts[uplink] = wire.UplinkCost(cost)
	}
	if c.GetTLS == nil {
		config.GetTLS = network.NewStaticTLSSource(c.TLS)
	}
	if c.Clock == nil {
		config.Clock = clock.NewSystem()
	} else if now := c.Clock.Now(); now < 0 || now > maxFirstClockReading {
		config.Clock = rebasedClock{c.Clock, now}
	}
	config.Access = network.NewAccess(c.selectNetwork(), config.Clock)
	if c.Store != nil {
		config.Store = importedStore{c.Store}
	}
	config.Decoder, config.ThumbnailDecoder = importDecoder(c.Decoder), importDecoder(c.ThumbnailDecoder)
	if c.Transport != nil {
		config.Transport = importedTransport{c.Transport}
	}
	return config
}

func (e Events) buildDriverEvents() native.Events {
	if e.AudioPacketReceived == nil {
		e.AudioPacketReceived = adaptCallback(
			e.AudioReceived, func(packet AudioPacket) []byte { return packet.Payload },
		)
	}
	var participantAudioReceived func(string, wire.AudioPacket)
	if e.ParticipantAudioReceived != nil {
		participantAudioReceived = func(id string, packet wire.AudioPacket) { e.ParticipantAudioReceived(id, exportAudioPacket(packet)) }
	}
	return native.Events{
		ParticipantsChanged: adaptCallback(e.ParticipantsChanged, exportParticipants), ParticipantAudioReceived: participantAudioReceived,

		StatusChanged:      adaptCallback(e.StatusChanged, exportStatus),
		SettingsChanged:    adaptCallback(e.SettingsChanged, exportSettings),
		GrantAdopted:       adaptCallback(e.GrantAdopted, exportGrant),
		TracksChanged:      adaptCallback(e.TracksChanged, exportTracks),
		TransferProgressed: adaptCallback(e.TransferProgressed, exportProgress),
		MessageReceived:    adaptCallback(e.MessageReceived, exportMessage),
		AudioReceived:      adaptCallback(e.AudioPacketReceived, exportAudioPacket),
	}
}
