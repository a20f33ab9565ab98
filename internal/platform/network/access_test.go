package network

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/platform/clock"
)

// fakeNetwork is also the clock and the system resolver of its Access. It needs a synctest bubble.
type fakeNetwork struct {
	Network
	access    *Access
	startedAt time.Time

	// mutex guards the fields below.
	mutex       sync.Mutex
	uplinks     []Uplink
	names       map[string]string
	lookupDelay time.Duration
	// servers handle the connections to an address. A dial to any other address stays unanswered.
	servers map[string]func(net.Conn)
	dials   []string
}

func newFakeNetwork(uplinkAddresses ...string) *fakeNetwork {
	n := &fakeNetwork{startedAt: time.Now(), names: map[string]string{}, servers: map[string]func(net.Conn){}}
	for _, addresses := range uplinkAddresses {
		n.uplinks = append(n.uplinks, Uplink{Name: addresses, Addresses: parseAddresses(addresses)})
	}
	n.access = NewAccess(n, n)
	n.access.lookupInSystem = n.lookupName
	n.access.selectProxy = func(*url.URL) (*url.URL, error) { return nil, nil }
	return n
}

func (n *fakeNetwork) Now() time.Duration { return time.Since(n.startedAt) }

func (*fakeNetwork) AfterFunc(delay time.Duration, callback func()) clock.Timer {
	return time.AfterFunc(delay, callback)
}

func (n *fakeNetwork) runLocked(run func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	run()
}

func (n *fakeNetwork) ListUplinks() (uplinks []Uplink, _ error) {
	n.runLocked(func() { uplinks = slices.Clone(n.uplinks) })
	return uplinks, nil
}

func (n *fakeNetwork) lookupName(_ context.Context, _, host string) (addresses []netip.Addr, _ error) {
	var delay time.Duration
	n.runLocked(func() { addresses, delay = parseAddresses(n.names[host]), n.lookupDelay })
	if time.Sleep(delay); addresses == nil {
		return nil, &net.DNSError{Name: host, IsNotFound: true}
	}
	return addresses, nil
}

func (n *fakeNetwork) DialTCP(ctx context.Context, local netip.Addr, address string) (net.Conn, error) {
	var serve func(net.Conn)
	n.runLocked(func() { serve, n.dials = n.servers[address], append(n.dials, local.String()+" > "+address) })
	if serve == nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	client, server := net.Pipe()
	go serve(server)
	return client, nil
}

func (n *fakeNetwork) requireAddresses(t *testing.T, host, expected string) {
	t.Helper()
	addresses, err := n.access.LookupHost(t.Context(), host)
	require.NoError(t, err)
	require.Equal(t, parseAddresses(expected), addresses)
}

func TestKnownAddressesOutliveTheResolverAndFollowChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("10.0.0.2")
		n.names["node"], n.lookupDelay = "192.0.2.1", time.Second
		n.access.PrefetchHost(t.Context(), "node")
		for _, answer := range []string{"", "", "192.0.2.2"} {
			time.Sleep(time.Hour)
			n.runLocked(func() { n.names["node"] = answer })
			startedAt := time.Now()
			n.requireAddresses(t, "node", "192.0.2.1")
			require.Zero(t, time.Since(startedAt))
		}
		time.Sleep(2 * time.Second)
		n.requireAddresses(t, "node", "192.0.2.2")
	})
}

func TestSlowLookupServesTheNextCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("10.0.0.2")
		n.names["node"], n.lookupDelay = "192.0.2.1", 4*time.Second
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := n.access.LookupHost(ctx, "node")
		require.Equal(t, "name lookup failed: no answer from a DNS server", DescribeError(err))
		n.requireAddresses(t, "node", "192.0.2.1")
		require.Equal(t, 4*time.Second, n.Now())
		time.Sleep(lookupTimeout)
	})
}

func TestIPv6OnlyUplinkGetsNAT64Addresses(t *testing.T) {
	for discoveryAnswer, expected := range map[string]string{
		"64:ff9b::c000:aa":           "64:ff9b::c000:221",
		"2001:db8:1:2:c0:0:ab00:0":   "2001:db8:1:2:c0:2:2100:0",
		"2001:db8:1:c000:0:aa00:0:0": "2001:db8:1:c000:2:2100::",
		"":                           "",
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNetwork("2001:db8::2")
			n.names[nat64DiscoveryName] = discoveryAnswer
			n.requireAddresses(t, "192.0.2.33", "192.0.2.33 "+expected)
		})
	}
}

func TestDialStaysOnItsUplinkAndPassesABrokenFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("10.0.0.2", "10.1.0.2 2001:db8:1::2")
		n.names["node"] = "2001:db8::1 2001:db8::2 192.0.2.1"
		n.servers["192.0.2.1:443"] = func(net.Conn) {}
		_, err := n.access.DialTCP(t.Context(), netip.MustParseAddr("10.1.0.2"), "node:443")
		require.NoError(t, err)
		require.Equal(t, attemptDelay, n.Now())
		require.Equal(t, []string{"2001:db8:1::2 > [2001:db8::1]:443", "10.1.0.2 > 192.0.2.1:443"}, n.dials)
	})
}

func TestDialThroughProxy(t *testing.T) {
	for credentials, expected := range map[string]string{
		"user:secret@": "",
		"user:wrong@":  "proxy proxy:3128: CONNECT relay:443: status 407 Proxy Authentication Required",
		"":             "proxy proxy:3128: connection timed out",
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newFakeNetwork("10.0.0.2")
			n.names["proxy"] = "10.0.0.1"
			n.access.selectProxy = func(*url.URL) (*url.URL, error) {
				return url.Parse("http://" + credentials + "proxy:3128")
			}
			n.servers["10.0.0.1:3128"] = func(conn net.Conn) {
				request, _ := http.ReadRequest(bufio.NewReader(conn))
				switch request.Method + " " + request.Host + " " + request.Header.Get("Proxy-Authorization") {
				case "CONNECT relay:443 ":
				case "CONNECT relay:443 Basic dXNlcjpzZWNyZXQ=":
					_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
				default:
					_, _ = io.WriteString(conn, "HTTP/1.1 407 No\r\n\r\n")
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := n.access.DialTCP(ctx, netip.Addr{}, "relay:443"); expected == "" {
				require.NoError(t, err)
			} else {
				require.Equal(t, expected, DescribeError(err))
			}
		})
	}
}

func TestWatchUplinksReportsEachChangeUntilStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newFakeNetwork("10.0.0.2")
		var changeCount atomic.Int32
		stop := n.access.WatchUplinks(func() { changeCount.Add(1) })
		setAddress := func(address string) int32 {
			n.runLocked(func() { n.uplinks[0].Addresses = parseAddresses(address) })
			time.Sleep(3 * uplinkPollInterval)
			return changeCount.Load()
		}
		require.Equal(t, []int32{0, 1, 2}, []int32{setAddress("10.0.0.2"), setAddress("10.0.0.3"), setAddress("")})
		stop()
		require.EqualValues(t, 2, setAddress("10.0.0.4"))
	})
}

func TestDialThroughSOCKSLeavesTheLookupToTheProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expected = "\x05\x01\x00\x03\x05relay\x01\xbb"
		n := newFakeNetwork("10.0.0.2")
		n.access.selectProxy = func(*url.URL) (*url.URL, error) { return url.Parse("socks5://10.0.0.1") }
		request := make([]byte, len(expected))
		n.servers["10.0.0.1:1080"] = func(conn net.Conn) {
			_, _ = conn.Read(request)
			_, _ = io.WriteString(conn, "\x05\x00")
			_, _ = io.ReadFull(conn, request)
			_, _ = io.WriteString(conn, "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00")
		}
		_, err := n.access.DialTCP(t.Context(), netip.Addr{}, "relay:443")
		require.NoError(t, err)
		require.Equal(t, expected, string(request))
	})
}
