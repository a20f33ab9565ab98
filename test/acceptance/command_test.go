package acceptance

import (
	"encoding/pem"
	"log/slog"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// The tests that move large files are not parallel: an unshaped transfer uses every core.

// interruptedFileSize is large enough that a crash after the first saves precedes the last.
const interruptedFileSize = 64 << 20

func TestCommandsSurviveCrashes(t *testing.T) { testCommandCrashes(t, interruptedFileSize, false) }

func TestCommandsSurviveCrashesThatBeginWithTheSender(t *testing.T) {
	testCommandCrashes(t, 2*interruptedFileSize, true)
}

// A sender prints its byte count only at its exit, so no later crash may hit the one that is checked.
func TestFirstRestartedSenderSendsOnlyUnsavedBytes(t *testing.T) {
	const size = interruptedFileSize
	s := newCommandSession(t, sharedCluster)
	source := s.writeSource("scan.bin", size)
	firstSender, firstReceiver := s.startSender(source), s.startReceiver()
	savedAtSenderCrash := s.waitForSavedBytes(size / 8)
	firstSender.kill()
	sender := s.startSender(source, "--end-session")
	savedAtReceiverCrash := s.waitForSavedBytes(savedAtSenderCrash + size/4)
	firstReceiver.kill()
	require.Empty(t, listVisibleFiles(t, s.outputDirectory))
	receiver := s.startReceiver()

	s.waitForSavedBytes(size - 1)
	sender.requireExit(0, "sent scan.bin")
	receiver.requireExit(0, "received ")
	s.requireReceived("scan.bin", size)
	require.LessOrEqual(t, sender.parseTransferredBytes(), size-savedAtSenderCrash)
	require.LessOrEqual(t, receiver.parseTransferredBytes(), size-savedAtReceiverCrash)
}

func TestCommandsSurviveCrashesAt2GiB(t *testing.T) {
	if os.Getenv("GALEWRIGHT_TEST_LARGE_FILE") == "" {
		t.Skip("GALEWRIGHT_TEST_LARGE_FILE is not set; the test needs 4 GiB of disk space")
	}
	testCommandCrashes(t, wire.MaxFileSize, false)
}

func testCommandCrashes(t *testing.T, size int64, crashesSenderFirst bool) {
	const maxResidentBytes = 100_000_000
	s := newCommandSession(t, startCluster(t, localcluster.Settings{}))
	source := s.writeSource("scan.bin", size)
	startedAt := time.Now()
	firstSender, firstReceiver := s.startSender(source), s.startReceiver()

	if crashesSenderFirst {
		s.waitForSavedBytes(0)
		firstSender.kill()
		savedBytes := s.waitForSavedBytes(0)
		firstSender = s.startSender(source)
		s.waitForSavedBytes(savedBytes)
	}

	savedAtReceiverCrash := s.waitForSavedBytes(size / 8)
	firstReceiver.kill()
	require.Empty(t, listVisibleFiles(t, s.outputDirectory))
	receiver := s.startReceiver()

	savedAtSenderCrash := s.waitForSavedBytes(3 * size / 8)
	firstSender.kill()
	sender := s.startSender(source, "--end-session")

	require.Less(t, s.waitForSavedBytes(5*size/8), size)
	killShardLeader(t, s.cluster, s.id)

	s.waitForSavedBytes(size - 1)
	sender.requireExit(0, "sent scan.bin")
	receiver.requireExit(0, "received "+filepath.Join(s.outputDirectory, "scan.bin"))
	t.Logf("%d bytes in %s", size, time.Since(startedAt))
	s.requireReceived("scan.bin", size)
	require.Contains(t, receiver.readOutput(), "healthy, direct")
	require.LessOrEqual(t, sender.parseTransferredBytes(), size-savedAtSenderCrash)
	require.LessOrEqual(t, receiver.parseTransferredBytes(), size-savedAtReceiverCrash)
	for _, p := range []*process{firstSender, sender, firstReceiver, receiver} {
		t.Logf("%s: peak resident memory %.1f MB", p.command.Args[1], float64(p.peakResidentBytes.Load())/1e6)
		require.Less(t, p.peakResidentBytes.Load(), uint64(maxResidentBytes))
	}
}

func (p *process) parseTransferredBytes() int64 {
	match := regexp.MustCompile(`transferred (\d+) bytes`).FindStringSubmatch(p.readOutput())
	require.NotNil(p.t, match)
	count, err := strconv.ParseInt(match[1], 10, 64)
	require.NoError(p.t, err)
	return count
}

func TestSendReplacesTransferOfChangedFile(t *testing.T) {
	s := newCommandSession(t, sharedCluster)
	sender, receiver := s.startSender(s.writeSource("scan.bin", interruptedFileSize)), s.startReceiver()
	s.waitForSavedBytes(0)
	require.NoError(t, sender.command.Process.Signal(os.Interrupt))
	sender.requireExit(1, "run the same command again to resume")

	s.startSender(s.writeSource("scan.bin", smallFileSize), "--end-session").requireExit(0, "sent scan.bin")
	receiver.requireExit(0, "received ")
	s.requireReceived("scan.bin", smallFileSize)
}

func TestCommandsFailWhenSessionEndsEarly(t *testing.T) {
	s := newCommandSession(t, sharedCluster)
	sender, receiver := s.startSender(s.writeSource("scan.bin", interruptedFileSize)), s.startReceiver()
	s.waitForSavedBytes(0)
	require.NoError(t, s.cluster.Signaling[0].EndSession(t.Context(), s.id))
	sender.requireExit(1, `"scan.bin" did not complete`)
	receiver.requireExit(1, `"scan.bin" did not complete`)
	require.Empty(t, listVisibleFiles(t, s.outputDirectory))
}

func TestSendSkipsFilesAlreadySent(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	paths := []string{
		s.writeSource("blade 7 – Ø.jpg", smallFileSize),
		s.writeSource("empty", 0),
		s.writeSource("later.bin", 1),
	}
	receiver := s.startReceiver()
	s.startSender(paths[:2]...).requireExit(0, "sent empty")
	s.startSender(paths...).requireExit(0, "sent later.bin")
	waitUntil(
		t, "the receiver reports the last file",
		func() bool { return strings.Contains(receiver.readOutput(), "later.bin") },
	)
	require.NoError(t, receiver.command.Process.Signal(os.Interrupt))
	receiver.requireExit(0, "healthy, ")
	require.Equal(t, []string{"blade 7 – Ø.jpg", "empty", "later.bin"}, listVisibleFiles(t, s.outputDirectory))
	s.requireReceived("blade 7 – Ø.jpg", smallFileSize)
}

func TestSecondReceiverReplacesFirst(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	first := s.startReceiver()
	waitUntil(
		t, "the receiver waits for a sender",
		func() bool { return strings.Contains(first.readOutput(), "connecting (peer absent)") },
	)
	s.startReceiver()
	first.requireExit(1, "another program has opened the session")
}

func TestSendVerifiesNodeWithCAFile(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	server := httptest.NewUnstartedServer(
		httputil.NewSingleHostReverseProxy(
			&url.URL{Scheme: "http", Host: strings.TrimPrefix(s.cluster.ListURLs()[0], "ws://")}),
	)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	defer server.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(
		t,
		os.WriteFile(
			caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600),
	)

	source := s.writeSource("photo.jpg", smallFileSize)
	s.startReceiver()
	s.startSender(source, "--url", server.URL, "--connect-timeout", "2s").requireExit(1, "untrusted certificate")
	s.startSender(source, "--url", server.URL, "--ca-file", caFile).requireExit(0, "sent photo.jpg")
}

func TestCommandsRejectBadInput(t *testing.T) {
	t.Parallel()
	s := newCommandSession(t, sharedCluster)
	source, oversized := s.writeSource("photo.jpg", 1), s.writeSource("oversized.bin", 0)
	require.NoError(t, os.Truncate(oversized, wire.MaxFileSize+1))
	expiredTokenFile := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(expiredTokenFile, []byte("\ufeff"+issueExpiredToken(t, s.id)+"\r\n"), 0o600))
	for expectedText, args := range map[string][]string{
		"requires at least 1 arg":   {"send"},
		"no such file":              {"send", source + ".missing"},
		"is not a regular file":     {"send", s.sourceDirectory},
		"limit 2147483648":          {"send", source, oversized},
		"expected INTERFACE=COST":   {"send", source, "--uplink-cost", "metered"},
		"expected one of unmetered": {"send", source, "--uplink-cost", "lo=free"},
		"expected wss://host:port":  {"send", source, "--url", "no-scheme"},
		"holds no PEM certificate":  {"send", source, "--ca-file", source},
		"invalid token":             {"send", source, "--token", "not a token"},
		"refused the connection":    {"send", source, "--token", issueForeignToken(t, s.id)},
		"the token expired at":      {"send", source, "--token-file", expiredTokenFile},
		"not a directory":           {"receive", source},
	} {
		s.startPeer(token.RoleField, args...).requireExit(2, expectedText)
	}
	startProcess(t, nil, "receive", s.outputDirectory).requireExit(2, "--url or GALEWRIGHT_URL is required")
}
