package wsloop

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

// stormResult describes an established connection during a burst of handshakes.
type stormResult struct {
	duration, maxRoundTrip time.Duration
	// maxKeyExchangeCount is the most key exchanges that were computed during one round trip.
	maxKeyExchangeCount int64
}

// recordClientHello returns a ClientHello that can be replayed, so that a key exchange costs only the server.
func recordClientHello(t testing.TB, config *tls.Config) []byte {
	recorder := new(transport)
	config.ServerName = "127.0.0.1"
	require.ErrorIs(t, tls.Client(recorder, config).Handshake(), errNoInput)
	return recorder.output
}

// startEcho returns a connection to a goroutine that, like a receiver of the mesh, waits in the runtime's poller.
func startEcho(t testing.TB) net.Conn {
	listener := testsupport.Listen(t)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	var echo sync.WaitGroup
	echo.Go(func() { _, _ = io.Copy(struct{ io.Writer }{server}, struct{ io.Reader }{server}) })
	t.Cleanup(func() {
		client.Close()
		echo.Wait()
		server.Close()
	})
	return client
}

// runStorm starts a server with one thread and connectionCount handshakes in its backlog.
func runStorm(t testing.TB, connectionCount int64) (result stormResult) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	serverTLS, clientTLS := testsupport.NewTLSConfigs(t)
	var keyExchangeCount atomic.Int64
	serverTLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		keyExchangeCount.Add(1)
		return serverTLS, nil
	}
	listener, clientHello, echo := testsupport.Listen(t), recordClientHello(t, clientTLS), startEcho(t)
	for range connectionCount {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, err = conn.Write(clientHello)
		require.NoError(t, err)
	}
	group, err := NewGroup(messageLimit)
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	defer group.Close()
	serving.Go(func() {
		group.Serve(t.Context(), ServerConfig{
			Listener: listener, TLS: serverTLS, MaxConnectionCount: int(connectionCount),
			Logger: slog.New(slog.DiscardHandler),
		})
	})
	startedAt, message := time.Now(), make([]byte, 1)
	for keyExchangeCount.Load() < connectionCount && time.Since(startedAt) < 2*keyExchangeQueueTimeout {
		sentAt, previousCount := time.Now(), keyExchangeCount.Load()
		_, err = echo.Write(message)
		require.NoError(t, err)
		_, err = echo.Read(message)
		require.NoError(t, err)
		result.maxRoundTrip = max(result.maxRoundTrip, time.Since(sentAt))
		result.maxKeyExchangeCount = max(result.maxKeyExchangeCount, keyExchangeCount.Load()-previousCount)
	}
	result.duration = time.Since(startedAt)
	return result
}

func TestHandshakeBurstDoesNotStarveOtherConnectionsOfOneThread(t *testing.T) {
	const connectionCount = 800
	result := runStorm(t, connectionCount)
	require.Positive(t, result.maxKeyExchangeCount)
	require.Less(t, result.maxKeyExchangeCount, int64(connectionCount/4))
}

// BenchmarkHandshakeBurst offers the handshakes that a node gets when 4 of 48 fail at 400,000 sessions.
func BenchmarkHandshakeBurst(b *testing.B) {
	for b.Loop() {
		result := runStorm(b, 1500)
		b.ReportMetric(float64(result.duration.Milliseconds()), "burst-ms")
		b.ReportMetric(float64(result.maxRoundTrip.Milliseconds()), "max-round-trip-ms")
		b.ReportMetric(float64(result.maxKeyExchangeCount), "key-exchanges/round-trip")
	}
}
