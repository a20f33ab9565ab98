package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func TestUnknownStoreReachesNoLeaderOfAnEarlierRelease(t *testing.T) {
	format := registry.UnknownStoreFormat - 1
	f := newFixture(t, Config{GetFormat: func() uint32 { return format }})
	hello := f.newHello("session", token.RoleField)
	hello.Instance.StoreId, hello.Instance.IsStoreUnknown = "", true
	p := f.openSocket()
	p.socket.HandleEarlyHello(hello)
	require.Equal(t, wire.ErrorCode_NODE_OVERLOADED, p.received[len(p.received)-1].Error.GetCode())
	require.Empty(t, f.forwards[firstLeader])

	format++
	p = f.openSocket()
	p.socket.HandleEarlyHello(hello)
	p.sendMessage(&wire.ClientMessage{Hello: hello})
	require.False(t, p.isClosed)
	require.NotEmpty(t, f.forwards[firstLeader][0].Socket.Instance.StoreId)
}
