package directorybucket_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
)

func openBucket(t *testing.T) (bucket *directorybucket.Bucket, directory string) {
	directory = filepath.Join(t.TempDir(), "bucket")
	bucket, err := directorybucket.Open(directory)
	require.NoError(t, err)
	return bucket, directory
}

func TestBucketIsSuitableAndKeepsNothingOfADeletedOrIncompleteObject(t *testing.T) {
	bucket, directory := openBucket(t)
	require.NoError(t, objectstore.CheckBucket(t.Context(), bucket))
	require.Error(t, bucket.CreateObject(t.Context(), "a/b", strings.NewReader("abc"), 4, sha256.Sum256(nil)))
	require.ErrorIs(t, objectstore.CreateObject(t.Context(), bucket, "../outside", nil), fs.ErrInvalid)
	remaining, err := fs.Glob(os.DirFS(directory), "*/*")
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestWritersSurviveTheRemovalOfTheirDirectory(t *testing.T) {
	bucket, _ := openBucket(t)
	var writers errgroup.Group
	for writer := range 4 {
		writers.Go(func() (err error) {
			key := fmt.Sprint("a/b/c/", writer)
			for round := 0; round < 20 && err == nil; round++ {
				if err = objectstore.CreateObject(t.Context(), bucket, key, []byte("x")); err == nil {
					err = bucket.DeleteObjects(t.Context(), []string{key})
				}
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
}

func TestMissingBucketIsNotAnEmptyOne(t *testing.T) {
	bucket, directory := openBucket(t)
	require.NoError(t, os.RemoveAll(directory))
	_, sizeErr := bucket.GetObjectSize(t.Context(), "a/b")
	_, listErr := bucket.ListObjects(t.Context(), "a/")
	for _, err := range []error{
		sizeErr, listErr, bucket.ReadObject(t.Context(), "a/b", 0, make([]byte, 1)),
		bucket.DeleteObjects(t.Context(), []string{"a/b"}), objectstore.CreateObject(t.Context(), bucket, "a/b"),
	} {
		require.ErrorContains(t, err, "is not available")
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
}

// The file system is unmounted, and another node of the host then starts on the empty mount point.
func TestBucketDoesNotContinueInAnotherDirectoryWithItsPath(t *testing.T) {
	bucket, directory := openBucket(t)
	require.NoError(t, objectstore.CreateObject(t.Context(), bucket, "a/saved", []byte("abc")))
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	_, err := directorybucket.Open(directory)
	require.NoError(t, err)
	require.ErrorContains(t, objectstore.CreateObject(t.Context(), bucket, "a/next", []byte("abc")), "is not available")
	_, err = bucket.GetObjectSize(t.Context(), "a/saved")
	require.ErrorContains(t, err, "is not available")
	_, err = bucket.ListObjects(t.Context(), "a/")
	require.ErrorContains(t, err, "is not available")

	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".unmounted", directory)))
	require.NoError(t, objectstore.CreateObject(t.Context(), bucket, "a/next", []byte("abc")))
}
