package relay_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
)

// delayingListener holds all writes to its connections until released is closed.
type delayingListener struct {
	net.Listener
	released chan struct{}
}

type delayingConn struct {
	net.Conn
	released chan struct{}
}

func (l delayingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return delayingConn{conn, l.released}, err
}

func (c delayingConn) Write(data []byte) (int, error) {
	<-c.released
	return c.Conn.Write(data)
}

func TestDelayedDrainDoesNotUndoALaterCancellation(t *testing.T) {
	listener := delayingListener{testsupport.Listen(t), make(chan struct{})}
	releaseWrites := sync.OnceFunc(func() { close(listener.released) })
	defer releaseWrites()
	delayed := pool.New(pool.Config{Listener: listener})
	t.Cleanup(delayed.Close)
	r := relaytest.Start(t, func(config *relay.Config) {
		config.SignalingAddresses = append(config.SignalingAddresses, listener.Addr().String())
	})
	require.NoError(t, r.Pool.SetDraining(r.Config.ID, true))
	testsupport.WaitUntil(t, "the other node sees the drain", func() bool {
		status, _ := delayed.GetStatus(r.Config.ID)
		return status.Draining
	})
	require.NoError(t, delayed.SetDraining(r.Config.ID, true))
	// Two commands are ordered only if they are further apart than the delays of the relay's reports.
	time.Sleep(time.Second)
	require.NoError(t, r.Pool.SetDraining(r.Config.ID, false))
	isDraining := func() bool { return r.Server.GetStats().Draining }
	testsupport.WaitUntil(t, "the drain has ended", func() bool { return !isDraining() })
	releaseWrites()
	require.Never(t, isDraining, 300*time.Millisecond, 10*time.Millisecond)
}
