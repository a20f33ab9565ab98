//go:build unix

package filesystem

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenameUnderLockNeverReplacesFile(t *testing.T) {
	const contenderCount = 16
	directory := t.TempDir()
	var contenders sync.WaitGroup
	var refusedCount atomic.Int32
	for index := range contenderCount {
		path := filepath.Join(directory, strconv.Itoa(index))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		contenders.Go(func() {
			if errors.Is(renameUnderLock(path, filepath.Join(directory, "published")), os.ErrExist) {
				refusedCount.Add(1)
			}
		})
	}
	contenders.Wait()
	require.EqualValues(t, contenderCount-1, refusedCount.Load())
	require.FileExists(t, filepath.Join(directory, "published"))
}
