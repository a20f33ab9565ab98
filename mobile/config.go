// Package mobile is the Go SDK in the types that gobind supports, for Android and iOS applications. Each member
// behaves like that of package client with the same name. Enumerations are lower-case strings, as in the
// browser SDK. See docs/mobile.md.
package mobile

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/galewright/galewright/client"
)

// TokenSource fetches tokens from the application's server. Its calls may overlap.
type TokenSource interface {
	FetchToken() (string, error)
}

// Logger receives status changes and every error that the session retries. It must not block or call the Session.
type Logger interface {
	WriteLine(line string)
}

// Config configures a Session. URLs, Tokens, Directory and Listener are required. Other zero values select the defaults.
type Config struct {
	// URLs are signaling nodes, separated by spaces.
	URLs   string
	Tokens TokenSource
	// Directory keeps the user's choices and the received files. It must not be a cache that the system clears.
	Directory string
	Listener  Listener
	Logger    Logger
	// CertificateAuthorities are PEM certificates that replace those of the system.
	CertificateAuthorities string

	VideoDisabled bool
	// Codec is "vp8" or "h264".
	Codec                             string
	FrameRate, MinBitrate, MaxBitrate int
	PreferSharpness                   bool
	CameraLatencyMs, MaxAudioDelayMs  int64
	// Decoder is required at an expert with video.
	Decoder, ThumbnailDecoder Decoder

	// Uplinks replaces the system's list of network interfaces, which Android withholds from native code.
	Uplinks           *UplinkList
	SocketBinder      SocketBinder
	AllowMeteredFiles bool
}

// NewConfig returns the zero Config.
func NewConfig() *Config { return &Config{} }

// codecNames is indexed by client.Codec.
var codecNames = []string{client.CodecVP8: "vp8", client.CodecH264: "h264"}

func (c *Config) convert() (config client.Config, err error) {
	if c == nil || c.Tokens == nil || c.Directory == "" || c.Listener == nil {
		return config, errors.New("a Config with Tokens, Directory and Listener is required")
	}
	codec := slices.Index(codecNames, strings.ToLower(cmp.Or(c.Codec, "vp8")))
	if codec < 0 {
		return config, fmt.Errorf(`the Codec is %q, expected "vp8" or "h264"`, c.Codec)
	}
	tokens := c.Tokens
	config = client.Config{
		URLs:   strings.Fields(c.URLs),
		Token:  func(context.Context) (string, error) { return tokens.FetchToken() },
		Store:  client.NewDirectoryStore(c.Directory),
		Events: buildEvents(c.Listener),
		Video: client.VideoConfig{
			Disabled: c.VideoDisabled, Codec: client.Codec(codec), FrameRate: c.FrameRate, PreferSharpness: c.PreferSharpness,
			MinBitrate: client.Bitrate(c.MinBitrate), MaxBitrate: client.Bitrate(c.MaxBitrate),
			CameraLatency: time.Duration(c.CameraLatencyMs) * time.Millisecond,
		},
		MaxAudioDelay: time.Duration(c.MaxAudioDelayMs) * time.Millisecond,
		Decoder:       adaptDecoder(c.Decoder), ThumbnailDecoder: adaptDecoder(c.ThumbnailDecoder),
		BindSocket: adaptBinder(c.SocketBinder), AllowMeteredFiles: c.AllowMeteredFiles,
	}
	if c.Logger != nil {
		config.Logger = slog.New(slog.NewTextHandler(lineWriter{c.Logger}, nil))
	}
	if c.CertificateAuthorities != "" {
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS12}
		if !config.TLS.RootCAs.AppendCertsFromPEM([]byte(c.CertificateAuthorities)) {
			return config, errors.New("CertificateAuthorities has no PEM certificate")
		}
	}
	return config, nil
}

// lineWriter relies on slog writing each record in one call.
type lineWriter struct{ logger Logger }

func (w lineWriter) Write(line []byte) (int, error) {
	w.logger.WriteLine(strings.TrimSuffix(string(line), "\n"))
	return len(line), nil
}
