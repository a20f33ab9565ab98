// Package relaytest starts a relay and its pool on loopback, for tests.
package relaytest

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/portblock"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/admission"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/pool"
)

// Relay is a running relay that serves UDP, TCP and TLS, with the leader of one shard.
type Relay struct {
	Server *relay.Server
	// Config is what Server was started with.
	Config relay.Config
	Pool   *pool.Pool
	Shard  *pool.Shard
	// ClientTLS trusts the relay's certificate, which is valid for 127.0.0.1 and ::1.
	ClientTLS *tls.Config

	serverTLS *tls.Config
	version   atomic.Uint64
}

// Start starts a relay that allows loopback peers, and stops it when the test ends.
// Each option may change the configuration.
func Start(t testing.TB, options ...func(*relay.Config)) *Relay {
	t.Helper()
	r := StartWithoutWaiting(t, options...)
	r.waitUntilConnected(t)
	return r
}

// StartWithoutWaiting is [Start] for a relay that a signaling node may refuse.
func StartWithoutWaiting(t testing.TB, options ...func(*relay.Config)) *Relay {
	t.Helper()
	controlListener, tcpListener := testsupport.Listen(t), testsupport.Listen(t)
	r := &Relay{Pool: pool.New(pool.Config{Listener: controlListener, AdmissionRate: admission.DefaultRatePerSecond})}
	t.Cleanup(r.Pool.Close)
	r.Shard = r.Pool.AcquireShard(pool.Leadership{Term: 1, Confirm: ConfirmAlways}, nil)
	r.serverTLS, r.ClientTLS = testsupport.NewTLSConfigs(t)
	r.Config = relay.Config{
		ID:                 "relay-0",
		Addresses:          []relay.Address{{Listen: netip.MustParseAddrPort(tcpListener.Addr().String())}},
		TCPListener:        tcpListener,
		TLSListener:        tls.NewListener(testsupport.Listen(t), r.serverTLS),
		SignalingAddresses: []string{controlListener.Addr().String()},
		TrustedNetworks:    relay.ListLoopbackNetworks(),
	}
	for _, option := range options {
		option(&r.Config)
	}
	server, err := relay.Start(r.Config)
	require.NoError(t, err)
	r.adoptServer(t, server)
	return r
}

func (r *Relay) adoptServer(t testing.TB, server *relay.Server) {
	t.Helper()
	t.Cleanup(server.Close)
	r.Server = server
}

func (r *Relay) waitUntilConnected(t testing.TB) {
	t.Helper()
	testsupport.WaitUntil(t, "the relay is connected", func() bool {
		status, _ := r.Pool.GetStatus(r.Config.ID)
		return status.Alive && r.Server.GetStats().ControlConnections == len(r.Config.SignalingAddresses)
	})
}

// Restart replaces Server with a new one of the same configuration. Allocations are
// lost, and the pool pushes the reservations again.
func (r *Relay) Restart(t testing.TB) {
	t.Helper()
	r.RestartWithoutWaiting(t)
	r.waitUntilConnected(t)
}

// RestartWithoutWaiting is [Relay.Restart] for a relay that may reach no signaling node.
func (r *Relay) RestartWithoutWaiting(t testing.TB) {
	t.Helper()
	r.Server.Close()
	// A child process that a parallel test is starting holds this process's sockets until it executes its program.
	testsupport.WaitUntil(t, "the relay's ports are closed", func() bool {
		server, err := r.reopenServer()
		if errors.Is(err, syscall.EADDRINUSE) {
			return false
		}
		require.NoError(t, err)
		r.adoptServer(t, server)
		return true
	})
}

func (r *Relay) reopenServer() (*relay.Server, error) {
	listeners, err := portblock.ListenAll(
		netip.MustParseAddrPort(r.Config.TCPListener.Addr().String()),
		netip.MustParseAddrPort(r.Config.TLSListener.Addr().String()),
	)
	if err != nil {
		return nil, err
	}
	r.Config.TCPListener, r.Config.TLSListener = listeners[0], tls.NewListener(listeners[1], r.serverTLS)
	server, err := relay.Start(r.Config)
	if err != nil {
		portblock.CloseAll(listeners)
	}
	return server, err
}

// Reserve reserves a path with new credentials, in a session of its own whose ID is
// the username. A client may allocate at once: the relay waits for the reservation.
func (r *Relay) Reserve(options ...func(*pool.Path)) pool.Path {
	path := pool.Path{ID: 1, RelayID: r.Config.ID, Username: rand.Text(), Password: rand.Text()}
	for _, option := range options {
		option(&path)
	}
	r.Update(path)
	return path
}

// Update pushes changed settings of a reserved path, such as its ICE credentials.
func (r *Relay) Update(path pool.Path) {
	r.Shard.Reserve(pool.Reservation{SessionID: path.Username, Epoch: 1, Version: r.version.Add(1), Paths: []pool.Path{path}})
}

// Release ends the session of a reserved path.
func (r *Relay) Release(path pool.Path) { r.Shard.Release(path.Username) }

// ConfirmAlways is the [pool.Leadership.Confirm] of a leader that is never deposed.
func ConfirmAlways(context.Context) error { return nil }
