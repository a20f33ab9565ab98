// Package sites runs calls between Go peers on the networks of difficult sites, against
// production nodes with default settings, DNS names and TLS.
//
//	field -- router (NAT, firewall) == shaped link == core (nodes, DNS, proxy) == router (NAT) -- expert
//
// The test process is the core. It has network, mount and process namespaces of its own, with no link to the
// machine's network, so the public addresses in these tests are private to them and no process outlives them.
// Set GALEWRIGHT_TEST_SITES=1 to run the tests. They need iproute2, nftables and tayga.
package sites

import (
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

const (
	enableVariable = "GALEWRIGHT_TEST_SITES"
	// directoryVariable names the directory with the built command, and is set only inside the namespaces.
	directoryVariable = "SITES_DIRECTORY"
	// recoveryTimeout is the time after which the product itself reports a session as degraded.
	recoveryTimeout = 15 * time.Second
)

var (
	enforcesGoals = flag.Bool("goals", false, "fail if a speed goal is missed; needs an idle machine")
	workDirectory = os.Getenv(directoryVariable)
	binaryPath    = filepath.Join(workDirectory, "galewright")
)

func TestMain(m *testing.M) {
	peerProgram.RunIfSelected()
	if workDirectory != "" {
		if err := startCore(); err != nil {
			log.Fatal("start the core network: ", err)
		}
	} else if os.Getenv(enableVariable) != "" {
		if err := runInNamespaces(); err != nil {
			log.Fatal("run the tests in namespaces: ", err)
		}
		return
	}
	m.Run()
}

func runInNamespaces() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return testsupport.RunInNamespaces(syscall.CLONE_NEWNS|syscall.CLONE_NEWPID, func(directory string) *exec.Cmd {
		// The tests mostly wait, so more of them run at once than there are cores.
		command := exec.Command(executable, append([]string{"-test.parallel=10"}, os.Args[1:]...)...)
		command.Env = []string{"PATH=" + os.Getenv("PATH"), "TMPDIR=" + directory, directoryVariable + "=" + directory}
		return command
	})
}

// runInParallel starts every test.
func runInParallel(t *testing.T) {
	if workDirectory == "" {
		t.Skip("set", enableVariable+"=1 to run calls in network namespaces")
	}
	t.Parallel()
}

// waitUntil returns the time until condition held.
func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) time.Duration {
	t.Helper()
	startedAt := time.Now()
	testsupport.Poller{Timeout: timeout, Interval: 50 * time.Millisecond}.WaitUntil(t, description, condition)
	return time.Since(startedAt)
}

// checkGoal logs a duration, which must be within goal under -goals.
func checkGoal(t *testing.T, name string, measured, goal time.Duration) {
	t.Helper()
	t.Logf("%s: %v (goal %v)", name, measured.Round(10*time.Millisecond), goal)
	if *enforcesGoals {
		assert.LessOrEqual(t, measured, goal, name)
	}
}
