package tcp_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/tcp"
)

func connectRawPair(t *testing.T) (client, server net.Conn) {
	listener := testsupport.Listen(t)
	client, err := tcp.Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	return tcp.UseRawCalls(client), tcp.UseRawCalls(server)
}

func TestRawCallsTransferMoreThanTheSocketBuffers(t *testing.T) {
	client, server := connectRawPair(t)
	sent, writeResult := make([]byte, 16<<20), make(chan error, 1)
	rand.Read(sent)
	go func() {
		_, err := client.Write(sent)
		writeResult <- errors.Join(err, client.Close())
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, errors.Join(err, <-writeResult))
	require.True(t, bytes.Equal(sent, received))
}

func TestRawCallsReportDeadlinesAndClosures(t *testing.T) {
	client, server := connectRawPair(t)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, server.Close())
	_, err = server.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = client.Write(make([]byte, 16<<20))
	require.Error(t, err)
}
