package relay_test

import (
	"net/netip"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

func TestAllocationFollowsItsClientToANewAddress(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	// Reservations arrive in order, and an Allocate waits for its own.
	otherPath, path := r.Reserve(), r.Reserve()
	previous := newClient(t, r, path)
	peer, relayed := previous.connectPeer()
	name := turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: relayed}
	lateRefresh := previous.BuildRequest(stun.MethodRefresh, name)

	moved := newClient(t, r, path)
	moved.sendChannelData("short")
	moved.synchronize()
	moved.sendChannelData("longer than the prompt")
	prompt, err := moved.ReadMessage()
	require.NoError(t, err)
	require.Equal(t, turnwire.RefreshPrompt, prompt.Type)
	moved.requireCode(stun.CodeAllocMismatch, stun.MethodRefresh)
	moved.requireCode(codeSuccess, stun.MethodRefresh, name)

	previous.requireResponse(stun.CodeStaleNonce, lateRefresh)
	newClient(t, r, otherPath).requireCode(stun.CodeAllocMismatch, stun.MethodRefresh, name)
	previous.sendChannelData("dropped")
	moved.sendChannelData("outgoing")
	requirePacket(t, peer, "outgoing")
	sendPacket(t, peer, relayed, "incoming")
	moved.requireChannelData("incoming")
}

func TestAllocationDoesNotMoveWithoutItsCredential(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	path := r.Reserve()
	owner := newClient(t, r, path)
	peer, relayed := owner.connectPeer()
	name := turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: relayed}
	require.NoError(t, owner.FetchNonce())

	other := newClient(t, r, path)
	other.Password = "incorrect"
	other.requireResponse(stun.CodeUnauthorized, other.BuildRequest(stun.MethodRefresh, name))
	other.requireResponse(stun.CodeStaleNonce, owner.BuildRequest(stun.MethodRefresh, name))
	owner.Nonce = stun.NewNonce(turnwire.TLSNonce)
	other.requireResponse(stun.CodeStaleNonce, owner.BuildRequest(stun.MethodRefresh, name))

	sendPacket(t, peer, relayed, "incoming")
	owner.requireChannelData("incoming")
}

func TestRelayWithoutIPv4AllocatesIPv6ByDefault(t *testing.T) {
	t.Parallel()
	listenUDP(t, "::1")
	r := relaytest.Start(t, func(config *relay.Config) {
		config.Addresses = []relay.Address{{Listen: netip.MustParseAddrPort("[::1]:0")}}
	})
	require.True(t, newClient(t, r, r.Reserve()).allocate().Addr().Is6())
}
