package transferio_test

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/chunkstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/wire"
)

// plainSession hides the method Withhold, as an application's own store does.
type plainSession struct{ store.Session }

func (s plainSession) OpenFile(epoch wire.Epoch, id wire.TransferID, info *wire.FileInfo) (store.File, wire.Ranges, error) {
	file, durable, err := s.Session.OpenFile(epoch, id, info)
	return struct{ store.File }{file}, durable, err
}

func TestWithheldFileOutlastsItsSessionAndAPublishedOneStaysPublished(t *testing.T) {
	content := []byte("scan")
	digest := sha256.Sum256(content)
	for _, test := range []struct {
		isPlain                 bool
		firstKind, expectedKind transfer.OperationKind
		expectedPath            string
	}{
		{false, transfer.WithholdFile, transfer.WithholdFile, ".galewright/withheld/7/scan.bin"},
		{true, transfer.WithholdFile, transfer.WithholdFile, "withheld/7/scan.bin"},
		{false, transfer.PublishFile, transfer.PublishFile, "scan.bin"},
	} {
		directory := t.TempDir()
		session, err := chunkstore.New(directory).OpenSession("call", wire.Role_EXPERT)
		require.NoError(t, err)
		if test.isPlain {
			session = plainSession{session}
		}
		executor := transferio.NewExecutor(session, nil)
		var result transfer.Result
		// The second half repeats the first, as after a crash.
		for _, kind := range []transfer.OperationKind{
			transfer.OpenFile, transfer.StoreChunks, transfer.VerifyFile, test.firstKind,
			transfer.OpenFile, transfer.VerifyFile, transfer.WithholdFile,
		} {
			result = executor.Execute(transfer.Operation{
				Kind: kind, Transfer: 7, Chunks: []transfer.Chunk{{Data: content, Digest: digest}},
				File: &wire.FileInfo{Name: "scan.bin", Size: uint64(len(content)), Digest: digest[:], ChunkSize: wire.ChunkSize},
			})
			require.NoError(t, result.Err)
		}
		require.Equal(t, test.expectedKind, result.Kind)
		require.Equal(t, filepath.Join(directory, test.expectedPath), result.Location)
		require.NoError(t, executor.Execute(transfer.Operation{Kind: transfer.RemoveFile, Transfer: 7}).Err)
		require.NoError(t, session.MarkEnded())
		require.NoError(t, session.Close())
		stored, err := os.ReadFile(result.Location)
		require.NoError(t, err)
		require.Equal(t, content, stored)
	}
}
