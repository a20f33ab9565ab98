package network

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/godbus/dbus/v5"
)

const (
	networkManagerName = "org.freedesktop.NetworkManager"
	// networkManagerTimeout bounds the delay that a stuck bus adds to a reading.
	networkManagerTimeout = 250 * time.Millisecond
	// meteredFlagLifetime is how long an answer serves for a device that keeps its addresses.
	meteredFlagLifetime = 10 * time.Second
)

// phoneVendorIDs are the USB vendors of Android phones and modem chipsets. Their tethering uses the drivers of Ethernet adapters.
var phoneVendorIDs = []string{
	"18d1", // Google
	"4e8",  // Samsung
	"2717", // Xiaomi
	"12d1", // Huawei
	"339b", // Honor
	"2a70", // OnePlus
	"22d9", // Oppo
	"2d95", // vivo
	"22b8", // Motorola
	"19d2", // ZTE
	"2e04", // HMD
	"fce",  // Sony
	"5c6",  // Qualcomm
	"2c7c", // Quectel
}

var meteredFlags meteredFlagCache

func isWWANDevice(d device) bool {
	return hasWWANProperties(os.DirFS("/sys/class/net/"+d.Name)) || d.hasDefaultRoute() && meteredFlags.isMetered(d)
}

// hasWWANProperties reads the sysfs directory of an interface.
func hasWWANProperties(directory fs.FS) bool {
	// A missing file has no properties.
	ofInterface, _ := fs.ReadFile(directory, "uevent")
	ofDevice, _ := fs.ReadFile(directory, "device/uevent")
	return slices.ContainsFunc(strings.Fields(string(ofInterface)+string(ofDevice)), func(property string) bool {
		if product, isUSB := strings.CutPrefix(property, "PRODUCT="); isUSB {
			vendorID, _, _ := strings.Cut(product, "/")
			return slices.Contains(phoneVendorIDs, vendorID)
		}
		return property == "DEVTYPE=wwan" || property == "DEVTYPE=bluetooth" || property == "DRIVER=rndis_host" || property == "DRIVER=ipheth"
	})
}

// meteredFlagCache holds the answers of NetworkManager, by the name and the addresses of a device.
type meteredFlagCache struct {
	mutex     sync.Mutex // protects the fields below
	flags     map[string]bool
	expiresAt time.Time
}

func (c *meteredFlagCache) isMetered(d device) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Now(); !now.Before(c.expiresAt) {
		c.flags, c.expiresAt = map[string]bool{}, now.Add(meteredFlagLifetime)
	}
	key := fmt.Sprint(d.Name, d.addresses)
	if _, isCached := c.flags[key]; !isCached {
		c.flags[key] = readMeteredFlag(d.Name)
	}
	return c.flags[key]
}

// readMeteredFlag reports whether NetworkManager marks the connection of the device called name as metered. It does so
// at its user's request, and if the DHCP server or the access point says so, as those of an Android phone do.
func readMeteredFlag(name string) bool {
	// The values NM_METERED_YES and NM_METERED_GUESS_YES.
	const meteredYes, meteredGuessYes = 1, 3
	ctx, cancel := context.WithTimeout(context.Background(), networkManagerTimeout)
	defer cancel()
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return false
	}
	defer bus.Close()
	var devicePath dbus.ObjectPath
	var metered uint32
	manager := bus.Object(networkManagerName, "/org/freedesktop/NetworkManager")
	err = manager.CallWithContext(ctx, networkManagerName+".GetDeviceByIpIface", dbus.FlagNoAutoStart, name).Store(&devicePath)
	if err == nil {
		err = bus.Object(networkManagerName, devicePath).CallWithContext(
			ctx, "org.freedesktop.DBus.Properties.Get", dbus.FlagNoAutoStart, networkManagerName+".Device", "Metered").Store(&metered)
	}
	return err == nil && (metered == meteredYes || metered == meteredGuessYes)
}
