package turnclient

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire/turnwire"
)

var (
	relayedAddress   = netip.MustParseAddrPort("127.0.0.1:1")
	relayedAttribute = turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: relayedAddress}
	peerAddress      = netip.MustParseAddrPort("127.0.0.1:2")
	integrity        = stun.NewLongTermIntegrity("user", "realm", "password")
)

// fixture plays the server, on virtual time.
type fixture struct {
	t          *testing.T
	now        time.Duration
	allocation *Allocation
	// request and packet are the newest STUN request and the newest message of any kind.
	request stun.Message
	packet  []byte
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	f.allocation = New(0, Config{"user", "password", false, MinRetryInterval, func(packet []byte) {
		f.packet = bytes.Clone(packet)
		var message stun.Message
		if turnwire.DecodeMessage(f.packet, &message) == nil && message.Type.Class == stun.ClassRequest {
			f.request = message
		}
	}})
	f.allocation.Advance(0)
	require.NoError(t, f.refuseRequest(stun.CodeUnauthorized, "first"))
	return f
}

func (f *fixture) answerRequest(class stun.MessageClass, attributes ...stun.Setter) error {
	header := []stun.Setter{&f.request, stun.NewType(f.request.Type.Method, class)}
	response := stun.MustBuild(append(header, attributes...)...)
	_, _, err := f.allocation.HandleMessage(f.now, response.Raw)
	f.allocation.Advance(f.now)
	return err
}

func (f *fixture) refuseRequest(code stun.ErrorCode, nonce string) error {
	return f.answerRequest(stun.ClassErrorResponse, code, stun.NewRealm("realm"), stun.NewNonce(nonce))
}

func (f *fixture) grantRequest(expected stun.Method) {
	f.t.Helper()
	require.Equal(f.t, expected, f.request.Type.Method)
	require.NoError(f.t, integrity.Check(&f.request))
	require.NoError(f.t, f.answerRequest(stun.ClassSuccessResponse, relayedAttribute, integrity))
}

func (f *fixture) advanceToDeadline() {
	f.now = f.allocation.GetDeadline()
	f.allocation.Advance(f.now)
}

func TestChannelAndAllocationAreRefreshedBeforeTheyExpire(t *testing.T) {
	f := newFixture(t)
	f.grantRequest(stun.MethodAllocate)
	f.allocation.Send(0, []byte("data"), peerAddress)
	require.True(t, stun.IsMessage(f.packet), "an unconfirmed channel is not used")
	f.grantRequest(stun.MethodChannelBind)
	f.allocation.Send(0, []byte("data"), peerAddress)
	require.Equal(t, turnwire.AppendChannelData(nil, turnwire.MinChannel, []byte("data")), f.packet)

	f.advanceToDeadline()
	require.Less(t, f.now, 5*time.Minute)
	f.grantRequest(stun.MethodChannelBind)
	f.advanceToDeadline()
	require.NoError(t, f.refuseRequest(stun.CodeStaleNonce, "second"))
	require.Contains(t, string(f.packet), "second")
	f.grantRequest(stun.MethodRefresh)

	f.advanceToDeadline()
	require.Equal(t, stun.MethodRefresh, f.request.Type.Method, "an unused channel is not refreshed")
	f.allocation.Send(f.now, []byte("data"), peerAddress)
	f.grantRequest(stun.MethodChannelBind)
}

func TestRefusedAllocationReportsItsCauseAndBacksOff(t *testing.T) {
	f := newFixture(t)
	requestCount := 0
	for ; f.now < 5*time.Minute; requestCount++ {
		require.ErrorContains(t, f.refuseRequest(stun.CodeUnauthorized, "first"), "401")
		f.advanceToDeadline()
	}
	require.Less(t, requestCount, 40)
	f.grantRequest(stun.MethodAllocate)
	require.Equal(t, relayedAddress, f.allocation.GetRelayedAddress())
}

func TestPromptCausesRefreshThatNamesTheAllocation(t *testing.T) {
	f := newFixture(t)
	f.grantRequest(stun.MethodAllocate)
	f.now = time.Second
	_, _, err := f.allocation.HandleMessage(f.now, stun.MustBuild(turnwire.RefreshPrompt).Raw)
	require.NoError(t, err)
	f.allocation.Advance(f.now)
	named, err := turnwire.GetAddress(&f.request, stun.AttrXORRelayedAddress)
	require.NoError(t, err)
	require.Equal(t, relayedAddress, named)
}

func TestUnauthenticatedSuccessIsIgnored(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.answerRequest(stun.ClassSuccessResponse, relayedAttribute))
	require.False(t, f.allocation.GetRelayedAddress().IsValid())
}

func TestDeniedPeerIsHarmlessAndALostAllocationIsReplaced(t *testing.T) {
	f := newFixture(t)
	f.grantRequest(stun.MethodAllocate)
	f.allocation.Send(0, nil, peerAddress)
	require.NoError(t, f.refuseRequest(stun.CodeForbidden, ""))
	f.advanceToDeadline()
	require.Equal(t, relayedAddress, f.allocation.GetRelayedAddress())
	require.NoError(t, f.refuseRequest(stun.CodeAllocMismatch, ""))
	require.Equal(t, stun.MethodRefresh, f.request.Type.Method)
	require.NoError(t, f.refuseRequest(stun.CodeAllocMismatch, ""))
	require.False(t, f.allocation.GetRelayedAddress().IsValid())
	f.grantRequest(stun.MethodAllocate)
}

func FuzzServerMessages(f *testing.F) {
	var indication stun.Message
	turnwire.BuildIndication(&indication, stun.MethodData, peerAddress, []byte("data"))
	f.Add(indication.Raw)
	f.Add(turnwire.AppendChannelData(nil, turnwire.MinChannel, []byte("data")))
	f.Fuzz(func(t *testing.T, message []byte) {
		server := newFixture(t)
		server.grantRequest(stun.MethodAllocate)
		server.allocation.Send(0, nil, peerAddress)
		payload, peer, err := server.allocation.HandleMessage(0, message)
		require.NoError(t, err)
		require.True(t, len(payload) == 0 || peer.IsValid() && bytes.Contains(message, payload))
	})
}
