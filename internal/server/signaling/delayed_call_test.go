package signaling_test

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/server/mesh"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/server/signaling/nodewire"
	"github.com/galewright/galewright/internal/server/tcp"
)

// streamRecorder keeps what node 1 writes to other nodes.
type streamRecorder struct {
	mutex sync.Mutex // protects conns and their content
	conns []*recordedConn
}

type recordedConn struct {
	net.Conn
	recorder *streamRecorder
	content  []byte
}

func (c *recordedConn) Write(data []byte) (int, error) {
	c.recorder.mutex.Lock()
	c.content = append(c.content, data...)
	c.recorder.mutex.Unlock()
	return c.Conn.Write(data)
}

func (r *streamRecorder) configureNode(config *signaling.Config) {
	if config.ID != 1 {
		return
	}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := tcp.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.conns = append(r.conns, &recordedConn{Conn: conn, recorder: r})
		return r.conns[len(r.conns)-1], nil
	}
}

// replayCalls delivers a late copy of every message except Raft's, as a connection does whose link has healed.
func (r *streamRecorder) replayCalls(t *testing.T) {
	var streams []recordedConn
	r.mutex.Lock()
	for _, conn := range r.conns {
		// The second byte of a hello is the channel.
		if len(conn.content) > 1 && mesh.Channel(conn.content[1]) >= nodewire.LeaderChannel && conn.content[1] < 0x80 {
			streams = append(streams, recordedConn{Conn: conn.Conn, content: slices.Clone(conn.content)})
		}
	}
	r.mutex.Unlock()
	require.NotEmpty(t, streams)
	for _, stream := range streams {
		conn, err := tcp.Dial(t.Context(), stream.RemoteAddr().String())
		require.NoError(t, err)
		_, err = conn.Write(stream.content)
		require.NoError(t, err)
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
		_, err = io.Copy(io.Discard, conn)
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
}

func TestLateCopyOfAnAnsweredEndLeavesANewSessionAlone(t *testing.T) {
	t.Parallel()
	recorder := new(streamRecorder)
	cluster := signalingtest.Start(t, 3, recorder.configureNode)
	node, sessionID := cluster.GetNode(1), findSessionLedBy(t, cluster, 2)
	_, err := node.EndSession(t.Context(), sessionID)
	require.ErrorIs(t, err, signaling.ErrSessionNotFound)
	_, err = node.CreateSession(t.Context(), sessionID)
	require.NoError(t, err)
	recorder.replayCalls(t)
	_, err = node.CreateSession(t.Context(), sessionID)
	require.NoError(t, err)
}

func TestLateCopyOfACancelledDrainChangesNothing(t *testing.T) {
	t.Parallel()
	recorder := new(streamRecorder)
	cluster := signalingtest.Start(t, 3, recorder.configureNode)
	require.NoError(t, cluster.GetNode(1).SetDraining(t.Context(), 2, true))
	require.True(t, cluster.GetNode(2).IsDraining())
	require.NoError(t, cluster.GetNode(3).SetDraining(t.Context(), 2, false))
	recorder.replayCalls(t)
	require.False(t, cluster.GetNode(2).IsDraining())
}
