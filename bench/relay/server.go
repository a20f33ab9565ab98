//go:build linux

package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/relaytest"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/server/relay"
	"github.com/galewright/galewright/internal/server/relay/control"
	"github.com/galewright/galewright/internal/server/relay/packetio"
	"github.com/galewright/galewright/internal/server/relay/pool"
)

const (
	relayID  = "benchmark"
	password = "benchmark"
	// The limits are enforced for every packet, but no trial reaches them.
	egressLimit = 100_000_000_000
	rateCap     = 100_000_000
)

// variants are the configurations of our relay. Each "epoll+" one adds one technique.
var variants = map[string]packetio.Options{
	"galewright":       {},
	"portable":         {Portable: true},
	"epoll":            {DisableBatching: true, DisableSegmentation: true, DisableModeration: true},
	"epoll+mmsg":       {DisableSegmentation: true, DisableModeration: true},
	"epoll+gso":        {DisableBatching: true, DisableModeration: true},
	"epoll+moderation": {DisableBatching: true, DisableSegmentation: true},
}

func listVariants() []string { return slices.Sorted(maps.Keys(variants)) }

// relayProcessConfig is the argument of -serve.
type relayProcessConfig struct {
	Listen     netip.AddrPort
	Signaling  string
	Forwarding packetio.Options
}

// serveRelay runs a relay until the parent process kills it.
func serveRelay() error {
	var config relayProcessConfig
	if err := json.Unmarshal([]byte(*childConfig), &config); err != nil {
		return err
	}
	_, err := relay.Start(relay.Config{
		ID:                 relayID,
		Addresses:          []relay.Address{{Listen: config.Listen}},
		SignalingAddresses: []string{config.Signaling},
		EgressLimit:        egressLimit,
		TrustedNetworks:    relay.ListLoopbackNetworks(),
		Forwarding:         config.Forwarding,
	})
	if err != nil {
		return err
	}
	select {}
}

// server is a TURN server in a child process that is pinned to the first CPUs.
type server struct {
	address   netip.AddrPort
	coreCount int
	processID int
	shard     *pool.Shard // nil for coturn
	cleanups  []func()
}

func (s *server) start(name string) error {
	// Concurrent runs on other CPUs get other addresses, so that their relayed ports cannot collide.
	probe, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 200, byte(*firstCPU), 1)})
	if err != nil {
		return err
	}
	s.address = probe.LocalAddr().(*net.UDPAddr).AddrPort()
	probe.Close()
	var arguments []string
	if name == "coturn" {
		arguments, err = s.prepareCoturn()
	} else {
		arguments, err = s.prepareRelay(name)
	}
	if err != nil {
		return err
	}
	command := exec.Command("taskset", append([]string{"-c", fmt.Sprintf("%d-%d", *firstCPU, *firstCPU+s.coreCount-1)}, arguments...)...)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	s.processID = command.Process.Pid
	s.cleanups = append(s.cleanups, func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return s.waitUntilReady()
}

func (s *server) stop() {
	for _, cleanup := range slices.Backward(s.cleanups) {
		cleanup()
	}
}

func (s *server) prepareCoturn() ([]string, error) {
	directory, err := os.MkdirTemp("", "coturn")
	if err != nil {
		return nil, err
	}
	s.cleanups = append(s.cleanups, func() { os.RemoveAll(directory) })
	host := s.address.Addr().String()
	return []string{
		"turnserver", "-n", "--listening-ip", host, "--relay-ip", host, "--listening-port", fmt.Sprint(s.address.Port()),
		"--relay-threads=" + strconv.Itoa(s.coreCount), "--no-tcp", "--no-tls", "--no-dtls", "--no-cli", "--allow-loopback-peers",
		"--lt-cred-mech", "--realm", control.Realm, "--user", relayID + ":" + password, "--no-stdout-log",
		"--log-file", filepath.Join(directory, "log"), "--pidfile", filepath.Join(directory, "pid"), "--db", filepath.Join(directory, "db"),
	}, nil
}

func (s *server) prepareRelay(name string) ([]string, error) {
	options, found := variants[name]
	if !found {
		return nil, fmt.Errorf("unknown server %q", name)
	}
	options.WorkerCount = s.coreCount
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	relays := pool.New(pool.Config{Listener: listener})
	s.cleanups = append(s.cleanups, relays.Close)
	s.shard = relays.AcquireShard(pool.Leadership{Confirm: relaytest.ConfirmAlways}, nil)
	config, err := json.Marshal(relayProcessConfig{Listen: s.address, Signaling: listener.Addr().String(), Forwarding: options})
	return []string{os.Args[0], "-serve", string(config)}, err
}

func (s *server) waitUntilReady() error {
	client, err := s.newClient()
	if err != nil {
		return err
	}
	s.cleanups = append(s.cleanups, func() { client.Conn.Close() })
	for range 100 {
		time.Sleep(50 * time.Millisecond)
		if _, err = client.Allocate(); !errors.Is(err, unix.ECONNREFUSED) {
			break
		}
	}
	return err
}

// newClient returns a client whose credentials the server accepts.
func (s *server) newClient() (*relaytest.Client, error) {
	username := relayID
	if s.shard != nil {
		username = rand.Text()
		path := pool.Path{RelayID: relayID, Username: username, Password: password, RateCap: rateCap}
		s.shard.Reserve(pool.Reservation{SessionID: username, Paths: []pool.Path{path}})
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(s.address))
	return &relaytest.Client{Conn: conn, Username: username, Password: password}, err
}

// getCPUTime returns the user and kernel time of all the server's threads.
func (s *server) getCPUTime() (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var value unix.Timespec
	err := unix.ClockGettime(int32(^s.processID<<3|schedulerClock), &value)
	return time.Duration(value.Nano()), err
}

func (s *server) getResidentBytes() (int, error) {
	usage, err := subprocess.ReadUsage(s.processID)
	return int(usage.ResidentBytes), err
}
