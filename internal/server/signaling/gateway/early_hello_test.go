package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestEarlyHelloJoinsOnce(t *testing.T) {
	f := newFixture(t, Config{})
	p, hello := f.openSocket(), f.newHello("session", token.RoleField)
	p.socket.HandleEarlyHello(hello)
	require.Equal(t, wire.Step_REJOIN, f.forwards[firstLeader][0].Requests[0].Request.GetBeginAttempt().Step)

	p.sendMessage(&wire.ClientMessage{Hello: hello, Requests: []*wire.Request{wire.NewJoinRequest()}, Ping: 7})
	require.Len(t, f.forwards[firstLeader], 1)
	require.EqualValues(t, 7, p.received[len(p.received)-1].Pong)
	p.sendMessage(&wire.ClientMessage{Hello: hello})
	require.True(t, p.isClosed, "a third hello")
}

func TestEarlyHelloIsAuthenticatedAndBindsItsInstance(t *testing.T) {
	f := newFixture(t, Config{})
	p, hello := f.openSocket(), f.newHello("session", token.RoleField)
	p.socket.HandleEarlyHello(hello)
	hello.Instance.Id++
	p.sendMessage(&wire.ClientMessage{Hello: hello})
	require.Equal(t, wire.ErrorCode_MESSAGE_MALFORMED, p.received[len(p.received)-1].Error.GetCode())

	p, hello.Token = f.openSocket(), "invalid"
	p.socket.HandleEarlyHello(hello)
	require.Equal(t, wire.ErrorCode_TOKEN_INVALID, p.received[0].Error.GetCode())
}
