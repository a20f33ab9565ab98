package relay_test

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/platform/clock"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	codeSuccess = stun.ErrorCode(0)
	testChannel = turnwire.MinChannel
)

// manualClock stands still unless a test advances it. The relay sets no timer on it.
type manualClock struct {
	clock.Clock
	now atomic.Int64
}

func (c *manualClock) Now() time.Duration           { return time.Duration(c.now.Load()) }
func (c *manualClock) advance(delay time.Duration)  { c.now.Add(int64(delay)) }
func (c *manualClock) install(config *relay.Config) { config.Simulation.Clock = c }

func listenUDP(t testing.TB, host string) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host)})
	if err != nil && host != "127.0.0.1" {
		t.Skipf("this host lacks the loopback address %s: %v", host, err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func getAddress(conn net.Conn) netip.AddrPort {
	return netip.MustParseAddrPort(conn.LocalAddr().String())
}

func sendPacket(t *testing.T, conn *net.UDPConn, destination netip.AddrPort, payload string) {
	t.Helper()
	_, err := conn.WriteToUDPAddrPort([]byte(payload), destination)
	require.NoError(t, err)
}

// requirePacket checks the next datagram. Loopback keeps order, so a test shows that
// a packet was dropped by requiring one that was sent after it.
func requirePacket(t *testing.T, conn *net.UDPConn, expected string) {
	t.Helper()
	packet, _, err := relaytest.ReadPacket(conn)
	require.NoError(t, err)
	require.Equal(t, expected, string(packet))
}

func waitForStats(t *testing.T, r *relaytest.Relay, description string, condition func(relay.Stats) bool) {
	t.Helper()
	testsupport.WaitUntil(t, description, func() bool { return condition(r.Server.GetStats()) })
}

// testClient adds assertions to relaytest.Client.
type testClient struct {
	relaytest.Client
	t testing.TB
}

func newClient(t testing.TB, r *relaytest.Relay, path pool.Path) *testClient {
	t.Helper()
	server := netip.AddrPortFrom(r.Config.Addresses[0].Listen.Addr(), r.Server.ListUDPAddresses()[0].Port())
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(server))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	c := &testClient{Client: relaytest.Client{Conn: conn, Username: path.Username, Password: path.Password}, t: t}
	require.NoError(t, c.FetchNonce())
	return c
}

func (c *testClient) allocate() netip.AddrPort {
	c.t.Helper()
	relayed, err := c.Allocate()
	require.NoError(c.t, err)
	return relayed
}

// connectPeer allocates, and binds testChannel to a new peer.
func (c *testClient) connectPeer() (peer *net.UDPConn, relayed netip.AddrPort) {
	c.t.Helper()
	peer, relayed = listenUDP(c.t, "127.0.0.1"), c.allocate()
	require.NoError(c.t, c.BindChannel(testChannel, getAddress(peer)))
	return peer, relayed
}

func (c *testClient) requireResponse(expected stun.ErrorCode, request *stun.Message) *stun.Message {
	c.t.Helper()
	response, err := c.Exchange(request)
	require.NoError(c.t, err)
	require.Equal(c.t, request.TransactionID, response.TransactionID)
	require.Equal(c.t, expected, relaytest.GetErrorCode(response))
	return response
}

func (c *testClient) requireCode(expected stun.ErrorCode, method stun.Method, attributes ...stun.Setter) *stun.Message {
	c.t.Helper()
	return c.requireResponse(expected, c.BuildRequest(method, attributes...))
}

func (c *testClient) write(packet []byte) {
	c.t.Helper()
	_, err := c.Conn.Write(packet)
	require.NoError(c.t, err)
}

func (c *testClient) sendChannelData(payload string) {
	c.write(turnwire.AppendChannelData(nil, testChannel, []byte(payload)))
}

func (c *testClient) sendIndication(peer netip.AddrPort, payload string) {
	var message stun.Message
	turnwire.BuildIndication(&message, stun.MethodSend, peer, []byte(payload))
	c.write(message.Raw)
}

// synchronize returns once the relay has handled everything that c sent before.
func (c *testClient) synchronize() {
	c.t.Helper()
	c.requireResponse(codeSuccess, stun.MustBuild(stun.TransactionID, stun.BindingRequest))
}

func (c *testClient) requireChannelData(expected string) {
	c.t.Helper()
	packet, _, err := relaytest.ReadPacket(c.Conn)
	require.NoError(c.t, err)
	require.Equal(c.t, turnwire.AppendChannelData(nil, testChannel, []byte(expected)), packet)
}

func (c *testClient) requireIndication(expectedPeer netip.AddrPort, expected string) {
	c.t.Helper()
	message, err := c.ReadMessage()
	require.NoError(c.t, err)
	require.Equal(c.t, stun.NewType(stun.MethodData, stun.ClassIndication), message.Type)
	peer, err := turnwire.GetAddress(message, stun.AttrXORPeerAddress)
	require.NoError(c.t, err)
	data, err := message.Get(stun.AttrData)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, string(data))
	require.Equal(c.t, expectedPeer, peer)
}
