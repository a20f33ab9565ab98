package wsloop

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/tcp"
)

// countKeyExchanges lets fill queue connections in the backlog, then serves them and one complete handshake.
func countKeyExchanges(t *testing.T, fill func(dial func() net.Conn, clientHello []byte)) int64 {
	serverTLS, clientTLS := testsupport.NewTLSConfigs(t)
	var count atomic.Int64
	serverTLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		count.Add(1)
		return serverTLS, nil
	}
	listener := testsupport.Listen(t)
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	fill(dial, recordClientHello(t, clientTLS))
	group, err := NewGroup(messageLimit)
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	t.Cleanup(group.Close)
	serving.Go(func() {
		group.Serve(t.Context(), ServerConfig{
			Listener: listener, TLS: serverTLS, MaxConnectionCount: 1000, Logger: slog.New(slog.DiscardHandler),
		})
	})
	require.NoError(t, tls.Client(dial(), clientTLS).Handshake())
	return count.Load()
}

func TestClientsThatLeftOrSendHalfAHelloCostNoKeyExchangeAndNoThread(t *testing.T) {
	require.EqualValues(t, 1, countKeyExchanges(t, func(dial func() net.Conn, clientHello []byte) {
		for range 100 {
			departed := dial()
			_, err := departed.Write(clientHello)
			require.NoError(t, err)
			require.NoError(t, departed.Close())
			_, err = dial().Write(clientHello[:len(clientHello)/2])
			require.NoError(t, err)
		}
	}))
}

func TestHelloIsStaleAfterTheQueueTimeout(t *testing.T) {
	require.False(t, isStale(tcp.InputState{HasInput: true, Age: keyExchangeQueueTimeout - time.Millisecond}))
	require.False(t, isStale(tcp.InputState{Age: time.Minute}), "the client is slow, not the node")
	require.EqualValues(t, 1, countKeyExchanges(t, func(dial func() net.Conn, clientHello []byte) {
		_, err := dial().Write(clientHello)
		require.NoError(t, err)
		time.Sleep(keyExchangeQueueTimeout + 500*time.Millisecond) // The kernel dates the input, so no virtual clock applies.
	}))
}

func TestDeferrableHellosFollowTheRestOfTheBacklogInOrder(t *testing.T) {
	const protocol = "test-deferrable"
	_, clientTLS := testsupport.NewTLSConfigs(t)
	urgentHello := recordClientHello(t, clientTLS)
	clientTLS.NextProtos = []string{"http/1.1", protocol}
	deferrableHello := recordClientHello(t, clientTLS)
	for name, test := range map[string]struct {
		freeCount int64
		isOverdue bool
		expected  []int
	}{
		"with room":               {freeCount: 3, expected: []int{1, 3, 0, 2, 4}},
		"at the connection limit": {freeCount: 1, expected: []int{0, 1, 2, 3, 4}},
		"after maxDeferral":       {freeCount: 3, isOverdue: true, expected: []int{1, 0, 3, 2, 4}},
	} {
		backlog := &deferringListener{
			Listener: testsupport.Listen(t), protocol: []byte(protocol), connections: semaphore.NewWeighted(test.freeCount),
		}
		indexes := map[string]int{}
		for index, hello := range [][]byte{deferrableHello, urgentHello, deferrableHello, urgentHello, deferrableHello} {
			conn, err := net.Dial("tcp", backlog.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			_, err = conn.Write(hello)
			require.NoError(t, err)
			waitUntilAcknowledged(t, conn)
			indexes[conn.LocalAddr().String()] = index
		}
		for _, expected := range test.expected {
			conn, isDeferrable, err := backlog.acceptConnection()
			require.NoError(t, err)
			require.Equal(t, expected, indexes[conn.RemoteAddr().String()], name)
			require.Equal(t, expected%2 == 0, isDeferrable, name)
			require.NoError(t, conn.Close())
			require.EqualValues(t, len(backlog.deferred), backlog.deferredCount.Load(), name)
			for index := range backlog.deferred {
				// The test's own speed must not decide what is overdue.
				if backlog.deferred[index].deferredAt = time.Now().Add(time.Hour); test.isOverdue {
					backlog.deferred[index].deferredAt = time.Time{}
				}
			}
		}
		require.True(t, backlog.connections.TryAcquire(test.freeCount), name)
	}
}

// Each accepted connection keeps its unit, as an open socket does.
func TestDeferredConnectionsDoNotBlockTheListenerAtTheConnectionLimit(t *testing.T) {
	const protocol, limit = "test-deferrable", 3
	connections := semaphore.NewWeighted(limit)
	backlog := &deferringListener{Listener: testsupport.Listen(t), protocol: []byte(protocol), connections: connections}
	for range limit + 2 {
		conn, err := net.Dial("tcp", backlog.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write([]byte(protocol))
		require.NoError(t, err)
		waitUntilAcknowledged(t, conn)
	}
	for openCount := range limit {
		require.True(t, connections.TryAcquire(1), "limitedListener blocks with %d of %d connections open", openCount, limit)
		conn, _, err := backlog.acceptConnection()
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
	}
}

func waitUntilAcknowledged(t *testing.T, conn net.Conn) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.Eventually(t, func() (isAcknowledged bool) {
		_ = raw.Control(func(descriptor uintptr) {
			length, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			isAcknowledged = err == nil && length == 0
		})
		return isAcknowledged
	}, time.Minute, time.Millisecond)
}

func TestDeferredConnectionsWaitForOtherWorkButNotForNewConnections(t *testing.T) {
	backlog := &deferringListener{Listener: testsupport.Listen(t), connections: semaphore.NewWeighted(1)}
	for range minHeldCount {
		backlog.deferred = append(backlog.deferred, deferredConn{deferredAt: time.Now().Add(time.Hour)})
	}
	checkCount := 0
	backlog.isBacklogged = func() bool { checkCount++; return checkCount < 3 }
	require.False(t, backlog.waitForBacklog())
	require.Equal(t, 3, checkCount)

	backlog.isBacklogged = func() bool {
		conn, err := net.Dial("tcp", backlog.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return true
	}
	require.True(t, backlog.waitForBacklog())

	backlog.deferred[0].deferredAt = time.Time{}
	require.False(t, backlog.waitForBacklog())
}
