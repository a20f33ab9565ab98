package client

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBindSocketDecidesBeforeSocketIsBound(t *testing.T) {
	local := netip.MustParseAddr("192.0.2.1")
	config := Config{BindSocket: func(_ uintptr, address netip.Addr) error {
		require.Equal(t, local, address)
		return syscall.ENETDOWN
	}}
	_, err := config.selectNetwork().ListenUDP(local, nil)
	require.ErrorIs(t, err, syscall.ENETDOWN)
}
