// Package deployment tests the production commands as real processes, from generated configuration.
//
// A production relay refuses loopback peers, so the tests run in a network namespace
// of their own, in which all of 10.0.0.0/8 is local. Set GALEWRIGHT_TEST_DEPLOYMENT=1 to run them.
package deployment

import (
	"errors"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

const (
	enableVariable = "GALEWRIGHT_TEST_DEPLOYMENT"
	// binaryVariable holds the path of the built command, and is set only inside the namespace.
	binaryVariable = "GALEWRIGHT_TEST_BINARY"
	// conditionTimeout only ends a test that hangs.
	conditionTimeout = 90 * time.Second
)

var (
	sessionCount   = flag.Int("sessions", 24, "number of calls")
	signalingCount = flag.Int("signaling", 5, "number of signaling nodes")
	relayCount     = flag.Int("relays", 3, "number of relays")
)

func TestMain(m *testing.M) {
	if os.Getenv(binaryVariable) != "" {
		if err := configureLoopback(); err != nil {
			log.Fatal("configure the network namespace: ", err)
		}
	} else if os.Getenv(enableVariable) != "" {
		if err := runInNamespace(); err != nil {
			log.Fatal("run the tests in a network namespace: ", err)
		}
		return
	}
	m.Run()
}

func runInNamespace() error {
	return testsupport.RunInNamespaces(0, func(directory string) *exec.Cmd {
		buildUpgradePrograms(directory)
		command := exec.Command("/proc/self/exe", os.Args[1:]...)
		command.Env = append(os.Environ(), binaryVariable+"="+filepath.Join(directory, "galewright"), "NO_PROXY=*")
		return command
	})
}

// configureLoopback enables lo and adds 10.0.0.1 with its default prefix length, 8.
func configureLoopback() error {
	socket, socketErr := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	device, deviceErr := unix.NewIfreq("lo")
	alias, aliasErr := unix.NewIfreq("lo:1")
	if err := errors.Join(socketErr, deviceErr, aliasErr); err != nil {
		return err
	}
	defer unix.Close(socket)
	device.SetUint16(unix.IFF_UP)
	return errors.Join(
		unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, device),
		alias.SetInet4Addr([]byte{10, 0, 0, 1}), unix.IoctlIfreq(socket, unix.SIOCSIFADDR, alias),
	)
}

var waitUntil = testsupport.Poller{Timeout: conditionTimeout, Interval: 20 * time.Millisecond}.WaitUntil
