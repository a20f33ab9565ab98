package signaling_test

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/server/signaling"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

// Three nodes of commit c525ea2 wrote the disks and were killed. The session
// "finished" is in their snapshots, and the session "partial" in their logs.
func TestFormat1DisksOpenAndTheirTransferContinues(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/format1_disks.zip")
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	cluster := signalingtest.Start(t, 3, func(config *signaling.Config) {
		config.ClusterID, config.ShardCount, config.Bootstrap = "upgrade", 2, false
		config.FS, config.Directory = nil, filepath.Join(directory, fmt.Sprint(config.ID))
	})
	finished, err := cluster.GetNode(1).InspectSession(t.Context(), "finished")
	require.NoError(t, err)
	require.Equal(t, wire.Reason_USER_LEFT, finished.State.EndReason)
	require.Equal(t, wire.TransferState_TRANSFER_COMPLETED, finished.State.Transfers[0].State)

	partial, err := cluster.GetNode(2).InspectSession(t.Context(), "partial")
	require.NoError(t, err)
	transfer, hello := partial.State.Transfers[0], cluster.NewHello("partial", token.RoleExpert)
	require.Equal(t, "large.bin", transfer.File.Name)
	hello.Instance.StoreId, hello.Instance.StartCount, hello.SessionKnown = transfer.StoreId, 2, true
	expert := cluster.Connect(3, hello)
	expert.WaitForGrant(func(grant *wire.Grant) bool { return grant != nil })
	expert.Call(registrytest.NewChanges(registrytest.NewSave(transfer.Id, 9, 10)))
	partial, err = cluster.GetNode(2).InspectSession(t.Context(), "partial")
	require.NoError(t, err)
	require.Equal(t, []*wire.ChunkRange{{End: 10}}, partial.State.Transfers[0].Saved)
}
