package network

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestModemsAndTetheredPhonesAreRecognizedInSysfs(t *testing.T) {
	for _, test := range []struct {
		deviceType, driver string
		expected           bool
	}{
		{"DEVTYPE=wwan\n", "qmi_wwan", true},
		{"", "rndis_host", true},
		{"", "ipheth", true},
		{"", "r8152", false},
		{"DEVTYPE=wlan\n", "iwlwifi", false},
	} {
		directory := fstest.MapFS{
			"uevent":        {Data: []byte(test.deviceType + "INTERFACE=enx0\nIFINDEX=4\n")},
			"device/uevent": {Data: []byte("DRIVER=" + test.driver + "\n")},
		}
		require.Equal(t, test.expected, hasWWANProperties(directory), test.driver)
	}
}
