package acceptance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/faultfs"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// connectPeer joins the session with the SDK instead of a command.
func (s *commandSession) connectPeer(role token.Role, config client.Config) *client.Session {
	config.URLs, config.Video.Disabled = s.cluster.ListURLs(), true
	config.Token = func(context.Context) (string, error) { return s.cluster.IssueToken(s.id, role, time.Hour) }
	if config.Store == nil {
		config.Store = client.NewDirectoryStore(s.t.TempDir())
	}
	session, err := client.Connect(s.t.Context(), config)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, session.Close()) })
	return session
}

func TestSendDeliversAnyNameAndDirectory(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	require.NoError(t, os.MkdirAll(filepath.Join(s.sourceDirectory, "site", "run 10:15"), 0o700))
	expectedPaths := map[string]string{
		"site/a.jpg": "site/a.jpg", "site/run 10:15/a.jpg": "site/run 10_15/a.jpg",
		`site/pipe 12" weld.jpg`: "site/pipe 12_ weld.jpg", "site/.calibration": "site/_calibration",

		"site/" + strings.Repeat("検", 72) + ".pdf": "site/" + strings.Repeat("検", 65) + ".pdf",
	}
	for original := range expectedPaths {
		s.writeSource(original, 5000)
	}
	var progresses eventLog[client.Progress]
	receiver := s.connectPeer(token.RoleExpert, client.Config{
		Store:  client.NewDirectoryStore(s.outputDirectory),
		Events: client.Events{TransferProgressed: progresses.record},
	})
	s.startSender("--recursive", filepath.Join(s.sourceDirectory, "site"), "--metadata", "blade 2", "--end-session").
		requireExit(0, "sent site/_calibration")
	waitUntil(t, "the receiver stops", func() bool { return isClosed(receiver.Done()) })

	received := map[string]*client.FileInfo{}
	for _, progress := range progresses.listAll() {
		received[progress.Location] = progress.File
	}
	for original, expected := range expectedPaths {
		location := filepath.Join(s.outputDirectory, expected)
		requireContent(t, models.NewContent(fmt.Sprint(original, 5000), 5000), location)
		require.Equal(t, original, cmp.Or(received[location].OriginalName, expected))
		require.Equal(t, "blade 2", received[location].Metadata)
	}
	require.Equal(t, "image/jpeg", received[filepath.Join(s.outputDirectory, "site", "a.jpg")].MIMEType)
}

func TestSendFailsForFileThatGrew(t *testing.T) {
	t.Parallel()
	// The small file grows after its last byte was read, and the large one before.
	for size, expectedText := range map[int64]string{1000: "earlier version", endlessFileSize: "it has more than"} {
		s := newCommandSession(t, sharedCluster)
		disk := faultfs.NewDisk(s.outputDirectory, faultfs.Options{})
		receiver := s.connectPeer(token.RoleExpert, client.Config{Store: diskStore{disk.NewStore()}})
		disk.SetFaults(faultfs.Faults{SyncDelay: time.Second})
		source := s.writeSource("recording.bin", size)
		sender := s.startSender(source)
		waitUntil(t, "bytes arrive", func() bool { return receiver.GetStatistics().ReceivedBytes > 0 })
		require.NoError(t, os.Truncate(source, size+1))
		disk.SetFaults(faultfs.Faults{})
		sender.requireExit(1, expectedText)
		require.NotContains(t, sender.readOutput(), "sent recording.bin")
	}
}

func TestSenderChecksSourceAfterItsLastRead(t *testing.T) {
	t.Parallel()
	// The last case writes the same content again.
	for _, laterContent := range []string{"first line, second", "other line", "first", "first line"} {
		c := startRestorableCall(t)
		path := filepath.Join(t.TempDir(), "sensor.log")
		require.NoError(t, os.WriteFile(path, []byte("first line"), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
		id := c.sendUntil(wire.TransferState_TRANSFER_FINALIZING, path)
		require.NoError(t, os.WriteFile(path, []byte(laterContent), 0o600))
		c.expert.stopInstance()
		c.expert.startInstance()
		waitUntil(t, "the transfer ends", func() bool { return c.field.listOutcomes(id) != nil })
		c.field.stopInstance()
		c.field.startInstance()
		require.NoError(t, c.field.Leave())
		c.waitForLastingEnd(client.ReasonUserLeft)
		require.Equal(t, onlyCompleted, c.field.listOutcomes(id), laterContent)
		require.Equal(t, onlyCompleted, c.expert.listOutcomes(id), laterContent)
		c.requireRecordState(wire.TransferState_TRANSFER_COMPLETED)
		for _, progress := range c.field.progresses.listAll() {
			require.Equal(t, progress.State.IsTerminal() && laterContent != "first line", progress.SourceChanged, laterContent)
		}
	}
}

func TestSendKeepsInterruptedTransferOfAnotherFileWithTheSameName(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	require.NoError(t, os.Mkdir(filepath.Join(s.sourceDirectory, "other"), 0o700))
	interrupted := s.connectPeer(token.RoleField, client.Config{Store: client.NewDirectoryStore(s.stateDirectory)})
	id, err := interrupted.SendFile(s.writeSource("other/photo.jpg", 1000))
	require.NoError(t, err)
	require.NoError(t, interrupted.SetTransferPaused(id, true))
	require.NoError(t, interrupted.Close())
	receiver := s.startReceiver()
	s.startSender(s.writeSource("photo.jpg", 2000), "--end-session").requireExit(0, "sent photo.jpg")
	receiver.requireExit(1, "failed photo.jpg")
}

// interruptOffer leaves a transfer of path in the registry, and in the store of the send command.
func (s *commandSession) interruptOffer(path string) {
	var progresses eventLog[client.Progress]
	receiver := s.connectPeer(token.RoleExpert, client.Config{Store: client.NewDirectoryStore(s.outputDirectory)})
	sender := s.connectPeer(token.RoleField, client.Config{
		Store: client.NewDirectoryStore(s.stateDirectory), Events: client.Events{TransferProgressed: progresses.record},
		OpenSource: openOnlyOnce(os.ErrPermission),
	})
	_, err := sender.SendFile(path)
	require.NoError(s.t, err)
	waitUntil(s.t, "the offer is committed", func() bool { return progresses.getLast().State == client.TransferActive })
	require.NoError(s.t, errors.Join(sender.Close(), receiver.Close()))
}

// openOnlyOnce lets a source be hashed, and then fails with laterErr.
func openOnlyOnce(laterErr error) func(string) (io.ReaderAt, error) {
	var openCount atomic.Int32
	return func(path string) (io.ReaderAt, error) {
		if openCount.Add(1) > 1 {
			return nil, laterErr
		}
		return os.Open(path)
	}
}

func TestSendRepeatsInterruptedTransferThatCannotResume(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	original, moved := s.writeSource("photo.jpg", smallFileSize), filepath.Join(t.TempDir(), "photo.jpg")
	s.interruptOffer(original)
	require.NoError(t, os.Rename(original, moved))
	receiver := s.startReceiver()
	s.startSender(moved, "--end-session").requireExit(0, "sent photo.jpg")
	receiver.requireExit(0, "received ")
}

func TestNewVersionReplacesInterruptedTransferThatHasAlreadyFailed(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	s.interruptOffer(s.writeSource("scan.bin", 2000))
	path, receiver := s.writeSource("scan.bin", 1000), s.startReceiver()
	var progresses eventLog[client.Progress]
	sender := s.connectPeer(token.RoleField, client.Config{
		Store: client.NewDirectoryStore(s.stateDirectory), Events: client.Events{TransferProgressed: progresses.record},
	})
	waitUntil(t, "the old version fails", func() bool { return progresses.getLast().State == client.TransferFailed })
	_, err := sender.SendFile(path)
	require.NoError(t, err)
	waitUntil(t, "the new one completes", func() bool { return progresses.getLast().State == client.TransferCompleted })
	require.NoError(t, sender.Leave())
	receiver.requireExit(0, "received ")
}

func TestFileThatIsDeletedBeforeItsOfferStopsNoOther(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	deleted := s.writeSource("deleted.jpg", 1000)
	sender := s.startSender(deleted, s.writeSource("kept.jpg", 1000))
	waitUntil(t, "the sender waits", func() bool { return strings.Contains(sender.readOutput(), "peer absent") })
	require.NoError(t, os.Remove(deleted))
	s.startReceiver()
	sender.requireExit(1, "failed deleted.jpg")
	s.requireReceived("kept.jpg", 1000)
}

// offerMissingFile makes a transfer fail, as if the source had been deleted after its offer.
func (s *commandSession) offerMissingFile(path string) {
	var progresses eventLog[client.Progress]
	sender := s.connectPeer(token.RoleField, client.Config{
		Events:     client.Events{TransferProgressed: progresses.record},
		OpenSource: openOnlyOnce(os.ErrNotExist),
	})
	source, err := client.NewFileSource(path)
	require.NoError(s.t, err)
	source.IdempotencyKey = "1/0" // that of the send command's first attempt
	_, err = sender.SendSource(source)
	require.NoError(s.t, err)
	waitUntil(s.t, "the transfer fails", func() bool { return progresses.getLast().State == client.TransferFailed })
	require.NoError(s.t, sender.Close())
}

func TestReceiveFailsUnlessTheFailedContentArrives(t *testing.T) {
	t.Parallel()
	const failedSize = 1000
	for laterSize, expectedCode := range map[int64]int{failedSize: 0, failedSize + 1: 1} {
		s := newCommandSession(t, sharedCluster)
		receiver := s.startReceiver()
		s.offerMissingFile(s.writeSource("photo.jpg", failedSize))
		s.startSender(s.writeSource("photo.jpg", laterSize), "--end-session").requireExit(0, "sent photo.jpg")
		receiver.requireExit(expectedCode, "failed photo.jpg")
	}
}

func TestRejoinCostDoesNotGrowWithFinishedTransfers(t *testing.T) {
	t.Parallel()
	const fileCount, maxRejoinSize = 400, 16 << 10
	s := newCommandSession(t, sharedCluster)
	var paths []string
	for index := range fileCount {
		paths = append(paths, s.writeSource(fmt.Sprintf("%0100d.jpg", index), 100))
	}
	s.startReceiver()
	s.startSender(paths...).requireExit(0, "sent ")

	tap := &dialerTap{dialer: client.NewWebSocketDialer(nil, nil)}
	restarted := s.connectPeer(
		token.RoleField, client.Config{Store: client.NewDirectoryStore(s.stateDirectory), Dialer: tap},
	)
	waitUntil(t, "the peer has rejoined", func() bool { return restarted.GetStatus().Status == client.Healthy })
	require.NoError(t, restarted.Close())
	receivedSize := 0
	for _, message := range tap.messages.listAll() {
		receivedSize += message.SizeVT()
	}
	require.Less(t, receivedSize, maxRejoinSize)

	// The registry no longer announces most of the files, but they are still skipped.
	s.startSender(paths...).requireExit(0, "sent ")
	require.Len(t, listVisibleFiles(t, s.outputDirectory), fileCount)
}

func TestSendWaitsForPermissionOnMeteredUplinks(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	interfaces, err := net.Interfaces()
	require.NoError(t, err)
	args := []string{s.writeSource("photo.jpg", smallFileSize), "--show-routes", "--uplink-cost", "loopback=metered"}
	for _, found := range interfaces {
		args = append(args, "--uplink-cost", found.Name+" = Metered")
	}
	s.startReceiver()
	waiting := s.startSender(args...)
	waitUntil(
		t, "the sender explains its wait",
		func() bool { return strings.Contains(waiting.readOutput(), "(metered uplink)") },
	)
	require.Regexp(t, `route \S+ \(metered\), \w+ udp: `, waiting.readOutput())
	require.Empty(t, listVisibleFiles(t, s.outputDirectory))
	waiting.kill()
	s.startSender(append(args, "--allow-metered")...).requireExit(0, "sent photo.jpg")
}
