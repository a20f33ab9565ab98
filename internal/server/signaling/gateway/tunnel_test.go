package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
	"github.com/galewright/galewright/internal/wire/tunnel"
)

func newBrowserInstance(id uint64) *wire.Instance {
	return &wire.Instance{Id: id, StoreId: "store", IsBrowser: true}
}

func (f *fixture) newHello(sessionID string, role token.Role) *wire.Hello {
	issued, err := f.config.Keys.Issue(sessionID, role, f.now, time.Second)
	require.NoError(f.t, err)
	return &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Token: issued, Instance: newBrowserInstance(1),
	}
}

func (f *fixture) connectWithKey(sessionID string, role token.Role) (*fakePeer, *wire.TunnelKey) {
	p := f.openSocket()
	p.sendMessage(&wire.ClientMessage{Hello: f.newHello(sessionID, role)})
	clear(f.forwards)
	return p, p.received[0].TunnelKey
}

// exchangeFrame returns the newest frame that the forwarder p has received after sending frame.
func (p *fakePeer) exchangeFrame(frame *wire.TunnelFrame) *wire.TunnelFrame {
	p.sendMessage(&wire.ClientMessage{Tunnel: frame})
	return p.received[len(p.received)-1].Tunnel
}

func (p *fakePeer) openTunnel(key *wire.TunnelKey) *tunnel.Authenticator {
	open := &wire.TunnelFrame_Open{Open: &wire.TunnelOpen{InstanceId: 1, TokenKeyId: key.TokenKeyId}}
	nonce := p.exchangeFrame(&wire.TunnelFrame{Sequence: 2, Content: open}).GetNonce()
	return &tunnel.Authenticator{Secret: key.Secret, Sequence: 2, Nonce: nonce}
}

func signHello(authenticator *tunnel.Authenticator, instanceID, knownVersion uint64) *wire.TunnelFrame {
	encoded, _ := (&wire.ClientMessage{KnownVersion: knownVersion, Ping: 7, Hello: &wire.Hello{
		ProtocolVersion: wire.ProtocolVersion, Instance: newBrowserInstance(instanceID),
	}}).MarshalVT()
	return authenticator.SignMessage(encoded)
}

func TestTunnelResumesInstanceAfterItsTokenHasExpired(t *testing.T) {
	f := newFixture(t, Config{})
	_, key := f.connectWithKey("session", token.RoleField)
	forwarder, _ := f.connectWithKey("session", token.RoleExpert)
	f.now = f.now.Add(time.Minute)
	authenticator := forwarder.openTunnel(key)
	hello := signHello(authenticator, 1, 1)
	encoded, isValid := authenticator.VerifyMessage(forwarder.exchangeFrame(hello).GetSignedMessage())
	require.True(t, isValid)
	var answer wire.ServerMessage
	require.NoError(t, answer.UnmarshalVT(encoded))
	require.EqualValues(t, 7, answer.Pong)
	require.Nil(t, answer.TunnelKey, "the forwarder must not see the key")
	require.Equal(t, wire.Role_FIELD, f.forwards[firstLeader][0].Socket.Role)

	forwarder.openTunnel(key)
	require.True(t, forwarder.exchangeFrame(hello).GetClosed(), "the hello of an earlier tunnel")
	forwarder.openTunnel(key)
	f.Shutdown()
	require.Zero(t, f.GetStats().OpenSockets)
}

func TestTunnelRefusesOtherIdentities(t *testing.T) {
	f := newFixture(t, Config{})
	_, key := f.connectWithKey("session", token.RoleField)
	_, otherSessionKey := f.connectWithKey("other", token.RoleField)
	forwarder, forwarderKey := f.connectWithKey("session", token.RoleExpert)
	for name, test := range map[string]struct {
		key                      *wire.TunnelKey
		instanceID, knownVersion uint64
	}{
		"the forwarder's key":   {forwarderKey, 1, 1},
		"another session's key": {otherSessionKey, 1, 1},
		"an unknown token key":  {&wire.TunnelKey{TokenKeyId: "unknown"}, 1, 1},
		"another instance":      {key, 2, 1},
		"a registration":        {key, 1, 0},
	} {
		hello := signHello(forwarder.openTunnel(test.key), test.instanceID, test.knownVersion)
		require.True(t, forwarder.exchangeFrame(hello).GetClosed(), name)
		require.Empty(t, f.forwards, name)
		require.False(t, forwarder.isClosed, name)
	}
}

func TestBridgeAcceptsExpiredTokenOnlyWithTheInstancesKey(t *testing.T) {
	f := newFixture(t, Config{})
	_, key := f.connectWithKey("session", token.RoleField)
	_, otherRoleKey := f.connectWithKey("session", token.RoleExpert)
	_, otherSessionKey := f.connectWithKey("other", token.RoleField)
	hello := f.newHello("session", token.RoleField)
	hello.SessionKnown, hello.TunnelKey = true, key
	f.now = f.now.Add(time.Minute)
	sendHello := func(openSocket func(Conn) *Socket, modify func(*wire.ClientMessage)) *fakePeer {
		p, message := &fakePeer{fixture: f}, &wire.ClientMessage{KnownVersion: 1, Hello: hello.CloneVT()}
		p.socket = openSocket(p)
		modify(message)
		p.sendMessage(message)
		return p
	}
	for name, modify := range map[string]func(*wire.ClientMessage){
		"no key":                func(m *wire.ClientMessage) { m.Hello.TunnelKey = nil },
		"the other role's key":  func(m *wire.ClientMessage) { m.Hello.TunnelKey = otherRoleKey },
		"another session's key": func(m *wire.ClientMessage) { m.Hello.TunnelKey = otherSessionKey },
		"an unknown token key":  func(m *wire.ClientMessage) { m.Hello.TunnelKey = &wire.TunnelKey{TokenKeyId: "x"} },
		"another instance":      func(m *wire.ClientMessage) { m.Hello.Instance.Id++ },
		"a registration":        func(m *wire.ClientMessage) { m.KnownVersion = 0 },
		"a new session":         func(m *wire.ClientMessage) { m.Hello.SessionKnown = false },
		"a wrong signature":     func(m *wire.ClientMessage) { m.Hello.Token += "A" },
	} {
		require.True(t, sendHello(f.OpenBridgedSocket, modify).isClosed, name)
		require.Empty(t, f.forwards, name)
	}
	require.True(t, sendHello(f.OpenSocket, func(*wire.ClientMessage) {}).isClosed, "a WebSocket")

	require.False(t, sendHello(f.OpenBridgedSocket, func(*wire.ClientMessage) {}).isClosed)
	require.Equal(t, wire.Role_FIELD, f.forwards[firstLeader][0].Socket.Role)
}
