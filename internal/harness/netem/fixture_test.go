package netem

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/trace"
	"github.com/galewright/galewright/internal/platform/network"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	controlIP = netip.MustParseAddr("127.0.0.1")
	relayIP   = netip.MustParseAddr("127.0.0.2")
	directIP  = netip.MustParseAddr("127.0.0.3")
)

// serverAddress is the only TCP address on a memoryCore that accepts connections.
const serverAddress = "127.0.0.1:443"

// newConfig describes one site of two sessions. Its field link takes 1 ms per 1,000
// bytes and has an RTT of 100 ms, unless linkKeys says otherwise.
func newConfig(t testing.TB, linkKeys, events string) Config {
	plan, err := scenario.ParsePlan(fmt.Appendf(nil, `{
	  version: 1, name: test, seed: 1, duration_s: 3600, region: 1, expect: [],
	  cluster: {signaling: 3, relay: 3, admission_per_s: 1, relay_mbps: 1},
	  video: {fps: 15, min_kbps: 250, max_kbps: 1500, keyframe_ratio: 6},
	  groups: {users: {sessions: 2, site_size: 2, field_links: [tested, other], expert_link: other}},
	  links: {other: &other {up_kbps: 8000, down_kbps: 8000, rtt_ms: 100}, tested: {<<: *other, %s}},
	  events: [%s]}`, linkKeys, events))
	require.NoError(t, err)
	bursts, err := trace.Parse(strings.NewReader("1000\n1000\n"))
	require.NoError(t, err)
	return Config{
		Plan:         plan,
		Traces:       trace.Library{"bursts": bursts},
		PublicPrefix: netip.MustParsePrefix("127.9.0.0/24"),
		Classify: func(remote netip.AddrPort) scenario.Path {
			switch remote.Addr() {
			case controlIP:
				return scenario.PathControl
			case relayIP:
				return scenario.PathRelay
			default:
				return scenario.PathDirect
			}
		},
	}
}

// fixture is a started shaper on virtual time and an in-memory core network.
type fixture struct {
	*testing.T
	shaper *Shaper
	core   *memoryCore
	host   *Host
	start  time.Time
}

func runShaper(t *testing.T, linkKeys, events string, test func(f *fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, core: &memoryCore{accepted: make(chan net.Conn, 10)}, start: time.Now()}
		f.shaper = newShaper(newConfig(t, linkKeys, events))
		f.shaper.startScheduler(f.core)
		defer func() { require.NoError(t, f.shaper.Close()) }()
		f.host = f.shaper.NewHost(0, scenario.Field)
		f.shaper.Start(f.start)
		test(f)
	})
}

func (f *fixture) getMilliseconds() float64 {
	return float64(time.Since(f.start)) / float64(time.Millisecond)
}

func (f *fixture) sleepUntil(milliseconds int) {
	time.Sleep(time.Until(f.start.Add(time.Duration(milliseconds) * time.Millisecond)))
	synctest.Wait()
}

type arrival struct {
	milliseconds float64
	data         []byte
	source       netip.AddrPort
}

// recordingSocket keeps what it receives.
type recordingSocket struct {
	network.Socket
	t        *testing.T
	mutex    sync.Mutex
	arrivals []arrival
}

type listenFunc func(netip.Addr, network.Receiver) (network.Socket, error)

func (f *fixture) openSocket(listen listenFunc, local netip.Addr) *recordingSocket {
	s := &recordingSocket{t: f.T}
	var err error
	s.Socket, err = listen(local, func(data []byte, source netip.AddrPort) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.arrivals = append(s.arrivals, arrival{f.getMilliseconds(), data, source})
	})
	require.NoError(f, err)
	return s
}

// openSocketPair returns a socket on the host and one on a relay.
func (f *fixture) openSocketPair() (peer, relay *recordingSocket) {
	return f.openSocket(f.host.ListenUDP, netip.Addr{}), f.openSocket(f.core.ListenUDP, relayIP)
}

// sendPackets sends count packets of 1,000 bytes including headers.
func (s *recordingSocket) sendPackets(count int, destination netip.AddrPort) {
	for range count {
		require.NoError(s.t, s.WriteTo(make([]byte, 1000-udpHeaderSize), destination))
	}
}

func (s *recordingSocket) listArrivals() []arrival {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.arrivals)
}

func (s *recordingSocket) listArrivalTimes() (milliseconds []float64) {
	for _, received := range s.listArrivals() {
		milliseconds = append(milliseconds, received.milliseconds)
	}
	return milliseconds
}

// memoryCore is a socketFactory without real sockets.
type memoryCore struct {
	receivers sync.Map // netip.AddrPort to network.Receiver
	mutex     sync.Mutex
	lastPort  uint16
	accepted  chan net.Conn
}

func (c *memoryCore) ListenUDP(local netip.Addr, receive network.Receiver) (network.Socket, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastPort++
	socket := memorySocket{c, netip.AddrPortFrom(local, c.lastPort)}
	c.receivers.Store(socket.address, receive)
	return socket, nil
}

func (c *memoryCore) DialTCP(_ context.Context, _ netip.Addr, address string) (net.Conn, error) {
	if address != serverAddress {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	c.accepted <- server
	return client, nil
}

func (*memoryCore) ReadSockets() bool { return false }

func (*memoryCore) Close() error { return nil }

type memorySocket struct {
	core    *memoryCore
	address netip.AddrPort
}

func (s memorySocket) WriteTo(data []byte, destination netip.AddrPort) error {
	if receive, found := s.core.receivers.Load(destination); found {
		receive.(network.Receiver)(bytes.Clone(data), s.address)
	}
	return nil
}

func (s memorySocket) LocalAddr() netip.AddrPort { return s.address }

func (s memorySocket) Close() error {
	s.core.receivers.Delete(s.address)
	return nil
}
