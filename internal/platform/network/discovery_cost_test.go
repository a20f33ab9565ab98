package network

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestNoUplinkBypassesAFullVPN(t *testing.T) {
	devices := []device{buildDevice("wlan0", "10.5.0.2/24", "0.0.0.0/0", 100), buildDevice("tun0", "10.8.0.2/32", "0.0.0.0/1 128.0.0.0/1", 0)}
	for _, uplink := range rankUplinks(devices, parseAddresses("10.8.0.2")) {
		require.False(t, uplink.Name != "tun0" && uplink.HasDefaultRoute(), "%s reaches the Internet outside the VPN", uplink.Name)
	}
}

func TestModemIsNotUnmeteredWithoutWiFi(t *testing.T) {
	uplinks := rankUplinks([]device{buildDevice("wwan0", "10.1.0.2/24", "0.0.0.0/0", 700)}, parseAddresses("10.1.0.2"))
	require.NotEqual(t, wire.CostUnmetered, uplinks[0].Cost, "the modem counts as unmetered")
}

func TestSoleUplinkIsABackupOnlyIfItIsAModem(t *testing.T) {
	for name, expected := range map[string]wire.UplinkCost{
		"wwp0s20u4": wire.CostBackup, "rmnet_data0": wire.CostBackup, "Mobilfunk": wire.CostBackup,
		"wlan0": wire.CostUnmetered, "eth0": wire.CostUnmetered,
	} {
		sole := buildDevice(name, "10.1.0.2/24", "0.0.0.0/0", 700)
		sole.isWWAN = name == "Mobilfunk"
		bridge := buildDevice("docker0", "172.17.0.1/16", "172.17.0.0/16", 0)
		require.Equal(t, expected, rankUplinks([]device{bridge, sole}, parseAddresses("10.1.0.2"))[0].Cost, name)
	}
}

func TestBackupKeepsItsCostWhenItInheritsTheDefaultRoute(t *testing.T) {
	wifi := buildDevice("wlan0", "10.5.0.2/24", "0.0.0.0/0", 100)
	phone := buildDevice("usb0", "10.1.0.2/24", "0.0.0.0/0", 700)
	otherPhone := buildDevice("usb1", "10.2.0.2/24", "0.0.0.0/0", 800)
	// NetworkManager raises the metric of a connection until it has verified it.
	unverifiedWiFi := buildDevice("wlan0", "10.5.0.2/24", "0.0.0.0/0", 20_100)
	history := backupHistory{}
	for index, step := range []struct {
		devices  []device
		expected string
	}{
		{[]device{wifi, phone, otherPhone}, "wlan0 unmetered false, usb0 backup false, usb1 backup false"},
		{[]device{phone, otherPhone}, "usb0 backup true, usb1 backup false"},
		{[]device{otherPhone}, "usb1 backup true"},
		{nil, ""},
		{[]device{phone}, "usb0 backup true"},
		{[]device{unverifiedWiFi, phone}, "usb0 unmetered false, wlan0 backup false"},
		{[]device{wifi, phone}, "wlan0 unmetered false, usb0 backup false"},
		{[]device{wifi}, "wlan0 unmetered false"},
	} {
		uplinks := rankUplinks(step.devices, nil)
		history.retainCosts(uplinks)
		require.Equal(t, step.expected, formatCosts(uplinks), "step %d", index)
	}
}

func TestPhoneWithTheDefaultRouteAtStartIsNotUnmetered(t *testing.T) {
	for address, expected := range map[string]string{
		"172.20.10.2/28": "backup true", "192.168.42.57/24": "backup true", "192.168.43.201/24": "backup true",
		"172.20.10.2/24": "unmetered false", "172.20.10.18/28": "unmetered false", "192.168.43.201/16": "unmetered false",
	} {
		for _, name := range []string{"wlan0", "usb0"} {
			uplinks := rankUplinks([]device{buildDevice(name, address, "0.0.0.0/0", 600)}, nil)
			backupHistory{}.retainCosts(uplinks)
			require.Equal(t, name+" "+expected, formatCosts(uplinks), address)
		}
	}
}

func TestFirstOfTwoModemsIsAPreferredBackup(t *testing.T) {
	devices := []device{buildDevice("wwan0", "10.1.0.2/24", "0.0.0.0/0", 800), buildDevice("wwan1", "10.2.0.2/24", "0.0.0.0/0", 700)}
	require.Equal(t, "wwan1 backup true, wwan0 backup false", formatCosts(rankUplinks(devices, nil)))
}

func TestModemIsABackupBesideAnyOtherUplink(t *testing.T) {
	modem := buildDevice("wwan0", "10.1.0.2/24 2001:db8:1::2/64", "0.0.0.0/0", 700)
	modem.routes = append(modem.routes, systemRoute{destination: netip.MustParsePrefix("::/0"), metric: 100})
	wifi := buildDevice("wlan0", "10.5.0.2/24", "0.0.0.0/0", 600)
	ethernet := buildDevice("eth0", "10.6.0.2/24", "0.0.0.0/0", 100)
	ipv6WiFi := buildDevice("wlan0", "2001:db8:5::2/64", "::/0", 50)
	// macOS keeps such tunnels for its own services.
	linkLocalTunnel, uniqueLocalTunnel := buildDevice("utun0", "fe80::1/64", "::/0", 0), buildDevice("utun1", "fd00::1/64", "::/0", 0)
	for name, test := range map[string]struct {
		devices                  []device
		defaultSources, expected string
	}{
		"lower IPv6 metric": {[]device{modem, wifi}, "10.5.0.2 2001:db8:1::2", "wlan0 unmetered false, wwan0 backup false"},
		"only IPv4 route":   {[]device{modem, ipv6WiFi}, "10.1.0.2 2001:db8:5::2", "wwan0 backup false, wlan0 unmetered false"},
		"two other uplinks": {
			[]device{modem, wifi, ethernet}, "10.6.0.2", "eth0 unmetered false, wlan0 backup true, wwan0 backup false",
		},
		"idle tunnels": {[]device{linkLocalTunnel, uniqueLocalTunnel, modem}, "10.1.0.2", "wwan0 backup true, utun1 backup false"},
	} {
		uplinks := rankUplinks(test.devices, parseAddresses(test.defaultSources))
		preferBackupToModems(uplinks)
		require.Equal(t, test.expected, formatCosts(uplinks), name)
	}
}

func TestMetricsOfDifferentFamiliesAreNotCompared(t *testing.T) {
	phone := buildDevice("usb0", "10.1.0.2/24 2001:db8:1::2/64", "0.0.0.0/0", 700)
	phone.routes = append(phone.routes, systemRoute{destination: netip.MustParsePrefix("::/0"), metric: 100})
	devices := []device{phone, buildDevice("wlan0", "10.5.0.2/24", "0.0.0.0/0", 600)}
	for _, defaultSources := range []string{"10.5.0.2 2001:db8:1::2", ""} {
		require.Equal(t, "wlan0 unmetered false, usb0 backup false", formatCosts(rankUplinks(devices, parseAddresses(defaultSources))))
	}
}

// formatCosts lists the name, Cost and IsPreferredBackup of each uplink that has a default route.
func formatCosts(uplinks []Uplink) string {
	var parts []string
	for _, uplink := range uplinks {
		if uplink.HasDefaultRoute() {
			parts = append(parts, fmt.Sprintf("%s %v %t", uplink.Name, uplink.Cost, uplink.IsPreferredBackup))
		}
	}
	return strings.Join(parts, ", ")
}
