package wsloop

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/net/netutil"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

// messageLimit exceeds the kernel's socket buffers, so the longest message needs several writes.
const messageLimit = 8 << 20

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// recordedSocket is a handler whose messages channel closes with the socket.
type recordedSocket struct {
	*Conn
	messages chan []byte
}

func (s *recordedSocket) HandleMessage(payload []byte) { s.messages <- payload }
func (s *recordedSocket) HandleClose()                 { close(s.messages) }

func (s *recordedSocket) requireClosed(t *testing.T) {
	_, isOpen := <-s.messages
	require.False(t, isOpen)
}

type fixture struct {
	*testing.T
	group     *Group
	url       string
	clientTLS *tls.Config
	opened    chan *recordedSocket
}

// runOnEachTransport gives test a server that accepts two connections.
func runOnEachTransport(t *testing.T, test func(*fixture)) {
	for _, name := range []string{"plain", "TLS", "portable TLS"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			group, err := NewGroup(messageLimit)
			require.NoError(t, err)
			f := &fixture{T: t, group: group, url: "ws://", opened: make(chan *recordedSocket, 4)}
			config := ServerConfig{
				Listener:           testsupport.Listen(t),
				Path:               "/path",
				MaxConnectionCount: 2,
				Open:               f.recordSocket,
				Logger:             slog.New(slog.DiscardHandler),
			}
			if name != "plain" {
				f.url = "wss://"
				config.TLS, f.clientTLS = testsupport.NewTLSConfigs(t)
			}
			if name == "portable TLS" {
				config.Listener = netutil.LimitListener(config.Listener, 10) // Its wrapper hides the descriptor.
			}
			f.url += config.Listener.Addr().String() + config.Path
			var serving sync.WaitGroup
			serving.Go(func() { group.Serve(t.Context(), config) })
			t.Cleanup(serving.Wait)
			t.Cleanup(group.Close)
			test(f)
		})
	}
}

func (f *fixture) recordSocket(conn *Conn) Handler {
	socket := &recordedSocket{conn, make(chan []byte, 8)}
	f.opened <- socket
	return socket
}

// dialClient uses another WebSocket implementation.
func (f *fixture) dialClient(ctx context.Context, url string) (*websocket.Conn, error) {
	transport := &http.Transport{TLSClientConfig: f.clientTLS}
	f.Cleanup(transport.CloseIdleConnections)
	client, response, err := websocket.Dial(
		ctx, url, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}},
	)
	if response != nil && response.Body != nil {
		response.Body.Close()
	}
	if err == nil {
		client.SetReadLimit(messageLimit)
		f.Cleanup(func() { _ = client.CloseNow() })
	}
	return client, err
}

func (f *fixture) connectClient() (*websocket.Conn, *recordedSocket) {
	client, err := f.dialClient(f.Context(), f.url+"?ignored=1")
	require.NoError(f, err)
	return client, <-f.opened
}

func TestLargeMessagesArriveInBothDirections(t *testing.T) {
	payload := make([]byte, messageLimit)
	rand.Read(payload)
	runOnEachTransport(t, func(f *fixture) {
		client, socket := f.connectClient()
		require.NoError(f, client.Write(f.Context(), websocket.MessageBinary, payload[:5*readSize]))
		require.Equal(f, payload[:5*readSize], <-socket.messages)
		socket.Send(payload)
		_, received, err := client.Read(f.Context())
		require.NoError(f, err)
		require.Equal(f, payload, received)
	})
}

func TestCloseFollowsQueuedMessages(t *testing.T) {
	runOnEachTransport(t, func(f *fixture) {
		client, socket := f.connectClient()
		socket.Send([]byte("last"))
		socket.Close()
		socket.requireClosed(f.T) // The client has not answered, so this takes closeTimeout.
		_, received, _ := client.Read(f.Context())
		require.Equal(f, "last", string(received))
		_, _, err := client.Read(f.Context())
		require.Equal(f, websocket.StatusNormalClosure, websocket.CloseStatus(err))
	})
}

func TestPingAndCloseAreAnswered(t *testing.T) {
	runOnEachTransport(t, func(f *fixture) {
		client, socket := f.connectClient()
		client.CloseRead(f.Context())
		require.NoError(f, client.Ping(f.Context()))
		require.NoError(f, client.Close(websocket.StatusNormalClosure, ""))
		socket.requireClosed(f.T)
	})
}

func TestClientThatDoesNotReadIsAborted(t *testing.T) {
	runOnEachTransport(t, func(f *fixture) {
		_, socket := f.connectClient()
		for f.group.openCount.Load() > 0 {
			require.Less(f, f.group.GetSentByteCount(), int64(8*messageLimit))
			socket.Send(make([]byte, maxBacklogSize/4))
			time.Sleep(pollInterval)
		}
		socket.requireClosed(f.T)
	})
}

func TestMessageLargerThanBacklogLimitCanBeFollowedByAnother(t *testing.T) {
	runOnEachTransport(t, func(f *fixture) {
		client, socket := f.connectClient()
		client.SetReadLimit(-1)
		sizes := []int{8 * maxBacklogSize, 1}
		for _, size := range sizes {
			socket.Send(make([]byte, size))
		}
		for _, size := range sizes {
			_, payload, err := client.Read(f.Context())
			require.NoError(f, err)
			require.Len(f, payload, size)
		}
	})
}

func TestConnectionLimitCountsOnlyOpenConnections(t *testing.T) {
	runOnEachTransport(t, func(f *fixture) {
		for range 3 {
			_, err := f.dialClient(f.Context(), f.url+"/other")
			require.ErrorContains(f, err, "404")
			client, socket := f.connectClient()
			require.NoError(f, client.CloseNow())
			socket.requireClosed(f.T)
		}
		f.connectClient()
		f.connectClient()
		ctx, cancel := context.WithTimeout(f.Context(), 200*time.Millisecond)
		defer cancel()
		require.Error(f, f.group.Dial(ctx, f.url, f.clientTLS, f.recordSocket))
	})
}

func TestDialedSocketExchangesMessagesUntilGroupCloses(t *testing.T) {
	runOnEachTransport(t, func(f *fixture) {
		require.NoError(f, f.group.Dial(f.Context(), f.url, f.clientTLS, f.recordSocket))
		first, second := <-f.opened, <-f.opened
		first.Send([]byte("first"))
		second.Send([]byte("second"))
		require.Equal(f, "first", string(<-second.messages))
		require.Equal(f, "second", string(<-first.messages))
		f.group.Close()
		first.requireClosed(f.T)
		second.requireClosed(f.T)
	})
}
