package filecopy

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

func TestOnlyACancellationThatPrecedesTheRunIsRepeated(t *testing.T) {
	// A transfer has the state 0 until the registry's record arrives.
	for name, test := range map[string]struct {
		states   []client.TransferState
		expected bool
	}{
		"cancelled before the run":           {[]client.TransferState{client.TransferCancelled}, true},
		"cancelled before the offer's reply": {[]client.TransferState{0, client.TransferCancelled}, false},
		"cancelled while active":             {[]client.TransferState{0, client.TransferActive, client.TransferCancelled}, false},
	} {
		b := batch{peer: newPeer(Config{Results: io.Discard})}
		for _, state := range test.states {
			b.transferProgressedLocked(client.Progress{ID: 1, Outgoing: true, State: state, File: &client.FileInfo{}})
		}
		require.Equal(t, test.expected, b.needsNewAttempt(b.transfers[1]), name)
	}
}

func TestParentOfASymbolicLinkIsThatOfItsTarget(t *testing.T) {
	root := t.TempDir()
	for _, directory := range []string{"home", "card"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, directory, "photos"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, directory, "photos", "a.jpg"), []byte(directory), 0o600))
	}
	link := filepath.Join(root, "home", "scans")
	require.NoError(t, os.Mkdir(filepath.Join(root, "card", "scans"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(root, "card", "scans"), link))
	t.Chdir(link)
	for argument, expectedPath := range map[string]string{
		"../photos/a.jpg": "a.jpg", link + "/../photos/a.jpg": "a.jpg", "../photos": "photos/a.jpg",
		"./../scans/../photos/": "photos/a.jpg", "..": "card/photos/a.jpg",
	} {
		sources, err := listSources([]string{argument}, true)
		require.NoError(t, err, argument)
		require.Len(t, sources, 1, argument)
		require.Equal(t, expectedPath, sources[0].getSentPath(), argument)
		source, err := client.NewFileSource(sources[0].path)
		require.NoError(t, err, argument)
		content, err := os.ReadFile(source.Locator)
		require.NoError(t, err, argument)
		require.Equal(t, "card", string(content), argument)
	}

	session, err := client.NewDirectoryStore(link+"/../inbox").OpenSession("session", client.Expert)
	require.NoError(t, err)
	require.NoError(t, session.Close())
	require.DirExists(t, filepath.Join(root, "card", "inbox"))
}
