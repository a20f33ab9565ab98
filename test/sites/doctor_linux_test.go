package sites

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/doctor"
)

// runDoctor returns the report as text with single spaces.
func (m *machine) runDoctor(expectedExitCode int) string {
	m.t.Helper()
	command, startedAt := m.buildProgram(binaryPath, "doctor"), time.Now()
	output, _ := command.CombinedOutput()
	m.t.Logf("after %v:\n%s", time.Since(startedAt).Round(100*time.Millisecond), output)
	require.Equal(m.t, expectedExitCode, command.ProcessState.ExitCode())
	return strings.Join(strings.Fields(string(output)), " ")
}

func TestDoctorDescribesTheNetwork(t *testing.T) {
	runInParallel(t)
	for name, test := range map[string]struct {
		uplink           uplinkOptions
		environment      string
		expectedExitCode int
		expected         []string
	}{
		"open": {expected: []string{
			"lookup s1.c1.example.test ok", "signaling wss://s3.c1.example.test ok", "relay udp 11.0.1.12:3478 ok",
			"relay tcp 11.0.1.11:3478 ok", "relay tls r1.c1.example.test:443 ok",
			"1500 bytes pass", "endpoint-independent",
		}},
		"symmetric NAT and small MTU": {
			uplink:   uplinkOptions{hasSymmetricNAT: true, mtu: 1100},
			expected: []string{"endpoint-dependent", "1100 bytes pass, 1280 do not"},
		},
		"only TCP 443": {uplink: uplinkOptions{firewall: onlyHTTPS}, expected: []string{
			"relay tcp 11.0.1.11:3478 FAILED", "relay tls r1.c1.example.test:443 ok",
			"allow outbound UDP to 11.0.1.11:3478, 11.0.1.12:3478",
		}},
		"only signaling": {
			uplink: uplinkOptions{firewall: allowSignaling + "drop;"}, expectedExitCode: 1,
			expected: []string{"allow outbound TCP to r1.c1.example.test:443"},
		},
		"only TURN's UDP port": {
			uplink:   uplinkOptions{firewall: allowSignaling + "udp dport 3478 accept; drop;"},
			expected: []string{"relay udp 11.0.1.11:3478 ok", "relay tls r1.c1.example.test:443 FAILED"},
		},
		"only STUN": {
			uplink: uplinkOptions{firewall: allowSignaling + "udp dport 3478 @th,96,32 0x2112a442 accept; drop;"}, expectedExitCode: 1,
			expected: []string{"a call's packets do not pass", "allow outbound UDP to 11.0.1.11:3478"},
		},
		"only small UDP packets": {
			uplink: uplinkOptions{firewall: allowSignaling + "udp dport 3478 meta length < 400 accept; drop;"}, expectedExitCode: 1,
			expected: []string{"a call's packets do not pass"},
		},
		"proxy": {
			uplink: uplinkOptions{firewall: onlyProxy}, environment: "HTTPS_PROXY=" + proxyURL,
			expected: []string{"relay tls r1.c1.example.test:443 ok", "through proxy", "status 403"},
		},
		"no DNS": {
			uplink: uplinkOptions{firewall: "drop;"}, expectedExitCode: 1, expected: []string{"allow DNS lookups"},
		},
		"NAT64": {
			uplink: uplinkOptions{usesNAT64: true}, expected: []string{"relay udp [2a00:aaaa:64::b00:10b]:3478 ok"},
		},
		"untrusted certificate": {
			environment: "GALEWRIGHT_CA_FILE=", expectedExitCode: 1,
			expected: []string{"unknown authority", "captive portal"},
		},
		"slow satellite": {
			uplink:   uplinkOptions{roundTrip: 3 * time.Second, rate: 64_000, queueDelay: 2 * time.Second},
			expected: []string{"relay udp 11.0.1.11:3478 ok", "relay tls r2.c1.example.test:443 ok", "1500 bytes pass"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			field := newUnlinkedCall(t, ipv4Cluster).field
			field.addUplink(test.uplink)
			field.environment = append(field.environment, strings.Fields(test.environment)...)
			report := field.runDoctor(test.expectedExitCode)
			require.NotContains(t, report, "offers no test")
			for _, expected := range test.expected {
				require.Contains(t, report, expected)
			}
		})
	}
}

func TestDoctorNamesTheReversePathFilter(t *testing.T) {
	c := newLaptopCall(t)
	c.field.runScript("echo 1 > /proc/sys/net/ipv4/conf/wwan0/rp_filter")
	require.Contains(t, c.field.runDoctor(0), "wwan0: Strict reverse-path filtering")
}

func TestDoctorChecksEachUplinkBesideARunningCall(t *testing.T) {
	c := newCall(t, ipv4Cluster)
	c.field.addUplink(uplinkOptions{rate: 400_000, queueDelay: 300 * time.Millisecond})
	c.field.addUplink(uplinkOptions{name: "wwan0", metric: 700}).setDown(true)
	c.connectPeers(recoveryTimeout)
	c.waitForMedia(3 * time.Second)
	output, err := c.field.buildProgram(binaryPath, "doctor", "--json").Output()
	require.NoError(t, err)
	var report doctor.Report
	require.NoError(t, json.Unmarshal(output, &report))
	var results []string
	for _, check := range report.Checks {
		if check.Kind == doctor.KindUplink {
			results = append(results, fmt.Sprint(check.Uplink, " ", check.Detail, " ", check.OK))
		}
	}
	require.Equal(t, []string{"eth0 unmetered true", "wwan0 backup false"}, results)
	c.waitForMedia(time.Second)
	checkGoal(t, "longest frame gap", c.expert.getState().LongestFrameGap, time.Second)
}
