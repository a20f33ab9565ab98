package network

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/godbus/dbus/v5"
	"github.com/stretchr/testify/require"
)

// startBus makes a private message bus the system bus of this process.
func startBus(t *testing.T) {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		t.Skip("dbus-daemon is not installed")
	}
	configPath := filepath.Join(t.TempDir(), "bus.conf")
	require.NoError(t, os.WriteFile(configPath, []byte(`<busconfig><listen>unix:tmpdir=/tmp</listen><policy context="default">
		<allow own="*"/><allow send_destination="*"/><allow receive_sender="*"/></policy></busconfig>`), 0o600))
	daemon := exec.Command("dbus-daemon", "--config-file", configPath, "--nofork", "--print-address")
	output, err := daemon.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, daemon.Start())
	t.Cleanup(func() { _, _ = daemon.Process.Signal(os.Interrupt), daemon.Wait() })
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	t.Setenv("DBUS_SYSTEM_BUS_ADDRESS", strings.TrimSpace(address))
}

func TestHotspotThatNetworkManagerMarksAsMeteredIsAModem(t *testing.T) {
	startBus(t)
	require.False(t, readMeteredFlag("hotspot"), "NetworkManager does not run")

	bus, err := dbus.ConnectSystemBus()
	require.NoError(t, err)
	defer bus.Close()
	_, err = bus.RequestName(networkManagerName, 0)
	require.NoError(t, err)
	findDevice := func(name string) (dbus.ObjectPath, *dbus.Error) { return dbus.ObjectPath("/" + name), nil }
	require.NoError(t, bus.ExportMethodTable(map[string]any{"GetDeviceByIpIface": findDevice}, "/org/freedesktop/NetworkManager", networkManagerName))
	// The values of NMMetered, in order.
	for value, name := range []string{"unknown", "marked", "unmarked", "hotspot", "router"} {
		getProperty := func(owner, property string) (dbus.Variant, *dbus.Error) {
			if owner != "org.freedesktop.NetworkManager.Device" || property != "Metered" {
				return dbus.Variant{}, &dbus.ErrMsgInvalidArg
			}
			return dbus.MakeVariant(uint32(value)), nil
		}
		require.NoError(t, bus.ExportMethodTable(map[string]any{"Get": getProperty}, dbus.ObjectPath("/"+name), "org.freedesktop.DBus.Properties"))
		require.Equal(t, name == "marked" || name == "hotspot", isWWANDevice(buildDevice(name, "192.168.117.23/24", "0.0.0.0/0", 600)), name)
	}
}
