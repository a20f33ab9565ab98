package relay

import (
	"net/netip"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"
)

func TestTunneledClientsCannotAllocate(t *testing.T) {
	message := stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodAllocate, stun.ClassRequest))
	for _, source := range []string{"[2001:0:c000:201::1]:5000", "[2002:c000:201::1]:5000"} {
		r := &request{message: message, client: endpoint{address: netip.MustParseAddrPort(source)}, path: &path{}}
		require.Equal(t, stun.CodeForbidden, new(Server).runMethodLocked(r), source)
	}
}

func TestPortRangeExcludesWellKnownPorts(t *testing.T) {
	config := Config{ID: "relay", Addresses: []Address{{Listen: netip.MustParseAddrPort("127.0.0.1:0")}}, MinPort: 1024, MaxPort: 2000}
	config.applyDefaults()
	require.NoError(t, config.validate())
	config.MinPort = 1023
	require.ErrorIs(t, config.validate(), ErrInvalidConfig)
}
