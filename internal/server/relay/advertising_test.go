package relay

import (
	"cmp"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersGetAReachableHostOrTheRelayNamesTheCause(t *testing.T) {
	for name, test := range map[string]struct {
		listen, advertised, hostname, trusted, signaling string
		// expectedRelayed defaults to advertised.
		expectedHosts, expectedRelayed, expectedCause string
	}{
		"public name":        {"10.9.0.4", "203.0.113.4", "relay.test", "", "", "203.0.113.4", "", ""},
		"internal answer":    {"10.9.0.4", "10.9.0.4", "relay.test", "", "", "relay.test", "", ""},
		"hosts file":         {"10.9.0.4", "127.0.1.1", "relay.test", "", "", "relay.test", "10.9.0.4", ""},
		"private name":       {"10.9.0.4", "10.9.0.4", "relay.test", "192.168.0.0/16", "", "relay.test 10.9.0.4", "", ""},
		"private address":    {"10.9.0.4", "10.9.0.4", "", "192.168.0.0/16", "", "10.9.0.4", "", ""},
		"one machine":        {"127.0.0.1", "127.0.0.1", "relay.test", "", "", "127.0.0.1", "", ""},
		"mapped ports":       {"0.0.0.0", "127.0.0.1", "localhost", "", "", "127.0.0.1", "", ""},
		"only public peers":  {"10.9.0.4", "10.9.0.4", "", "198.18.0.0/15", "", "10.9.0.4", "", "is private"},
		"unique local":       {"fd00::4", "fd00::4", "", "", "", "fd00::4", "", "is private"},
		"loopback address":   {"10.9.0.4", "127.0.0.1", "", "10.0.0.0/8", "", "127.0.0.1", "", "is local"},
		"remote signaling":   {"0.0.0.0", "127.0.0.1", "", "", "203.0.113.1:7402", "127.0.0.1", "", "is local"},
		"link-local address": {"10.9.0.4", "169.254.0.4", "", "", "", "169.254.0.4", "", "is local"},
	} {
		config := Config{SignalingAddresses: []string{cmp.Or(test.signaling, "signaling:7402")}, Addresses: []Address{{
			Listen:     netip.AddrPortFrom(netip.MustParseAddr(test.listen), 3478),
			Advertised: netip.MustParseAddr(test.advertised), Hostname: test.hostname,
		}}}
		if test.trusted != "" {
			config.TrustedNetworks = []netip.Prefix{netip.MustParsePrefix(test.trusted)}
		}
		config.applyDefaults()
		require.Equal(t, strings.Fields(test.expectedHosts), config.listHosts(config.Addresses[0]), name)
		require.Equal(t, cmp.Or(test.expectedRelayed, test.advertised), config.Addresses[0].Advertised.String(), name)
		if err := (&Server{config: config}).CheckReachability(); test.expectedCause == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedCause, name)
		}
	}
}
