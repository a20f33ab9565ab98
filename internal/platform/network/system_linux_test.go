package network

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/wire"
)

func TestModemsAndTetheredPhonesAreRecognizedInSysfs(t *testing.T) {
	for _, test := range []struct {
		deviceType, driver string
		expected           bool
	}{
		{"DEVTYPE=wwan\n", "qmi_wwan", true},
		{"", "rndis_host", true},
		{"", "ipheth", true},
		{"DEVTYPE=bluetooth\n", "", true},
		{"", "r8152", false},
		{"", "cdc_ncm\nPRODUCT=4e8/6863/c00", true},
		{"", "cdc_ncm\nPRODUCT=b95/1790/200", false},
		{"DEVTYPE=wlan\n", "iwlwifi", false},
	} {
		directory := fstest.MapFS{
			"uevent":        {Data: []byte(test.deviceType + "INTERFACE=enx0\nIFINDEX=4\n")},
			"device/uevent": {Data: []byte("DRIVER=" + test.driver + "\n")},
		}
		require.Equal(t, test.expected, hasWWANProperties(directory), test.driver)
	}
}

// A recent Android phone assigns a random subnet, and tethers with the driver of many Ethernet adapters.
func TestAndroidPhoneWithAGenericDriverIsNotUnmetered(t *testing.T) {
	phone := buildDevice("usb0", "192.168.117.23/24", "0.0.0.0/0", 100)
	phone.isWWAN = hasWWANProperties(fstest.MapFS{
		"uevent":        {Data: []byte("INTERFACE=usb0\nIFINDEX=4\n")},
		"device/uevent": {Data: []byte("DEVTYPE=usb_interface\nDRIVER=cdc_ncm\nPRODUCT=18d1/4eeb/510\n")},
	})
	require.NotEqual(t, wire.CostUnmetered, rankUplinks([]device{phone}, nil)[0].Cost, "the phone counts as unmetered")
}
