package acceptance

import (
	"archive/zip"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// testdata/upgrade/generate.go describes the stores. A store of cea17701 knows when its session was created, so it
// resumes only with its own registry. The rolling upgrade in test/deployment covers that.
func TestStoresOfPreviousReleaseResume(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"c525ea2", "a457f88", "bfc521f"} {
		t.Run(release, func(t *testing.T) { checkStoresResume(t, release) })
	}
}

func checkStoresResume(t *testing.T, release string) {
	const fileSize, minSavedSize = 1 << 20, 6 * wire.ChunkSize
	archive, err := zip.OpenReader("testdata/upgrade/" + release + ".zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))

	// The stores know their session, so they would not create it.
	s := newCommandSession(t, startCluster(t, localcluster.Settings{}))
	s.id = "upgrade"
	creator := s.connectPeer(token.RoleField, client.Config{})
	inspectSession(t, s.cluster, s.id)
	require.NoError(t, creator.Close())

	var progresses eventLog[client.Progress]
	var settings eventLog[client.Settings]
	content := strings.NewReader(strings.Repeat("upgrade", fileSize))
	s.connectPeer(token.RoleField, client.Config{
		Store:      client.NewDirectoryStore(filepath.Join(directory, "field")),
		OpenSource: func(string) (io.ReaderAt, error) { return content, nil },
	})
	expert := s.connectPeer(token.RoleExpert, client.Config{
		Store:  client.NewDirectoryStore(filepath.Join(directory, "expert")),
		Events: client.Events{TransferProgressed: progresses.record, SettingsChanged: settings.record},
	})
	waitUntil(
		t, "the transfer completes", func() bool { return progresses.getLast().State == client.TransferCompleted },
	)
	waitUntil(t, "the offline mute binds", func() bool { return settings.getLast().Remote.GetMuted() })
	require.LessOrEqual(t, expert.GetStatistics().ReceivedBytes, uint64(fileSize-minSavedSize))
	require.Equal(t, []string{"finished.txt", "half.bin"}, listVisibleFiles(t, filepath.Join(directory, "expert")))
	requireContent(t, io.NewSectionReader(content, 0, fileSize), progresses.getLast().Location)
}
