package admin_test

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/admin"
	"github.com/galewright/galewright/internal/server/signaling"
)

// discardingListener loses all writes to its connections.
type discardingListener struct{ net.Listener }

type discardingConn struct{ net.Conn }

func (l discardingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return discardingConn{conn}, err
}

func (discardingConn) Write(data []byte) (int, error) { return len(data), nil }

func TestDrainThatDoesNotReachItsRelayIsNotAccepted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1, admin.Config{}, func(config *signaling.Config) {
		config.RelayListener = discardingListener{config.RelayListener}
	})
	f.startRelay("relay-1")
	result := sendRequest(t, http.MethodPut, f.adminURLs[1]+"/v1/cluster/relays/relay-1/drain", apiKey, "")
	// The conflict is that of a relay which has just given up its connection.
	require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusConflict}, result.status, result.body)
}
