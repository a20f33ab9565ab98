package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputDirectoryFollowsALinkBeforeItsParent(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Mkdir(target, 0o700))
	require.NoError(t, os.Symlink(target, link))
	pool := &receiverPool{outputDirectory: link + "/../new/inbox/"}
	require.NoError(t, pool.resumeReceivers(t.Context()))
	require.DirExists(t, filepath.Join(filepath.Dir(target), "new", "inbox", pendingDirectoryName))
}
