package bridge

import (
	"context"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"
)

// The browser tests cover a whole connection. These cover what an unknown sender can make the relay hold.

var handshakeRecord = []byte{22, 0xfe, 0xfd}

type fixture struct {
	*Server
	sentCount atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	ctx, cancel := context.WithCancel(t.Context())
	f := &fixture{}
	var err error
	f.Server, err = New(ctx, Config{SendPacket: func(netip.AddrPort, []byte) { f.sentCount.Add(1) }})
	require.NoError(t, err)
	t.Cleanup(func() {
		cancel()
		f.Wait()
		require.Empty(t, f.byAddress)
	})
	return f
}

func getSource(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(port))
}

func (f *fixture) sendCheck(port int, username, password string) bool {
	return f.HandleCheck(getSource(port), stun.MustBuild(
		stun.TransactionID, stun.BindingRequest, stun.NewUsername(username), stun.NewShortTermIntegrity(password)))
}

func TestOnlyAnAuthenticatedCheckAdmitsAnAddress(t *testing.T) {
	f := newFixture(t)
	require.False(t, f.sendCheck(1, "peer:browser", f.password))
	require.True(t, f.sendCheck(1, "bridge:browser", "wrong"))
	require.False(t, f.HandleRecord(getSource(1), handshakeRecord))
	require.Zero(t, f.sentCount.Load())

	require.True(t, f.sendCheck(1, "bridge:browser", f.password))
	require.EqualValues(t, 1, f.sentCount.Load())
	require.True(t, f.HandleRecord(getSource(1), handshakeRecord))
	require.False(t, f.HandleRecord(getSource(1), nil))
}

func TestConnectionsAndTheirAddressesAreLimited(t *testing.T) {
	f := newFixture(t)
	for port := range 2 * maxAddressCount {
		f.sendCheck(port, "bridge:first", f.password)
	}
	require.EqualValues(t, maxAddressCount, f.sentCount.Swap(0))
	for index := range 2 * maxConnectionCount {
		f.sendCheck(1000+index, fmt.Sprint("bridge:", index), f.password)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Len(t, f.byUsername, maxConnectionCount)
	require.Len(t, f.byAddress, maxConnectionCount)
}
