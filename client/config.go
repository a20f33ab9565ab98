package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/transport/webrtc"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/platform/network"
)

// Config configures a Session. URLs, Token and Store are required.
type Config struct {
	// URLs are signaling nodes, such as "wss://signaling-1.example.com". One is
	// enough; the session learns the others.
	URLs []string
	// Token returns a token for this peer. It is called again when a node refuses
	// the token, every 2 s until a call succeeds, so slow calls overlap.
	Token func(ctx context.Context) (string, error)
	// Store keeps user choices and transfers across restarts. See NewDirectoryStore.
	Store Store

	Video VideoConfig
	// Decoder is required at an expert with video.
	Decoder Decoder
	Events  Events
	// OpenSource opens the Locator of a Source, also after a restart. A result
	// that is an io.Closer is closed. The default is os.Open.
	OpenSource func(locator string) (io.ReaderAt, error)

	// TLS is used by the default Dialer and Transport for signaling nodes and
	// relays. nil trusts the system's certificate authorities.
	TLS *tls.Config
	// Transport defaults to WebRTC, which encrypts end to end.
	Transport Transport
	// Dialer defaults to NewWebSocketDialer(Network, TLS).
	Dialer Dialer
	// Network and Clock default to the host's.
	Network Network
	Clock   Clock
	// ReadWallClock defaults to time.Now. It only helps to tell a queue from a satellite
	// link; docs/guarantees.md states the effect of a wrong clock.
	ReadWallClock func() time.Time
	Tuning        Tuning
}

// Decoder decodes the video of an expert. Calls do not overlap. A decoder that
// fails or blocks stalls the session, because only decoded frames count as health.
// Session.Close discards queued frames, but does not wait for the call in progress.
type Decoder interface {
	// Decode returns nil once it has produced the frame's picture.
	Decode(frame Frame) error
	// Reset discards all state. The next frame is a keyframe.
	Reset()
}

// Events are optional callbacks. They are called in order, one at a time, may
// call any Session method except Close, and must not modify their arguments.
type Events struct {
	StatusChanged      func(Status)
	SettingsChanged    func(Settings)
	TransferProgressed func(Progress)
	// GrantAdopted reports each new epoch, attempt outcome and set of paths.
	GrantAdopted func(*Grant)
	// AudioReceived delivers one Opus packet.
	AudioReceived func(packet []byte)
}

// StaticToken returns a Config.Token function that always returns token.
func StaticToken(token string) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return token, nil }
}

// NewDirectoryStore returns a Store that publishes received files in directory
// and keeps its own data in the subdirectory .galewright. The end of a session
// deletes the data of those that ended more than 24 hours before.
func NewDirectoryStore(directory string) Store { return chunkstore.New(directory) }

func (c *Config) applyDefaults() error {
	if c.Token == nil || c.Store == nil {
		return fmt.Errorf("%w: Token and Store are required", ErrInvalidConfig)
	}
	for _, nodeURL := range c.URLs {
		parsed, err := url.Parse(nodeURL)
		if err != nil || parsed.Host == "" || !slices.Contains([]string{"ws", "wss", "http", "https"}, parsed.Scheme) {
			return fmt.Errorf("%w: signaling URL %q, expected wss://host:port", ErrInvalidConfig, nodeURL)
		}
	}
	if c.Network == nil {
		c.Network = &network.Host{}
	}
	if c.Clock == nil {
		c.Clock = clock.NewSystem()
	}
	if c.ReadWallClock == nil {
		c.ReadWallClock = time.Now
	}
	if c.Dialer == nil {
		c.Dialer = NewWebSocketDialer(c.Network, c.TLS)
	}
	if c.Transport == nil {
		defaultTransport := webrtc.New(c.Network, c.Clock)
		defaultTransport.RelayTLS = c.TLS
		c.Transport = defaultTransport
	}
	if c.OpenSource == nil {
		c.OpenSource = func(locator string) (io.ReaderAt, error) { return os.Open(locator) }
	}
	return nil
}
