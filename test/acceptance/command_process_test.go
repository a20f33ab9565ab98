package acceptance

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// commandPath is the galewright binary. It is built before any test, which the compiler would starve.
var commandPath string

func buildCommand(directory string) error {
	commandPath = filepath.Join(directory, "galewright")
	if output, err := exec.Command(
		"go", "build", "-o", directory, "../../cmd/galewright",
	).CombinedOutput(); err != nil {
		return fmt.Errorf("build galewright: %w\n%s", err, output)
	}
	return nil
}

// process is one run of the galewright binary.
type process struct {
	t          *testing.T
	command    *exec.Cmd
	outputPath string
	exited     chan struct{}
	// peakResidentBytes stays 0 on a system without /proc.
	peakResidentBytes atomic.Uint64
}

// startProcess passes only the given environment, so that the user's GALEWRIGHT_* variables have no effect.
func startProcess(t *testing.T, environment []string, args ...string) *process {
	p := &process{
		t:          t,
		command:    exec.Command(commandPath, args...),
		outputPath: filepath.Join(t.TempDir(), "output"),
		exited:     make(chan struct{}),
	}
	output, err := os.Create(p.outputPath)
	require.NoError(t, err)
	defer output.Close()
	p.command.Env = append([]string{"GOMAXPROCS=2"}, environment...)
	p.command.Stdout, p.command.Stderr = output, output
	require.NoError(t, p.command.Start())
	var monitors sync.WaitGroup
	monitors.Go(p.trackPeakMemory)
	monitors.Go(func() {
		_ = p.command.Wait() // requireExit checks the exit code.
		close(p.exited)
	})
	t.Cleanup(func() {
		p.kill()
		monitors.Wait()
		if t.Failed() {
			t.Logf("output of %v:\n%s", args, p.readOutput())
		}
	})
	return p
}

func (p *process) trackPeakMemory() {
	running, err := procfs.NewProc(p.command.Process.Pid)
	for ; err == nil && !isClosed(p.exited); time.Sleep(5 * pollInterval) {
		var status procfs.ProcStatus
		status, err = running.NewStatus()
		p.peakResidentBytes.Store(max(p.peakResidentBytes.Load(), status.VmHWM))
	}
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // It fails only if the process has exited.
	<-p.exited
}

func (p *process) readOutput() string {
	output, err := os.ReadFile(p.outputPath)
	require.NoError(p.t, err)
	return string(output)
}

func (p *process) requireExit(expectedCode int, expectedText string) {
	p.t.Helper()
	waitUntil(p.t, "the process exits", func() bool { return isClosed(p.exited) })
	require.Contains(p.t, p.readOutput(), expectedText)
	require.Equal(p.t, expectedCode, p.command.ProcessState.ExitCode())
}

// commandSession is a session between send and receive processes on the host's network.
type commandSession struct {
	t                                                *testing.T
	cluster                                          *localcluster.Cluster
	id                                               string
	sourceDirectory, stateDirectory, outputDirectory string
}

func newCommandSession(t *testing.T, cluster *localcluster.Cluster) *commandSession {
	return &commandSession{
		t,
		cluster,
		fmt.Sprint("command-", lastSessionNumber.Add(1)),
		t.TempDir(),
		t.TempDir(),
		t.TempDir(),
	}
}

func (s *commandSession) startPeer(role token.Role, args ...string) *process {
	issued, err := s.cluster.IssueToken(s.id, role, time.Hour)
	require.NoError(s.t, err)
	environment := []string{
		"GALEWRIGHT_URL=" + s.cluster.ListURLs()[0],
		"GALEWRIGHT_TOKEN=" + issued,
		"GALEWRIGHT_STATE_DIR=" + s.stateDirectory,
	}
	return startProcess(s.t, environment, args...)
}

func (s *commandSession) startSender(args ...string) *process {
	return s.startPeer(token.RoleField, append([]string{"send"}, args...)...)
}

func (s *commandSession) startReceiver() *process {
	return s.startPeer(token.RoleExpert, "receive", s.outputDirectory)
}

// writeSource creates or replaces a pseudo-random file, and returns its path.
func (s *commandSession) writeSource(name string, size int64) string {
	source, err := os.Create(filepath.Join(s.sourceDirectory, name))
	require.NoError(s.t, err)
	_, err = io.Copy(source, models.NewContent(fmt.Sprint(name, size), size))
	require.NoError(s.t, err)
	require.NoError(s.t, source.Close())
	return source.Name()
}

func (s *commandSession) requireReceived(name string, size int64) {
	s.t.Helper()
	requireContent(s.t, models.NewContent(fmt.Sprint(name, size), size), filepath.Join(s.outputDirectory, name))
}

// waitForSavedBytes waits until the registry has more than minimum saved bytes,
// and returns their number. Only a lack of progress times out.
func (s *commandSession) waitForSavedBytes(minimum int64) (savedBytes int64) {
	s.t.Helper()
	for savedBytes <= minimum {
		previous := savedBytes
		waitUntil(s.t, "more bytes are saved", func() bool {
			savedBytes = 0
			for _, record := range inspectSession(s.t, s.cluster, s.id).State.Transfers {
				savedBytes += int64(wire.Ranges(record.Saved).CountBytes(record.File))
			}
			require.GreaterOrEqual(s.t, savedBytes, previous)
			return savedBytes > previous
		})
	}
	return savedBytes
}
