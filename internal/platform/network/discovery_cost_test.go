package network

import (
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
