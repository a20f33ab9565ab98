package sites

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDoctorNamesTheFaultOfTheProxySetting(t *testing.T) {
	field := newUnlinkedCall(t, ipv4Cluster).field
	field.addUplink(uplinkOptions{})
	for setting, expected := range map[string]string{
		proxyHost + ":3128":                      "needs a valid user and password",
		"http://user:a#b@" + proxyHost + ":3128": "Percent-encode",
		"http://retired.example.test:3128":       "unset it if the site has no proxy",
		proxyHost + ":1":                         "unset it if the site has no proxy",
	} {
		field.environment = append(field.environment, "HTTPS_PROXY="+setting)
		require.Contains(t, field.runDoctor(1), expected)
	}
}

func TestDoctorReachesARelayThroughAProxyAndAnMTUBlackHole(t *testing.T) {
	field := newUnlinkedCall(t, ipv4Cluster).field
	field.addUplink(uplinkOptions{firewall: onlyProxy, mtu: 1000})
	field.environment = append(field.environment, "HTTPS_PROXY="+proxyURL)
	require.Contains(t, field.runDoctor(0), "relay tls r1.c1.example.test:443 ok")
}
