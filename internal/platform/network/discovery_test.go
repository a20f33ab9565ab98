package network

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildDevice(name, addresses, destinations string, metric uint32) device {
	built := device{Interface: net.Interface{Name: name}}
	for address := range strings.FieldsSeq(addresses) {
		built.addresses = append(built.addresses, netip.MustParsePrefix(address))
	}
	for destination := range strings.FieldsSeq(destinations) {
		route := systemRoute{destination: netip.MustParsePrefix(destination), metric: metric}
		built.routes = append(built.routes, route)
	}
	return built
}

func parseAddresses(text string) []netip.Addr {
	var addresses []netip.Addr
	for address := range strings.FieldsSeq(text) {
		addresses = append(addresses, netip.MustParseAddr(address))
	}
	return addresses
}

func TestUplinksAreRankedByRoutes(t *testing.T) {
	bridge := buildDevice("docker0", "172.17.0.1/16", "172.17.0.0/16", 0)
	modem := buildDevice("wwan0", "10.1.0.2/24", "0.0.0.0/0", 700)
	tunnel := buildDevice("tun0", "10.8.0.2/32", "0.0.0.0/1 128.0.0.0/1", 900)
	wifi := buildDevice("wlan0", "fe80::1/64 10.5.0.2/24 10.5.0.3/24 2001:db8::1/64 2001:db8::2/64", "0.0.0.0/0", 100)
	for name, test := range map[string]struct {
		devices        []device
		defaultSources string
		expected       []string
	}{
		"metric": {[]device{bridge, modem, wifi}, "10.5.0.2 2001:db8::2", []string{
			"wlan0 [10.5.0.2 2001:db8::2] unmetered []",
			"wwan0 [10.1.0.2] backup []",
			"docker0 [172.17.0.1] unmetered [172.17.0.0/16]",
		}},
		"policy rule": {[]device{wifi, modem}, "10.1.0.2", []string{
			"wwan0 [10.1.0.2] backup []", "wlan0 [10.5.0.2 2001:db8::1] unmetered []",
		}},
		"full VPN": {[]device{modem, tunnel}, "10.8.0.2", []string{
			"tun0 [10.8.0.2] backup []", "wwan0 [10.1.0.2] backup [10.1.0.0/24]",
		}},
		"split VPN": {[]device{buildDevice("tun0", "10.8.0.2/32", "10.9.0.0/16", 0)}, "", []string{
			"tun0 [10.8.0.2] unmetered [10.8.0.2/32 10.9.0.0/16]",
		}},
		"listing forbidden": {nil, "10.1.0.2", []string{"default [10.1.0.2] unmetered []"}},
	} {
		var ranked []string
		for _, uplink := range rankUplinks(test.devices, parseAddresses(test.defaultSources)) {
			ranked = append(ranked, fmt.Sprint(uplink.Name, " ", uplink.Addresses, uplink.Cost, uplink.Prefixes))
		}
		require.Equal(t, append(test.expected, "loopback [127.0.0.1] unmetered [127.0.0.1/8]"), ranked, name)
	}
}

func TestBridgeReachesOnlyItsPrefixes(t *testing.T) {
	bridge := rankUplinks([]device{buildDevice("docker0", "172.17.0.1/16", "172.17.0.0/16", 0)}, nil)[0]
	for remote, expected := range map[string]bool{"172.17.0.9": true, "203.0.113.1": false, "2001:db8::1": false} {
		_, isReachable := bridge.SelectAddress(netip.MustParseAddr(remote))
		require.Equal(t, expected, isReachable, remote)
	}
}

func BenchmarkListUplinks(b *testing.B) {
	b.Run("cached", func(b *testing.B) {
		for b.Loop() {
			_, _ = Host{}.ListUplinks()
		}
	})
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			rankUplinks(listDevices(), ListDefaultSources())
		}
	})
}
