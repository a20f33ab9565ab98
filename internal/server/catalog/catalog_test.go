package catalog_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/catalogtest"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/server/catalog"
)

var survey = catalog.CallKey{ID: "survey", CreatedAtMs: 1000}

func openBucket(t *testing.T) objectstore.Bucket {
	bucket, err := directorybucket.Open(t.TempDir())
	require.NoError(t, err)
	return bucket
}

func listKeys(t *testing.T, bucket objectstore.Bucket, prefix string) []string {
	sizes, err := bucket.ListObjects(t.Context(), prefix)
	require.NoError(t, err)
	return slices.Sorted(maps.Keys(sizes))
}

func listFiles(t *testing.T, bucket objectstore.Bucket, call catalog.CallKey) []catalog.FileKey {
	files, err := catalog.New(bucket).ListFiles(t.Context(), call)
	require.NoError(t, err)
	return files
}

func TestPublishedFileIsListedUnderTheDocumentedKeys(t *testing.T) {
	bucket, content := openBucket(t), strings.Repeat("0123456", 400_000)
	file := catalogtest.StoreFile(t, bucket, survey, 7, content)
	require.Equal(t, []string{"calls/survey/1000/catalog/" + file.ID.String() + ".json"}, listKeys(t, bucket, "calls/survey/1000/catalog/"))
	require.Equal(t, []catalog.FileKey{file}, listFiles(t, bucket, survey))
	require.Empty(t, listFiles(t, bucket, catalog.CallKey{ID: "survey", CreatedAtMs: 100}), "another call with the ID")

	entry, reader, err := catalog.New(bucket).OpenFile(t.Context(), file)
	require.NoError(t, err)
	require.Equal(t, "calls/survey/1000/files/ana.leg/7/scan ü.html", entry.Key)
	require.True(t, catalogtest.DescribeFile(content).EqualVT(entry.BuildFileInfo()))
	for _, offset := range []int64{1<<20 + 5, 0, 1<<20 - 1} {
		actual, err := io.ReadAll(io.NewSectionReader(reader, offset, reader.Size()))
		require.NoError(t, err)
		require.True(t, content[offset:] == string(actual), "content from offset %d", offset)
	}
}

func TestReplacedSFUNeitherWritesNorTakesTheFenceBack(t *testing.T) {
	bucket, info := openBucket(t), catalogtest.DescribeFile("abc")
	replaced, lateStarter, current := catalogtest.NewUploads(bucket, survey, 1), catalogtest.NewUploads(bucket, survey, 2), catalogtest.NewUploads(bucket, survey, 3)
	replacedFile := catalogtest.WriteFile(t, replaced, 7, "abc")
	file, durable, err := current.OpenFile(2, 7, info)
	require.NoError(t, err)
	require.Equal(t, info.ListChunks(), durable)

	_, err = replacedFile.Publish(1)
	require.ErrorIs(t, err, store.ErrReplaced)
	require.ErrorIs(t, replaced.RemoveFile(7), store.ErrReplaced)
	require.ErrorIs(t, lateStarter.RemoveFile(7), store.ErrReplaced)
	require.Empty(t, listFiles(t, bucket, survey))
	_, err = file.Publish(2)
	require.NoError(t, err)
	require.Len(t, listFiles(t, bucket, survey), 1)
}

// fullBucket refuses the creation of each key that contains refusedPart.
type fullBucket struct {
	objectstore.Bucket
	refusedPart string
}

func (b *fullBucket) CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	if strings.Contains(key, b.refusedPart) {
		return errors.New("the bucket is full")
	}
	return b.Bucket.CreateObject(ctx, key, content, size, digest)
}

func TestFailureOfAnyWriteHoldsTheTransferUntilItsFileIsListed(t *testing.T) {
	bucket := &fullBucket{Bucket: openBucket(t)}
	uploads := catalogtest.NewUploads(bucket, survey, 1)
	for _, bucket.refusedPart = range []string{"/open/", "/instances/", ".base"} {
		_, _, err := uploads.OpenFile(1, 7, catalogtest.DescribeFile("abc"))
		require.ErrorIs(t, err, store.ErrUnreadable, bucket.refusedPart)
	}
	bucket.refusedPart = "nothing"
	file := catalogtest.WriteFile(t, uploads, 7, "abc")
	for _, bucket.refusedPart = range []string{".publishing", "/files/", ".location", "/catalog/"} {
		_, err := file.Publish(1)
		require.ErrorIs(t, err, store.ErrUnreadable, bucket.refusedPart)
	}
	file, _, err := catalogtest.NewUploads(bucket.Bucket, survey, 2).OpenFile(1, 7, catalogtest.DescribeFile("abc"))
	require.NoError(t, err)
	_, err = file.Publish(1)
	require.NoError(t, err)
	require.Len(t, listFiles(t, bucket, survey), 1)
}

func sweepBucket(t *testing.T, bucket objectstore.Bucket, now, retention time.Duration, isGone bool) {
	require.NoError(t, catalog.New(bucket).DeleteExpiredData(t.Context(), catalog.Sweep{
		Now: time.UnixMilli(now.Milliseconds()), Retention: retention,
		IsGone: func(_ context.Context, call catalog.CallKey) (bool, error) { return isGone && call == survey, nil },
	}))
}

func TestLateWriteDoesNotRestoreADeletedFile(t *testing.T) {
	bucket := openBucket(t)
	stored, file := catalog.New(bucket), catalogtest.StoreFile(t, bucket, survey, 7, "abc")
	entry, err := stored.ReadEntry(t.Context(), file)
	require.NoError(t, err)
	require.NoError(t, stored.DeleteFiles(t.Context(), []catalog.FileKey{file}))
	_, _, err = stored.OpenFile(t.Context(), file)
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, objectstore.CreateObject(t.Context(), bucket, entry.Key, []byte("abc")))
	require.NoError(t, stored.AddEntry(t.Context(), survey, entry))
	require.Empty(t, listFiles(t, bucket, survey))
	sweepBucket(t, bucket, 0, 0, true)
	require.Equal(t, []string{"calls/survey/1000/catalog/" + file.ID.String() + ".deleted"}, listKeys(t, bucket, "calls/"))
}

func TestSweepDeletesChunksWithTheCallAndFilesAfterTheRetention(t *testing.T) {
	const retention = 30 * 24 * time.Hour
	bucket, successor := openBucket(t), catalog.CallKey{ID: "survey", CreatedAtMs: 10000}
	catalogtest.StoreFile(t, bucket, survey, 7, "abc")
	catalogtest.StoreFile(t, bucket, successor, 7, "def")
	catalogtest.WriteFile(t, catalogtest.NewUploads(bucket, survey, 2), 8, "unfinished")
	allKeys, successorKeys := listKeys(t, bucket, "calls/"), listKeys(t, bucket, "calls/survey/10000/")

	sweepBucket(t, bucket, 2*retention, retention, false)
	require.Equal(t, allKeys, listKeys(t, bucket, "calls/"), "while the registry has the call")
	sweepBucket(t, bucket, 2*retention, retention, true)
	sweepBucket(t, bucket, 3*retention-time.Second, retention, true)
	sweepBucket(t, bucket, 9*retention, 0, true)
	sweepBucket(t, bucket, 9*retention, retention, false)
	require.Len(t, listKeys(t, bucket, "calls/survey/1000/"), 2, "the entry and the content")
	sweepBucket(t, bucket, 3*retention, retention, true)
	require.Equal(t, successorKeys, listKeys(t, bucket, "calls/"))
	require.Equal(t, []string{".galewright/v1/open/survey/10000"}, listKeys(t, bucket, ".galewright/"))
}
