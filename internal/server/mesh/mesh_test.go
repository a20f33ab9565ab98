package mesh

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/psktls"
	"github.com/galewright/galewright/internal/harness/testsupport"
)

const testChannel Channel = 7

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type message struct {
	from    NodeID
	payload []byte
}

type endpoint struct {
	*Mesh
	received chan message
}

// startPair starts nodes 1 and 2, of which node 1 knows the other's address.
func startPair(t *testing.T, configure func(*Config)) (sender, receiver endpoint) {
	clusterID := rand.Text()
	start := func(id NodeID) endpoint {
		config := Config{ID: id, ClusterID: clusterID, Listener: testsupport.Listen(t)}
		configure(&config)
		m, err := New(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, m.Close()) })
		received := make(chan message, 10_000)
		m.Handle(testChannel, func(from NodeID, payload []byte) { received <- message{from, payload} })
		return endpoint{m, received}
	}
	sender, receiver = start(1), start(2)
	sender.SetAddress(2, receiver.config.Listener.Addr().String())
	return sender, receiver
}

func newTLSConfig(t *testing.T, secret string) *tls.Config {
	config, err := psktls.NewConfig(secret + "-0123456789abcdef0123456789abcdef")
	require.NoError(t, err)
	return config
}

func sendUntil(t *testing.T, sender endpoint, condition func() bool) {
	t.Helper()
	testsupport.WaitUntil(t, "the probes have the expected effect", func() bool {
		sender.Send(2, testChannel, []byte("probe"))
		return condition()
	})
}

func TestMessagesArriveInOrder(t *testing.T) {
	for _, tlsConfig := range []*tls.Config{nil, newTLSConfig(t, "a")} {
		sender, receiver := startPair(t, func(config *Config) { config.TLS = tlsConfig })
		payloads := [][]byte{[]byte("first"), {}, bytes.Repeat([]byte("large"), 200_000), []byte("last")}
		for _, destination := range []endpoint{sender, receiver} {
			for _, payload := range payloads {
				require.True(t, sender.Send(destination.ID(), testChannel, payload))
			}
			for _, payload := range payloads {
				require.Equal(t, message{1, payload}, <-destination.received)
			}
		}
		require.False(t, sender.Send(3, testChannel, nil), "node 3 has no address")
	}
}

func TestDisconnectIsReported(t *testing.T) {
	dialed := make(chan net.Conn, 1)
	sender, receiver := startPair(t, func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			dialed <- conn
			return conn, err
		}
	})
	disconnected := make(chan NodeID, 1)
	receiver.HandleDisconnect(testChannel, func(from NodeID) { disconnected <- from })
	require.True(t, sender.Send(2, testChannel, nil))
	<-receiver.received
	require.Empty(t, disconnected)
	require.NoError(t, (<-dialed).Close())
	require.Equal(t, NodeID(1), <-disconnected)
}

func TestMisconfiguredPeerIsRefused(t *testing.T) {
	for name, configure := range map[string]func(*Config){
		"cluster ID": func(config *Config) { config.ClusterID = rand.Text() },
		"node ID":    func(config *Config) { config.ID += 10 },
		"TLS key":    func(config *Config) { config.TLS = newTLSConfig(t, rand.Text()) },
		"no client certificate": func(config *Config) {
			config.TLS = newTLSConfig(t, "a")
			config.TLS.ClientAuth = tls.NoClientCert
			if config.ID == 1 {
				config.TLS.Certificates = nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sender, receiver := startPair(t, configure)
			sendUntil(t, sender, func() bool { return sender.Stats().DroppedMessages > 0 })
			require.Zero(t, sender.Stats().OpenedConnections)
			require.Empty(t, receiver.received)
		})
	}
}

// partitionedConn discards writes once isCut is set.
type partitionedConn struct {
	net.Conn
	isCut atomic.Bool
}

func (c *partitionedConn) Write(data []byte) (int, error) {
	if c.isCut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	var latest atomic.Pointer[partitionedConn]
	sender, receiver := startPair(t, func(config *Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			latest.Store(&partitionedConn{Conn: conn})
			return latest.Load(), err
		}
	})
	sendUntil(t, sender, func() bool { return len(receiver.received) > 0 })
	latest.Load().isCut.Store(true)
	sentCount := sender.Stats().SentMessages
	sendUntil(t, sender, func() bool { return uint64(len(receiver.received)) > sentCount })
}

func TestBlockedChannelIsBoundedAndDelaysNoOther(t *testing.T) {
	sender, receiver := startPair(t, func(*Config) {})
	receiver.Handle(testChannel+1, func(NodeID, []byte) { <-t.Context().Done() })
	payload := make([]byte, 1<<20)
	for count := 0; sender.Send(2, testChannel+1, payload); count++ {
		require.Less(t, count, 200, "Send never refused a message")
	}
	sendUntil(t, sender, func() bool { return len(receiver.received) > 0 })
}

func FuzzReadFrame(f *testing.F) {
	for _, seed := range [][]byte{{0}, {1}, {3, 'a', 'b'}, {3, 'a'}, {0xff, 0xff, 0xff, 0xff, 0x7f}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		payload, isPing, err := readFrame(bufio.NewReader(bytes.NewReader(stream)))
		if err != nil || isPing {
			return
		}
		var encoded bytes.Buffer
		writer := bufio.NewWriter(&encoded)
		require.NoError(t, writeFrame(writer, nil, payload))
		require.NoError(t, writer.Flush())
		decoded, _, err := readFrame(bufio.NewReader(&encoded))
		require.NoError(t, err)
		require.Equal(t, payload, decoded)
	})
}
