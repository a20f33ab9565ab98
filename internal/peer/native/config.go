package native

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/intent"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/peer/transport/webrtc"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
	"github.com/galewright/galewright/internal/platform/network/httpclient"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/roster"
)

// Config configures a Session. client.Config documents the fields that both have.
type Config struct {
	URLs  []string
	Token func(ctx context.Context) (string, error)
	Store store.Store

	FetchURLs func(ctx context.Context) ([]string, error)

	UnattendedChoices *intent.MediaChoices

	Video            engine.VideoConfig
	MaxAudioDelay    time.Duration
	Decoder          Decoder
	ThumbnailDecoder Decoder
	Events           Events
	OpenSource       func(locator string) (io.ReaderAt, error)
	Logger           *slog.Logger

	// RecordingDirectory is "" for a device without a recording buffer.
	RecordingDirectory     string
	MaxRecordingBufferSize int64

	UplinkCosts       map[string]wire.UplinkCost
	AllowMeteredFiles bool

	GetTLS    network.TLSSource
	Transport transport.Transport
	Dialer    Dialer
	// Access is shared by the default Dialer and Transport. It defaults to the host's network.
	Access *network.Access
	Clock  clock.Clock
	// Loop, if not nil, runs the decoders and the audio callbacks, which then must not block.
	// The engine advances once for all media events of a round, and Transport must not retain the datagrams that it sends.
	Loop   EventLoop
	Tuning engine.Tuning
	// IsSFU makes the session one leg of a group call. See [Session.ReadLeg].
	IsSFU bool
}

// Decoder decodes the video of an expert. Calls do not overlap.
type Decoder interface {
	Decode(frame wire.Frame) error
	Reset()
}

// Events are optional callbacks, which must not modify their arguments. The first
// four share one queue. Each of the others has its own.
type Events struct {
	StatusChanged      func(engine.Status)
	SettingsChanged    func(engine.Settings)
	GrantAdopted       func(*wire.Grant)
	TracksChanged      func([]track.Status)
	TransferProgressed func(transfer.Progress)
	AudioReceived      func(wire.AudioPacket)
	MessageReceived    func(wire.Message)
	// These two share the queues of MessageReceived and AudioReceived.
	ParticipantsChanged      func([]roster.Participant)
	ParticipantAudioReceived func(participantID string, packet wire.AudioPacket)
}

func (c *Config) applyDefaults() error {
	if c.Token == nil || c.Store == nil {
		return fmt.Errorf("%w: Token and Store are required", engine.ErrInvalidConfig)
	}
	if err := validateCodec(c.Video.Codec); err != nil {
		return err
	}
	if c.MaxRecordingBufferSize < 0 {
		return fmt.Errorf("%w: Recording.MaxSize is %d, expected 0 or more", engine.ErrInvalidConfig, c.MaxRecordingBufferSize)
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if err := c.removeMalformedURLs(); err != nil {
		return err
	}
	if c.Clock == nil {
		c.Clock = clock.NewSystem()
	}
	if c.Access == nil {
		c.Access = network.NewAccess(&network.Host{}, c.Clock)
	}
	if c.Dialer == nil {
		c.Dialer = NewWebSocketDialer(c.Access, c.GetTLS)
	}
	if c.Transport == nil {
		defaultTransport := webrtc.New(c.Access, c.Clock)
		defaultTransport.RelayTLS = c.GetTLS
		c.Transport = defaultTransport
	}
	if c.OpenSource == nil {
		c.OpenSource = func(locator string) (io.ReaderAt, error) { return os.Open(locator) }
	}
	return nil
}

func validateCodec(codec wire.Codec) error {
	if codec > wire.CodecH264 {
		return fmt.Errorf("%w: Video.Codec %d, expected VP8 or H.264", engine.ErrInvalidConfig, codec)
	}
	return nil
}

// removeMalformedURLs fails only if no URL is left, because one node is enough.
func (c *Config) removeMalformedURLs() error {
	var problems []error
	c.URLs = slices.DeleteFunc(slices.Clone(c.URLs), func(nodeURL string) bool {
		err := httpclient.ValidateNodeURL(nodeURL)
		problems = append(problems, err)
		return err != nil
	})
	if err := errors.Join(problems...); err != nil {
		if len(c.URLs) == 0 {
			return fmt.Errorf("%w: %w", engine.ErrInvalidConfig, err)
		}
		c.Logger.Warn("malformed URL ignored", "error", err)
	}
	return nil
}
