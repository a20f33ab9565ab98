package transferio_test

import (
	"io"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/engine/transfer"
	"github.com/galewright/galewright/internal/peer/storage/transferio"
	"github.com/galewright/galewright/internal/wire"
)

type disconnectedSource struct{}

func (disconnectedSource) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestSourceIsReopenedAfterItsDiskIsReconnected(t *testing.T) {
	var source io.ReaderAt = disconnectedSource{}
	var openErr error
	executor := transferio.NewExecutor(nil, func(wire.TransferID) (io.ReaderAt, error) { return source, openErr })
	read := transfer.Operation{
		Kind: transfer.ReadSource, Transfer: 1, File: &wire.FileInfo{Size: 4, ChunkSize: 4}, Chunks: []transfer.Chunk{{}},
	}
	require.ErrorIs(t, executor.Execute(read).Err, syscall.EIO)

	openErr = fs.ErrNotExist
	err := executor.Execute(read).Err
	require.Error(t, err)
	require.NotErrorIs(t, err, transfer.ErrSourceMissing, "the disk is only unmounted")

	source, openErr = strings.NewReader("data"), nil
	result := executor.Execute(read)
	require.NoError(t, result.Err)
	require.Equal(t, "data", string(result.Chunks[0].Data))

	executor.Execute(transfer.Operation{Kind: transfer.CloseSource, Transfer: 1})
	openErr = fs.ErrNotExist
	require.ErrorIs(t, executor.Execute(read).Err, transfer.ErrSourceMissing)
}
