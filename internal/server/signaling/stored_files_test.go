package signaling_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/harness/signalingtest"
	"github.com/galewright/galewright/internal/harness/testsupport"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/signaling"
)

func TestClusterThatAwaitsARestoreDeletesNoSavedChunk(t *testing.T) {
	t.Parallel()
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	catalogtest.WriteFile(t, catalogtest.NewUploads(bucket, catalog.CallKey{ID: "survey", CreatedAtMs: 1}, 1), 7, "saved")
	countObjects := func() int {
		sizes, err := bucket.ListObjects(t.Context(), "calls/")
		require.NoError(t, err)
		return len(sizes)
	}
	node := signalingtest.Start(t, 1, useOneShard, func(config *signaling.Config) { config.Storage.Bucket = bucket }).GetNode(1)
	savedCount := countObjects()
	testsupport.WaitUntil(t, "a sweep has asked the empty registry", func() bool {
		err := node.GetFiles().DeleteExpiredData(t.Context(), time.Now())
		require.Equal(t, savedCount, countObjects(), "the sweep deleted the chunks of a call that a backup may hold")
		return errors.Is(err, signaling.ErrCallNotFound)
	})

	_, err = node.CreateSession(t.Context(), "first")
	require.NoError(t, err)
	testsupport.WaitUntil(t, "a sweep succeeds", func() bool { return node.GetFiles().DeleteExpiredData(t.Context(), time.Now()) == nil })
	require.Zero(t, countObjects())
}
