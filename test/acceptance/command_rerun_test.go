package acceptance

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func (p *process) waitForOutput(text string) {
	p.t.Helper()
	waitUntil(p.t, "the output has "+text, func() bool { return strings.Contains(p.readOutput(), text) })
}

// writeReport writes content to a file in its own directory. All such files have one long name.
func (s *commandSession) writeReport(index int, content string) string {
	path := filepath.Join(s.sourceDirectory, fmt.Sprint(index), strings.Repeat("report", 30))
	require.NoError(s.t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(s.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestEachFileArrivesOnceThroughInterruptionsAndReruns(t *testing.T) {
	t.Parallel()
	// The records of these files exceed the 8 KiB that a new instance gets.
	const fileCount, interruptionCount = 60, 8
	s, random := newCommandSession(t, sharedCluster), rand.New(rand.NewPCG(1, 1))
	paths, contents := make([]string, fileCount), make([]string, fileCount)
	for index := range paths {
		contents[index] = fmt.Sprint("file ", index)
		paths[index] = s.writeReport(index, contents[index])
	}
	startSender := func(flags ...string) *process {
		random.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		return s.startSender(slices.Concat(paths, flags)...)
	}
	receiver := s.startReceiver()
	for round := range interruptionCount {
		sender := startSender()
		time.Sleep(time.Duration(random.Int64N(int64(200 * time.Millisecond))))
		if sender.kill(); random.IntN(2) == 0 {
			receiver.kill()
			receiver = s.startReceiver()
		}
		index := random.IntN(fileCount)
		contents[index] = fmt.Sprint("file ", index, " after interruption ", round)
		s.writeReport(index, contents[index])
	}
	startSender().requireExit(0, "sent ")
	startSender("--end-session").requireExit(0, "sent ")
	receiver.requireExit(0, "received ")

	copyCounts := map[string]int{}
	for _, name := range listVisibleFiles(t, s.outputDirectory) {
		content, err := os.ReadFile(filepath.Join(s.outputDirectory, name))
		require.NoError(t, err)
		copyCounts[string(content)]++
	}
	for _, content := range contents {
		require.Equal(t, 1, copyCounts[content], content)
	}
}

func TestSendInAnEndedSessionSucceedsOnlyForDeliveredFiles(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	path := s.writeSource("scan.bin", 1000)
	s.startReceiver()
	for range 2 {
		s.startSender(path, "--end-session").requireExit(0, "sent scan.bin")
	}
	late := s.startSender(s.writeSource("late.bin", 1000), path)
	late.requireExit(1, "the session has ended")
	require.Contains(t, late.readOutput(), "sent scan.bin")
}

func TestSendRepeatsAFileWithNewMetadata(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	path := s.writeSource("scan.bin", 1000)
	s.startReceiver()
	for _, metadata := range []string{"turbine 17", "turbine 71", "turbine 71"} {
		s.startSender(path, "--metadata", metadata).requireExit(0, "sent scan.bin")
	}
	require.Len(t, inspectSession(t, s.cluster, s.id).State.Transfers, 2)
}

func TestReceiveThatIsInterruptedBeforeTheClusterAnswersFails(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	unresponsive := httptest.NewServer(http.NotFoundHandler())
	defer unresponsive.Close()
	receiver := s.startPeer(token.RoleExpert, "receive", s.outputDirectory, "--url", unresponsive.URL)
	receiver.waitForOutput("connecting")
	require.NoError(t, receiver.command.Process.Signal(os.Interrupt))
	receiver.requireExit(1, "interrupted")
}

func TestReceiveClaimsNoFileOfAnotherDirectory(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	first := s.startReceiver()
	s.startSender(s.writeSource("scan.bin", 1000), "--end-session").requireExit(0, "sent scan.bin")
	first.requireExit(0, "received ")
	require.NoError(t, os.RemoveAll(filepath.Join(s.outputDirectory, ".galewright")))
	s.startReceiver().requireExit(0, "received scan.bin")
	s.outputDirectory = t.TempDir()
	for range 2 {
		s.startReceiver().requireExit(1, "another directory")
	}
}

func TestNewVersionReplacesATransferThatFailedInAnInterruptedRun(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	s.interruptOffer(s.writeSource("scan.bin", 2000))
	path, receiver := s.writeSource("scan.bin", 1000), s.startReceiver()
	var progresses eventLog[client.Progress]
	second := s.connectPeer(token.RoleField, client.Config{
		Store: client.NewDirectoryStore(s.stateDirectory), Events: client.Events{TransferProgressed: progresses.record},
	})
	waitUntil(t, "the old version fails", func() bool { return progresses.getLast().State == client.TransferFailed })
	require.NoError(t, second.Close())
	s.startSender(path, "--end-session").requireExit(0, "sent scan.bin")
	receiver.requireExit(0, "received ")
}

func TestSendWaitsWhileEarlierTransfersFillTheLimit(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	state := &wire.PeerState{FormatVersion: 1}
	for index := range uint64(wire.MaxUnfinishedTransferCount) {
		state.OutgoingFiles = append(state.OutgoingFiles, &wire.OutgoingFile{Id: index + 1, File: &wire.FileInfo{
			Name: "missing.bin", Size: 1, ChunkSize: wire.ChunkSize, Digest: make([]byte, sha256.Size),
		}})
		state.PendingActions = append(state.PendingActions,
			&wire.Action{Setting: wire.Setting_PAUSE_TRANSFER, Value: true, Transfer: index + 1})
	}
	// Only the first transfer can end, and only once the receiver has started.
	state.PendingActions = state.PendingActions[1:]
	encoded, err := state.MarshalVT()
	require.NoError(t, err)
	stored, err := client.NewDirectoryStore(s.stateDirectory).OpenSession(s.id, client.Field)
	require.NoError(t, err)
	require.NoError(t, stored.SaveState(encoded))

	sender := s.startSender(s.writeSource("scan.bin", 1000))
	sender.waitForOutput("saved 0 B")
	s.startReceiver()
	sender.requireExit(0, "sent scan.bin")
}

func TestSendSucceedsAlthoughItsStateCannotBeSaved(t *testing.T) {
	t.Parallel()
	for _, endsSession := range []bool{false, true} {
		s := newCommandSession(t, sharedCluster)
		sender := s.startSender(s.writeSource("scan.bin", 1000), fmt.Sprint("--end-session=", endsSession))
		s.blockStateWrites(sender)
		s.startReceiver()
		sender.requireExit(0, "sent scan.bin")
		require.Equal(t, endsSession, inspectSession(t, s.cluster, s.id).State.HasEnded())
	}
}

// blockStateWrites waits for the first offer of sender, and returns the path of a directory that replaces its state.
func (s *commandSession) blockStateWrites(sender *process) string {
	sender.waitForOutput("saved 0 B")
	paths, err := filepath.Glob(filepath.Join(s.stateDirectory, ".galewright", "*", "*", "state"))
	require.NoError(s.t, err)
	// No file can be renamed onto a directory.
	waitUntil(s.t, "the state is replaced", func() bool { return os.Remove(paths[0]) == nil && os.Mkdir(paths[0], 0o700) == nil })
	return paths[0]
}

func TestSendWithAnUnsavedStateSucceedsOnlyIfARerunDuplicatesNothing(t *testing.T) {
	t.Parallel()
	// The records of these files exceed the 8 KiB that a new instance gets.
	const fileCount = 60
	s := newCommandSession(t, sharedCluster)
	paths := make([]string, fileCount)
	for index := range paths {
		paths[index] = s.writeSource(fmt.Sprint(index, strings.Repeat("report", 30)), 10)
	}
	sender := s.startSender(paths...)
	statePath := s.blockStateWrites(sender)
	s.startReceiver()
	sender.requireExit(0, "warning: client: save state")
	require.NoError(t, os.Remove(statePath))
	s.startSender(paths...).requireExit(0, "sent ")
	require.Len(t, listVisibleFiles(t, s.outputDirectory), fileCount)

	// The keys of files with one name depend on what earlier runs have sent.
	s = newCommandSession(t, sharedCluster)
	sender = s.startSender(s.writeReport(0, "first"), s.writeReport(1, "second"))
	s.blockStateWrites(sender)
	s.startReceiver()
	sender.requireExit(1, "may deliver a second copy")
	require.Len(t, listVisibleFiles(t, s.outputDirectory), 2)
}

func TestSendOfAnotherFileReportsACancellation(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	s.interruptOffer(s.writeSource("photo.jpg", 1000))
	var progresses eventLog[client.Progress]
	receiver := s.connectPeer(token.RoleExpert, client.Config{
		Store: client.NewDirectoryStore(s.outputDirectory), Events: client.Events{TransferProgressed: progresses.record},
	})
	waitUntil(t, "the offer arrives", func() bool { return progresses.getLast().State == client.TransferActive })
	require.NoError(t, receiver.CancelTransfer(progresses.getLast().ID))
	waitUntil(t, "it is cancelled", func() bool { return progresses.getLast().State == client.TransferCancelled })
	s.startSender(s.writeSource("note.txt", 10)).requireExit(0, "cancelled photo.jpg")
}

func TestSendClaimsNoFileOfASessionThatNoLongerExists(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	path := s.writeSource("scan.bin", 1000)
	s.startReceiver()
	s.startSender(path, "--end-session").requireExit(0, "sent scan.bin")
	s.cluster = startCluster(t, localcluster.Settings{})
	// Until its first session, a new cluster awaits a restore.
	newCommandSession(t, s.cluster).connectPeer(token.RoleField, client.Config{})
	s.startSender(path).requireExit(1, "the session has ended")
}

func TestSendKeepsTheKeysThatAnEarlierReleaseGaveFilesOfOneName(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	s.startReceiver()
	earlier, paths := s.connectPeer(token.RoleField, client.Config{}), make([]string, 60)
	for index := range paths {
		paths[index] = s.writeReport(index, fmt.Sprint("file ", index))
		source, err := client.NewFileSource(paths[index])
		require.NoError(t, err)
		source.IdempotencyKey = fmt.Sprint(index+1, "/0")
		_, err = earlier.SendSource(source)
		require.NoError(t, err)
	}
	waitUntil(t, "the files arrive", func() bool { return len(listVisibleFiles(t, s.outputDirectory)) == len(paths) })
	require.NoError(t, earlier.Close())
	for range 2 {
		s.startSender(paths...).requireExit(0, "sent ")
		require.Len(t, listVisibleFiles(t, s.outputDirectory), len(paths))
	}
}
