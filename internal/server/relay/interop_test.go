package relay_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/pion/turn/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
)

// startEchoPeer starts a peer that returns every datagram to its source.
func startEchoPeer(t *testing.T, host string) *net.UDPConn {
	t.Helper()
	conn := listenUDP(t, host)
	go func() {
		buffer := make([]byte, 2048)
		for {
			size, source, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			_, _ = conn.WriteToUDPAddrPort(buffer[:size], source)
		}
	}()
	return conn
}

func withIPv6(config *relay.Config) {
	config.Addresses = append(config.Addresses, relay.Address{Listen: netip.MustParseAddrPort("[::1]:0")})
}

// allocateWithPion allocates through one of the relay's own URLs.
func allocateWithPion(t *testing.T, r *relaytest.Relay, url string, path pool.Path, family turn.RequestedAddressFamily) net.PacketConn {
	t.Helper()
	uri, err := stun.ParseURI(url)
	require.NoError(t, err)
	address := net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port))
	var conn net.PacketConn
	if uri.Proto == stun.ProtoTypeUDP {
		conn = listenUDP(t, uri.Host)
	} else {
		stream, err := net.Dial("tcp", address)
		require.NoError(t, err)
		if uri.Scheme == stun.SchemeTypeTURNS {
			stream = tls.Client(stream, &tls.Config{RootCAs: r.ClientTLS.RootCAs, ServerName: uri.Host})
		}
		t.Cleanup(func() { stream.Close() })
		conn = turn.NewSTUNConn(stream)
	}
	client, err := turn.NewClient(&turn.ClientConfig{
		STUNServerAddr: address, TURNServerAddr: address, Conn: conn,
		Username: path.Username, Password: path.Password, RequestedAddressFamily: family,
	})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, client.Listen())
	mapped, err := client.SendBindingRequest()
	require.NoError(t, err)
	require.Equal(t, conn.LocalAddr().String(), mapped.String())
	relayed, err := client.Allocate()
	require.NoError(t, err)
	t.Cleanup(func() { relayed.Close() })
	return relayed
}

// requireEcho sends payloads of every length modulo 4, which exercises stream padding.
// pion starts with indications, and changes to a channel once it is bound.
func requireEcho(t *testing.T, relayed net.PacketConn, peer net.Addr) {
	t.Helper()
	require.NoError(t, relayed.SetReadDeadline(time.Now().Add(testsupport.Timeout)))
	buffer := make([]byte, 2048)
	for size := 5; size < 1400; size += 13 { // pion cannot read a stream frame below 9 bytes.
		payload := bytes.Repeat([]byte{byte(size)}, size)
		_, err := relayed.WriteTo(payload, peer)
		require.NoError(t, err)
		received, source, err := relayed.ReadFrom(buffer)
		require.NoError(t, err)
		require.Equal(t, payload, buffer[:received])
		require.Equal(t, peer.String(), source.String())
	}
}

func TestPionClientOnEveryTransport(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	urls := r.Server.ListTURNURLs()
	require.Len(t, urls, 3)
	for _, url := range urls {
		requireEcho(t, allocateWithPion(t, r, url, r.Reserve(), turn.RequestedAddressFamilyIPv4), startEchoPeer(t, "127.0.0.1").LocalAddr())
	}
}

func TestPionClientAcrossAddressFamilies(t *testing.T) {
	t.Parallel()
	peers := map[turn.RequestedAddressFamily]*net.UDPConn{
		turn.RequestedAddressFamilyIPv4: startEchoPeer(t, "127.0.0.1"),
		turn.RequestedAddressFamilyIPv6: startEchoPeer(t, "::1"),
	}
	r := relaytest.Start(t, withIPv6)
	for _, url := range r.Server.ListTURNURLs() {
		for family, peer := range peers {
			requireEcho(t, allocateWithPion(t, r, url, r.Reserve(), family), peer.LocalAddr())
		}
	}
}

func TestCoturnClient(t *testing.T) {
	t.Parallel()
	program, err := exec.LookPath("turnutils_uclient")
	if err != nil {
		t.Skip("turnutils_uclient (package coturn) is not installed")
	}
	r := relaytest.Start(t)
	udp, tcp, secure := r.Server.ListUDPAddresses()[0].String(), r.Config.TCPListener.Addr().String(), r.Config.TLSListener.Addr().String()
	peerPort := strconv.Itoa(int(getAddress(startEchoPeer(t, "127.0.0.1")).Port()))
	ctx, cancel := context.WithTimeout(t.Context(), 3*testsupport.Timeout)
	defer cancel()
	// The client mostly sleeps, so all modes run at once whatever -parallel is.
	var clients sync.WaitGroup
	modes := [][]string{{udp}, {udp, "-s"}, {udp, "-D"}, {udp, "-y"}, {tcp, "-t"}}
	// The client discards all but the first message of a TLS record, so each TLS message has a client of its own.
	for _, mode := range append(modes, slices.Repeat([][]string{{secure, "-t", "-S", "-n", "1"}}, 10)...) {
		countPattern := `tot_recv_msgs=[1-9]0\b`
		if mode[0] == secure {
			countPattern = `tot_recv_msgs=1\b`
		}
		host, port, err := net.SplitHostPort(mode[0])
		require.NoError(t, err)
		path := r.Reserve()
		arguments := []string{"-c", "-n", "10", "-l", "301", "-u", path.Username, "-w", path.Password, "-p", port, "-e", "127.0.0.1", "-r", peerPort}
		clients.Go(func() {
			output, err := exec.CommandContext(ctx, program, slices.Concat(arguments, mode[1:], []string{host})...).CombinedOutput()
			assert.NoError(t, err, "mode %v: %s", mode, output)
			assert.Regexp(t, countPattern, string(output), "mode %v", mode)
			assert.Contains(t, string(output), "Total lost packets 0 ", "mode %v", mode)
		})
	}
	clients.Wait()
}

func TestIPv6TLSHostnameGivesValidURL(t *testing.T) {
	t.Parallel()
	urls := relaytest.Start(t, func(config *relay.Config) { config.TLSHostname = "::1" }).Server.ListTURNURLs()
	uri, err := stun.ParseURI(urls[len(urls)-1])
	require.NoError(t, err)
	require.Equal(t, "::1", uri.Host)
}
