package relay

import (
	"crypto/tls"
	"net"
	"net/netip"
	"testing"

	"github.com/pion/stun/v4"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire/turnwire"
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

func TestOnlyPublicPeersAreAllowedByDefault(t *testing.T) {
	for expected, addresses := range map[bool][]string{
		true: {"192.0.2.1", "2001:db8::1"},
		false: {
			"0.0.0.0", "0.1.2.3", "127.0.0.2", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.1.1", "100.64.0.1",
			"224.0.0.1", "240.0.0.1", "255.255.255.255", "::", "fe80::1", "fc00::1", "fec0::1", "ff02::1",
			"::ffff:10.1.2.3", "::ffff:192.0.2.1", "64:ff9b::a01:203", "2002:a01:203::1", "2001::1",
		},
	} {
		for _, text := range addresses {
			require.Equal(t, expected, new(Server).isAllowedPeer(netip.MustParseAddr(text)), text)
		}
	}
}

func TestFixedNonceIsValidOnlyOverTLS(t *testing.T) {
	server := &Server{nonces: newNonceIssuer()}
	for connection, expected := range map[*stream]bool{
		nil: false, {conn: &net.TCPConn{}}: false, {conn: &tls.Conn{}}: true,
	} {
		_, isValid := server.verifyNonce(&request{client: endpoint{stream: connection}}, []byte(turnwire.TLSNonce))
		require.Equal(t, expected, isValid)
	}
}
