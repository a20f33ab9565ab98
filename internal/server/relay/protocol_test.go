package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/wire/turnwire"
)

func encodeFamily(attributeType stun.AttrType, family turnwire.Family) stun.Setter {
	return turnwire.Uint32{Type: attributeType, Value: uint32(family) << 24}
}

func TestAllocateErrors(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	udp := relaytest.UDPTransport
	ipv4 := encodeFamily(stun.AttrRequestedAddressFamily, turnwire.FamilyIPv4)
	token := stun.RawAttribute{Type: stun.AttrReservationToken, Value: make([]byte, 8)}
	for name, test := range map[string]struct {
		expected   stun.ErrorCode
		attributes []stun.Setter
	}{
		"no transport":     {400, nil},
		"short transport":  {400, []stun.Setter{stun.RawAttribute{Type: stun.AttrRequestedTransport, Value: []byte{17}}}},
		"TCP transport":    {442, []stun.Setter{turnwire.Uint32{Type: stun.AttrRequestedTransport, Value: 6 << 24}}},
		"DONT-FRAGMENT":    {420, []stun.Setter{udp, stun.RawAttribute{Type: stun.AttrDontFragment}}},
		"unserved family":  {440, []stun.Setter{udp, encodeFamily(stun.AttrRequestedAddressFamily, turnwire.FamilyIPv6)}},
		"both families":    {400, []stun.Setter{udp, ipv4, encodeFamily(turnwire.AttrAdditionalAddressFamily, turnwire.FamilyIPv6)}},
		"additional IPv4":  {400, []stun.Setter{udp, encodeFamily(turnwire.AttrAdditionalAddressFamily, turnwire.FamilyIPv4)}},
		"token and family": {400, []stun.Setter{udp, token, ipv4}},
		"unknown token":    {508, []stun.Setter{udp, token}},
		"port pair":        {508, []stun.Setter{udp, stun.RawAttribute{Type: stun.AttrEvenPort, Value: []byte{0x80}}}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClient(t, r, r.Reserve())
			response := c.requireCode(test.expected, stun.MethodAllocate, test.attributes...)
			require.NoError(t, response.Check(c.GetKey(), stun.Fingerprint))
			require.True(t, response.Contains(stun.AttrSoftware))
			require.Zero(t, r.Server.GetStats().AllocationCount)
		})
	}
}

func TestAllocateOptions(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	for range 10 {
		response := newClient(t, r, r.Reserve()).requireCode(codeSuccess, stun.MethodAllocate, relaytest.UDPTransport,
			stun.RawAttribute{Type: stun.AttrEvenPort, Value: []byte{0}},
			stun.RawAttribute{Type: 0xC123, Value: []byte("optional")},
			encodeFamily(turnwire.AttrAdditionalAddressFamily, turnwire.FamilyIPv6))
		relayed, err := turnwire.GetAddress(response, stun.AttrXORRelayedAddress)
		require.NoError(t, err)
		require.Zero(t, relayed.Port()%2)
		addressError, err := response.Get(turnwire.AttrAddressErrorCode)
		require.NoError(t, err)
		require.Equal(t, []byte{2, 0, 5, 8}, addressError)
	}
}

func TestAuthenticationErrors(t *testing.T) {
	t.Parallel()
	var clock manualClock
	r := relaytest.Start(t, clock.install)
	path, otherPath := r.Reserve(), r.Reserve()
	waitForStats(t, r, "both paths are reserved", func(s relay.Stats) bool { return s.PathCount == 2 })
	c := newClient(t, r, path)
	c.requireResponse(400, stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodAllocate, stun.ClassRequest), c.GetKey()))

	c.Password = "incorrect"
	require.False(t, c.requireCode(401, stun.MethodAllocate, relaytest.UDPTransport).Contains(stun.AttrMessageIntegrity))

	c.Password, c.Nonce = path.Password, newClient(t, r, path).Nonce
	c.requireCode(438, stun.MethodAllocate, relaytest.UDPTransport)
	c.requireCode(codeSuccess, stun.MethodAllocate, relaytest.UDPTransport)

	c.Username, c.Password = otherPath.Username, otherPath.Password
	c.requireCode(441, stun.MethodRefresh, relaytest.EncodeLifetime(0))

	clock.advance(time.Hour + time.Second)
	c.requireCode(438, stun.MethodRefresh)
}

func TestRequestsWithoutAllocationGet437(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	waitForStats(t, r, "the path is reserved", func(s relay.Stats) bool { return s.PathCount == 1 })
	for _, method := range []stun.Method{stun.MethodRefresh, stun.MethodCreatePermission, stun.MethodChannelBind} {
		c.requireCode(437, method)
	}
}

func TestUnsupportedMethodsGetNoResponse(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	c.write(c.BuildRequest(stun.MethodConnect).Raw)
	c.write(c.BuildRequest(stun.MethodSend).Raw)
	c.requireCode(codeSuccess, stun.MethodBinding)
}

func TestUnexpectedAndUnauthenticatedAttributesAreIgnored(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	unexpected := turnwire.Address{Type: stun.AttrXORRelayedAddress, Value: c.allocate()}
	c.requireResponse(codeSuccess, stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodRefresh, stun.ClassRequest),
		stun.NewUsername(c.Username), c.Realm, c.Nonce, c.GetKey(), relaytest.EncodeLifetime(0)))
	c.requireCode(codeSuccess, stun.MethodRefresh, unexpected)
}

func TestEmptyAndPaddedPayloadsAreForwarded(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	peer, relayed := c.connectPeer()
	c.sendChannelData("")
	requirePacket(t, peer, "")
	c.sendIndication(getAddress(peer), "")
	requirePacket(t, peer, "")
	c.write(turnwire.AppendFrame(nil, turnwire.AppendChannelData(nil, testChannel, []byte("frame"))))
	requirePacket(t, peer, "frame")
	sendPacket(t, peer, relayed, "")
	c.requireChannelData("")
}

func TestPermissionAndChannelErrors(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	peer, _ := c.connectPeer()
	bound, other := relaytest.EncodePeer(getAddress(peer)), relaytest.EncodePeer(getAddress(listenUDP(t, "127.0.0.1")))
	c.requireCode(400, stun.MethodCreatePermission)
	c.requireCode(400, stun.MethodCreatePermission, stun.RawAttribute{Type: stun.AttrXORPeerAddress, Value: []byte{0, 1}})
	c.requireCode(443, stun.MethodCreatePermission, relaytest.EncodePeer(netip.MustParseAddrPort("[::ffff:127.0.0.1]:1")))
	c.requireCode(400, stun.MethodChannelBind, other)
	c.requireCode(400, stun.MethodChannelBind, relaytest.EncodeChannel(testChannel+1))
	c.requireCode(400, stun.MethodChannelBind, relaytest.EncodeChannel(turnwire.MinChannel-1), other)
	c.requireCode(400, stun.MethodChannelBind, relaytest.EncodeChannel(testChannel), other)
	c.requireCode(400, stun.MethodChannelBind, relaytest.EncodeChannel(testChannel+1), bound)
	c.requireCode(codeSuccess, stun.MethodChannelBind, relaytest.EncodeChannel(testChannel), bound)

	unknown, err := c.requireCode(420, stun.MethodRefresh, stun.RawAttribute{Type: 0x7001}, stun.RawAttribute{Type: 0x7002}).Get(stun.AttrUnknownAttributes)
	require.NoError(t, err)
	require.Equal(t, []byte{0x70, 1, 0x70, 2}, unknown)
}

func TestLifetimesExpire(t *testing.T) {
	t.Parallel()
	var clock manualClock
	r := relaytest.Start(t, clock.install)
	path := r.Reserve()
	c := newClient(t, r, path)
	peer, relayed := c.connectPeer()
	for _, test := range [][2]uint32{{1, 600}, {9999, 3600}, {900, 900}} {
		granted, err := turnwire.GetUint32(c.requireCode(codeSuccess, stun.MethodRefresh, relaytest.EncodeLifetime(test[0])), stun.AttrLifetime, 0)
		require.NoError(t, err)
		require.Equal(t, test[1], granted)
	}
	// Each step is shorter than a lease, and the reservation after it renews the lease.
	advanceFiveMinutes := func() {
		for range 12 {
			clock.advance(25 * time.Second)
			newClient(t, r, r.Reserve()).allocate()
		}
	}

	advanceFiveMinutes()
	sendPacket(t, peer, relayed, "permission expired")
	waitForStats(t, r, "the packet is dropped", func(s relay.Stats) bool { return s.DroppedNotPermitted == 1 })
	c.sendChannelData("channel is still bound")
	requirePacket(t, peer, "channel is still bound")

	advanceFiveMinutes()
	c.requireCode(codeSuccess, stun.MethodCreatePermission, relaytest.EncodePeer(getAddress(peer)))
	sendPacket(t, peer, relayed, "channel expired")
	c.requireIndication(getAddress(peer), "channel expired")

	advanceFiveMinutes()
	testsupport.WaitUntil(t, "the allocation expires", func() bool {
		response, _ := c.Call(stun.MethodCreatePermission, relaytest.EncodePeer(getAddress(peer)))
		return relaytest.GetErrorCode(response) == 437
	})
}

func TestMalformedPacketsAreDroppedSilently(t *testing.T) {
	t.Parallel()
	r := relaytest.Start(t)
	c := newClient(t, r, r.Reserve())
	badFingerprint := c.BuildRequest(stun.MethodBinding).Raw
	badFingerprint[len(badFingerprint)-1]++
	packets := [][]byte{{}, {0x40, 0, 0, 9, 1}, badFingerprint, append(c.BuildRequest(stun.MethodBinding).Raw, 0, 0, 0, 0)}
	for _, packet := range packets {
		c.write(packet)
	}
	c.synchronize()
	require.EqualValues(t, len(packets), r.Server.GetStats().DroppedMalformed)
}

func TestBothPeersOnOneRelayBehindNAT(t *testing.T) {
	t.Parallel()
	// Nothing is bound on the advertised address, so only in-memory delivery can work.
	advertised := netip.MustParseAddr("127.77.0.1")
	r := relaytest.Start(t, func(config *relay.Config) {
		config.Addresses[0].Advertised, config.TrustedNetworks = advertised, nil
	})
	path := r.Reserve()
	field, expert := newClient(t, r, path), newClient(t, r, path)
	fieldAddress, expertAddress := field.allocate(), expert.allocate()
	require.Equal(t, advertised, fieldAddress.Addr())
	for _, url := range r.Server.ListTURNURLs() {
		require.Contains(t, url, advertised.String())
	}
	require.NoError(t, field.BindChannel(testChannel, expertAddress))
	field.sendChannelData("not permitted yet")
	field.synchronize()
	require.NoError(t, expert.BindChannel(testChannel, fieldAddress))
	field.sendChannelData("frame")
	expert.requireChannelData("frame")
	expert.sendIndication(fieldAddress, "acknowledgement")
	field.requireChannelData("acknowledgement")
}

// FuzzAuthenticatedRequest checks that any attribute in any request gets a response.
// Requests make the relay send to the client only.
func FuzzAuthenticatedRequest(f *testing.F) {
	r := relaytest.Start(f)
	c := newClient(f, r, r.Reserve())
	methods := []stun.Method{stun.MethodBinding, stun.MethodAllocate, stun.MethodRefresh, stun.MethodCreatePermission, stun.MethodChannelBind}
	for methodIndex := range methods {
		f.Add(uint8(methodIndex), uint16(stun.AttrXORPeerAddress), []byte{0, 1, 2, 3, 4, 5, 6, 7})
		f.Add(uint8(methodIndex), uint16(stun.AttrLifetime), []byte{0, 0, 0, 1})
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, attributeType uint16, value []byte) {
		if len(value) > 1000 || stun.AttrType(attributeType) == stun.AttrFingerprint {
			t.Skip()
		}
		request := c.BuildRequest(methods[int(methodIndex)%len(methods)], stun.RawAttribute{Type: stun.AttrType(attributeType), Value: value},
			relaytest.UDPTransport, relaytest.EncodeChannel(testChannel))
		response, err := c.Exchange(request)
		require.NoError(t, err)
		require.Equal(t, request.TransactionID, response.TransactionID)
	})
}
