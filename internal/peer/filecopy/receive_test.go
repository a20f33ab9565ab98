package filecopy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

func TestFileIsMissingUnlessItsContentOrItsReplacementArrived(t *testing.T) {
	buildTransfer := func(state client.TransferState, digest string) client.Progress {
		return client.Progress{
			ID: client.TransferID(state), State: state, File: &client.FileInfo{Name: "photo.jpg", Digest: []byte(digest)},
		}
	}
	failed, cancelled := buildTransfer(client.TransferFailed, "a"), buildTransfer(client.TransferCancelled, "a")
	same, other := buildTransfer(client.TransferCompleted, "a"), buildTransfer(client.TransferCompleted, "b")
	replacement := buildTransfer(client.TransferCompleted, "b")
	replacement.File.Replaces = failed.ID
	outgoing := same
	outgoing.Outgoing = true
	for name, test := range map[string]struct {
		transfers     []client.Progress
		expectedCount int
	}{
		"failed, then the same content":    {[]client.Progress{failed, same}, 0},
		"failed, then other content":       {[]client.Progress{failed, other}, 1},
		"failed, then replaced":            {[]client.Progress{failed, replacement}, 0},
		"failed, and sent the other way":   {[]client.Progress{failed, outgoing}, 1},
		"cancelled, then other content":    {[]client.Progress{cancelled, other}, 1},
		"cancelled after the same content": {[]client.Progress{same, cancelled}, 0},
		"cancelled after other content":    {[]client.Progress{other, cancelled}, 1},
	} {
		require.Len(t, listMissingFiles(test.transfers), test.expectedCount, name)
	}
}
