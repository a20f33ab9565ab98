package sites

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

const defaultRoundTrip = 60 * time.Millisecond

// Firewall rules for the packets that leave a site.
const (
	allowDNS       = "udp dport 53 accept;"
	allowSignaling = allowDNS + "ip daddr " + signalingAddresses + " tcp dport 443 accept;"
	onlyHTTPS      = allowDNS + "tcp dport 443 accept; drop;"
	onlyProxy      = "ip daddr " + proxyHost + " accept; drop;"
)

var namespaceCount, uplinkCount atomic.Int32

// namespace is a network namespace. That of the core has no name.
type namespace struct {
	t    *testing.T
	name string
}

func newNamespace(t *testing.T) namespace {
	created := namespace{t: t, name: fmt.Sprint("host", namespaceCount.Add(1))}
	namespace{t: t}.runScript("ip netns add %s", created.name)
	t.Cleanup(func() { namespace{t: t}.runScript("ip netns delete %s", created.name) })
	created.runScript(namespaceSettings)
	return created
}

func (n namespace) buildCommand(arguments ...string) *exec.Cmd {
	if n.name != "" {
		arguments = append([]string{"nsenter", "--net=/run/netns/" + n.name}, arguments...)
	}
	return exec.Command(arguments[0], arguments[1:]...)
}

func (n namespace) runScript(format string, arguments ...any) string {
	n.t.Helper()
	script := fmt.Sprintf(format, arguments...)
	output, err := n.buildCommand("sh", "-ec", script).CombinedOutput()
	require.NoError(n.t, err, "%s\n%s", script, output)
	return string(output)
}

// startProcess kills command at the end of the test, and then shows its standard error if the test has failed.
func startProcess(t *testing.T, label string, command *exec.Cmd) {
	var output strings.Builder
	command.Stderr = &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait() // Both report only the expected exit.
		if t.Failed() {
			t.Logf("log of %s:\n%s", label, &output)
		}
	})
}

// machine is the computer of one peer.
type machine struct {
	namespace
	directory   string
	environment []string
}

func newMachine(t *testing.T) *machine {
	m := &machine{namespace: newNamespace(t), directory: t.TempDir()}
	m.setResolver(resolverIPv4)
	return m
}

func (m *machine) setResolver(address string) {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.directory, "resolv.conf"), []byte("nameserver "+address), 0o600))
}

// buildProgram runs a program without capabilities, and with the machine's resolver.
func (m *machine) buildProgram(arguments ...string) *exec.Cmd {
	const script = `mount --bind resolv.conf /etc/resolv.conf; exec setpriv --bounding-set=-all --inh-caps=-all "$@"`
	command := m.buildCommand(append([]string{"unshare", "--mount", "sh", "-ec", script, "-"}, arguments...)...)
	command.Dir = m.directory
	command.Env = append(command.Environ(), m.environment...)
	return command
}

type uplinkOptions struct {
	// The defaults are eth0, defaultRoundTrip, 10 Mbit/s and 100 ms.
	name       string
	roundTrip  time.Duration
	rate       wire.Bitrate
	queueDelay time.Duration
	// metric is that of the default route. Packets above mtu are dropped silently.
	metric, mtu int
	// firewall holds the nftables rules for the packets that leave the site.
	firewall                            string
	hasSymmetricNAT, hasIPv6, usesNAT64 bool
}

// uplink is an Ethernet interface, a NAT router that forwards DNS queries, and the router's link to the core.
type uplink struct {
	*shapedLink
	// number is part of each address and device name.
	number           int32
	router           namespace
	address, gateway string
}

// takeUplinkNumber skips the subnets 192.168.42.0/24 and 192.168.43.0/24, by which the SDK recognizes a phone.
func takeUplinkNumber() int32 {
	number := 1 + uplinkCount.Add(1)%250
	if number == 42 || number == 43 {
		return takeUplinkNumber()
	}
	return number
}

func (m *machine) addUplink(options uplinkOptions) *uplink {
	number, rate := takeUplinkNumber(), cmp.Or(options.rate, 10_000_000)
	u := &uplink{
		number:  number,
		router:  newNamespace(m.t),
		address: fmt.Sprintf("192.168.%d.2", number),
		gateway: fmt.Sprintf("192.168.%d.1", number),
	}
	deviceNames := [2]string{fmt.Sprint("wan", number), fmt.Sprint("to", number)}
	u.shapedLink = newShapedLink(m.t, deviceNames, linkmodel.Properties{
		Rate:       rate,
		QueueBytes: int(float64(rate) / 8 * cmp.Or(options.queueDelay, 100*time.Millisecond).Seconds()),
		Delay:      cmp.Or(options.roundTrip, defaultRoundTrip) / 2,
		MTU:        options.mtu,
	})
	variables := fmt.Sprintf("n=%d device=%s metric=%d router=%s machine=%s nat=%s\n", number,
		cmp.Or(options.name, "eth0"), options.metric, u.router.name, m.name,
		map[bool]string{true: "fully-random"}[options.hasSymmetricNAT])
	namespace{t: m.t}.runScript(`%s ip link set wan$n netns $router
		ip address add 11.1.$n.1/24 dev to$n; ip link set to$n up
		ip route add 2a00:aaaa:1:$n::/64 dev to$n`, variables)
	u.router.runScript(routerSettings+`%s ip address add 11.1.$n.2/24 dev wan$n; ip link set wan$n up
		ip route add default dev wan$n; ip -6 route add default dev wan$n
		ip link add lan type veth peer name $device netns $machine; ip link set lan up
		ip address add 192.168.$n.1/24 dev lan; ip address add 2a00:aaaa:1:$n::1/64 dev lan
		nft "table ip nat {
			chain source { type nat hook postrouting priority 100; oifname wan$n masquerade $nat; }
			chain dns { type nat hook prerouting priority -100; ip daddr 192.168.$n.1 udp dport 53 dnat to %s; }
			chain unsolicited { type filter hook input priority 0; iifname wan$n ct state new drop; }
		}"`, variables, resolverIPv4)
	u.setFirewall(options.firewall)
	m.runScript("%s ip link set $device up", variables)
	// Linux sets IFF_RUNNING up to a second later, and until then the SDK ignores the interface.
	waitUntil(m.t, recoveryTimeout, "the interface is running", func() bool {
		return strings.Contains(m.runScript("%s ip link show $device", variables), "state UP")
	})
	if options.hasIPv6 || options.usesNAT64 {
		m.runScript(`%s ip address add 2a00:aaaa:1:$n::2/64 dev $device
			ip route add default via 2a00:aaaa:1:$n::1 metric $metric`, variables)
	}
	if options.usesNAT64 {
		m.setResolver(resolverDNS64)
		u.startNAT64(fmt.Sprintf("2a00:aaaa:1:%d::2", number))
	} else {
		m.runScript(`%s ip address add 192.168.$n.2/24 dev $device
			ip route add default via 192.168.$n.1 metric $metric`, variables)
	}
	return u
}

func (u *uplink) setFirewall(rules string) {
	u.router.runScript(`nft "table inet firewall; delete table inet firewall; table inet firewall {
		chain outbound { type filter hook forward priority 0; iifname != lan accept; %s }
	}"`, rules)
}

func (u *uplink) startNAT64(clientAddress string) {
	t := u.router.t
	path := filepath.Join(t.TempDir(), "tayga.conf")
	content := "tun-device nat64\nipv4-addr 10.64.0.1\nprefix " + nat64Prefix + "/96\nmap 10.64.0.2 " + clientAddress
	require.NoError(t, os.WriteFile(path, []byte(content+"\n"), 0o600))
	u.router.runScript(`tayga -c %q --mktun; ip link set nat64 up
		ip route add 10.64.0.0/24 dev nat64; ip route add %s/96 dev nat64`, path, nat64Prefix)
	startProcess(t, "tayga", u.router.buildCommand("tayga", "-c", path, "--nodetach"))
}

// isSignalingOn reports whether the machine has a connection to a signaling node, and none on another uplink.
func (m *machine) isSignalingOn(u *uplink) bool {
	sockets := m.runScript("ss -Htn state established dst 11.0.1.0/29")
	return sockets != "" && strings.Count(sockets, u.address+"%")+strings.Count(sockets, u.address+":") ==
		strings.Count(sockets, "\n")
}
