package client_test

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire/token"
)

// The cluster that TestMain starts.
var (
	signalingURLs []string
	cluster       *localcluster.Cluster
	dataDirectory string
)

func TestMain(m *testing.M) {
	localcluster.NodeProgram.RunIfSelected()
	dataDirectory = mustSucceed(os.MkdirTemp("", "galewright-client-"))
	defer os.RemoveAll(dataDirectory)
	cluster = mustSucceed(
		localcluster.Start(
			context.Background(), localcluster.Config{SignalingCount: 1, RelayCount: 1, DataDirectory: dataDirectory}),
	)
	defer cluster.Close()
	signalingURLs = cluster.ListURLs()
	m.Run()
}

func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func mustConnect(config client.Config) *client.Session {
	return mustSucceed(client.Connect(context.Background(), config))
}

// newTokenSource stands in for a request to the application's backend.
func newTokenSource(sessionID string, role token.Role) func(context.Context) (string, error) {
	return func(context.Context) (string, error) { return cluster.IssueToken(sessionID, role, time.Hour) }
}

// newFileConfig configures a peer without video.
func newFileConfig(sessionID string, role token.Role) client.Config {
	return client.Config{
		URLs: signalingURLs, Token: newTokenSource(sessionID, role), Video: client.VideoConfig{Disabled: true},
		Store: client.NewDirectoryStore(filepath.Join(dataDirectory, string(role))),
	}
}

// encodeFrame stands in for a VP8 encoder at 15 frames per second.
func encodeFrame(bitrate client.Bitrate, keyframe bool) client.EncodedFrame {
	payload := make([]byte, bitrate/8/15)
	if !keyframe {
		payload[0] = 1
	}
	return client.EncodedFrame{Payload: payload, Keyframe: keyframe}
}

type discardingDecoder struct{}

func (discardingDecoder) Decode(client.Frame) error { return nil }
func (discardingDecoder) Reset()                    {}

// offlineDialer reaches no signaling node.
type offlineDialer struct{}

func (offlineDialer) DialSocket(context.Context, string, netip.Addr) (client.Socket, error) {
	return nil, syscall.ENETUNREACH
}

// manualClock has real timers and a time that only the test advances.
type manualClock struct {
	client.Clock
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }
