package netem

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) dialServer() (client, server net.Conn) {
	client, err := f.host.DialTCP(f.Context(), netip.Addr{}, serverAddress)
	require.NoError(f, err)
	return client, <-f.core.accepted
}

// transferBytes sends size random bytes and returns when they have been read and compared.
func transferBytes(t testing.TB, sender, receiver net.Conn, size int) {
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	written := make(chan error, 1)
	go func() {
		_, err := sender.Write(sent)
		written <- err
	}()
	_, err := io.ReadFull(receiver, received)
	require.NoError(t, err)
	require.NoError(t, <-written)
	require.True(t, bytes.Equal(sent, received), "received bytes differ from sent bytes")
}

func requireNoInput(t testing.TB, conn net.Conn) {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(5*time.Minute)))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, conn.SetReadDeadline(time.Time{}))
}

func TestDialTakesOneRoundTripAfterTheSYNThatArrives(t *testing.T) {
	for events, expectedMilliseconds := range map[string]float64{
		"": 100,
		"{at_s: 0, kind: link_down, target: all, for_s: 0.5}":                                               1100,
		"{at_s: 0, kind: link_down, target: all, for_s: 0.5, dir: down}":                                    1100,
		"{at_s: 0, kind: link_down, target: all, for_s: 3.5}":                                               7100,
		"{at_s: 0, kind: link_down, target: all, for_s: 2}, {at_s: 1.5, kind: link_readdress, target: all}": 3100,
	} {
		runShaper(t, "", events, func(f *fixture) {
			client, server := f.dialServer()
			require.InDelta(f, expectedMilliseconds, f.getMilliseconds(), 1, events)
			transferBytes(f, client, server, 100)
			transferBytes(f, server, client, 100)
			require.InDelta(f, expectedMilliseconds+100, f.getMilliseconds(), 2, events)
		})
	}
}

func TestDialErrors(t *testing.T) {
	runShaper(t, "", "{at_s: 1, kind: link_down, target: all}", func(f *fixture) {
		dial := func(ctx context.Context, address string) error {
			_, err := f.host.DialTCP(ctx, netip.Addr{}, address)
			return err
		}
		require.ErrorIs(f, dial(f.Context(), "192.0.2.1:443"), syscall.ENETUNREACH)
		require.ErrorIs(f, dial(f.Context(), "127.0.0.1:1"), syscall.ECONNREFUSED)
		require.InDelta(f, 100, f.getMilliseconds(), 1)
		f.sleepUntil(2000)
		require.ErrorIs(f, dial(f.Context(), serverAddress), syscall.ETIMEDOUT)
		require.InDelta(f, 2000+127_000, f.getMilliseconds(), 1)
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		defer cancel()
		require.ErrorIs(f, dial(ctx, serverAddress), context.DeadlineExceeded)
		time.AfterFunc(time.Second, f.host.Crash)
		require.ErrorIs(f, dial(f.Context(), serverAddress), ErrCrashed)
	})
}

func TestRetransmissionBackoffOutlastsAnOutage(t *testing.T) {
	runShaper(t, "", "{at_s: 1, kind: link_down, target: all, for_s: 5}", func(f *fixture) {
		client, server := f.dialServer()
		f.sleepUntil(1000)
		transferBytes(f, client, server, 100)
		// The timeout is 300 ms, so retransmissions follow after 0.3, 0.9, 2.1, 4.5 and 9.3 s.
		require.InDelta(f, 1000+9300+50, f.getMilliseconds(), 20)
	})
}

func TestFastRetransmitRepairsALossBeforeTheTimeout(t *testing.T) {
	runShaper(t, "", "{at_s: 1, kind: link_down, target: all, for_s: 0.001}", func(f *fixture) {
		client, server := f.dialServer()
		for index := range 4 {
			f.sleepUntil(1000 + index)
			_, err := client.Write([]byte{byte(index)})
			require.NoError(f, err)
		}
		received := make([]byte, 4)
		_, err := io.ReadFull(server, received)
		require.NoError(f, err)
		require.Equal(f, []byte{0, 1, 2, 3}, received)
		require.InDelta(f, 1003+150, f.getMilliseconds(), 1)
	})
}

func TestStreamsArriveIntactAndEndWithEOF(t *testing.T) {
	for _, linkKeys := range []string{
		"loss: 0.05, loss_burst: 2, reorder: 0.1, duplicate: 0.1, jitter_ms: 30",
		"queue_bytes: 5000",
		"mtu_bytes: 600, loss: 0.02",
		"rtt_ms: 0",
	} {
		runShaper(t, linkKeys, "", func(f *fixture) {
			client, server := f.dialServer()
			transferBytes(f, client, server, 1<<20)
			transferBytes(f, server, client, 1<<20)
			_, err := client.Write([]byte("last"))
			require.NoError(f, err)
			require.NoError(f, client.Close())
			rest, err := io.ReadAll(server)
			require.NoError(f, err)
			require.Equal(f, "last", string(rest), linkKeys)
		})
	}
}

func TestStreamFillsALosslessLink(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		client, server := f.dialServer()
		transferBytes(f, client, server, 10_000_000)
		require.InDelta(f, 11_000, f.getMilliseconds(), 600)
	})
}

func TestMTUBlackHoleCostsThreeTimeouts(t *testing.T) {
	runShaper(t, "mtu_bytes: 1000", "", func(f *fixture) {
		client, server := f.dialServer()
		transferBytes(f, client, server, 1400)
		require.InDelta(f, 100+2100+150, f.getMilliseconds(), 10)
	})
}

func TestServerCloseArrivesAfterItsData(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		client, server := f.dialServer()
		_, err := server.Write([]byte("last"))
		require.NoError(f, err)
		require.NoError(f, server.Close())
		rest, err := io.ReadAll(client)
		require.NoError(f, err)
		require.Equal(f, "last", string(rest))
	})
}

func TestReaddressEndsAConnectionWithoutNotification(t *testing.T) {
	runShaper(t, "", "{at_s: 1, kind: link_readdress, target: all}", func(f *fixture) {
		client, server := f.dialServer()
		f.sleepUntil(2000)
		for _, conn := range []net.Conn{client, server} {
			_, err := conn.Write([]byte("lost"))
			require.NoError(f, err)
		}
		requireNoInput(f, client)
		requireNoInput(f, server)
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(f, err, syscall.ETIMEDOUT)
		client, server = f.dialServer()
		transferBytes(f, client, server, 100)
	})
}

func TestIdleConnectionExpiresFromTheNAT(t *testing.T) {
	runShaper(t, "nat_timeout_s: 10", "", func(f *fixture) {
		client, server := f.dialServer()
		f.sleepUntil(11_000)
		_, err := server.Write([]byte("filtered"))
		require.NoError(f, err)
		requireNoInput(f, client)
	})
}

func TestCrashSendsNoFIN(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		client, server := f.dialServer()
		f.host.Crash()
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(f, err, ErrCrashed)
		require.NoError(f, client.Close())
		requireNoInput(f, server)
	})
}

func TestPausedHostAppliesBackpressureAndLosesNothing(t *testing.T) {
	runShaper(t, "", "", func(f *fixture) {
		client, server := f.dialServer()
		f.host.SetPaused(true)
		require.NoError(f, server.SetWriteDeadline(time.Now().Add(time.Hour)))
		length, err := server.Write(make([]byte, 4<<20))
		require.ErrorIs(f, err, os.ErrDeadlineExceeded)
		time.AfterFunc(time.Hour, func() { f.host.SetPaused(false) })
		_, err = io.ReadFull(client, make([]byte, length))
		require.NoError(f, err)
		require.Greater(f, time.Since(f.start), 2*time.Hour)
	})
}
