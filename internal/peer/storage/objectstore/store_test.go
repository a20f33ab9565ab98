package objectstore_test

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/s3server"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

const (
	sessionID  = "session-1"
	transferID = 7
	content    = "aaaabbbbccccdd"
	chunkSize  = 4
	fileKey    = "files/session-1/7/site 1/scan+ü%20.bin"
)

func newFileInfo(text string) *wire.FileInfo {
	digest := sha256.Sum256([]byte(text))
	return &wire.FileInfo{Directory: "site 1", Name: "scan+ü%20.bin", Size: uint64(len(text)), ChunkSize: chunkSize, Digest: digest[:]}
}

func openSession(t *testing.T, bucket objectstore.Bucket) store.Session {
	t.Helper()
	session, err := objectstore.New(bucket).OpenSession(sessionID, wire.Role_EXPERT)
	require.NoError(t, err)
	return session
}

func openFile(t *testing.T, session store.Session, epoch wire.Epoch, text string) (store.File, wire.Ranges) {
	t.Helper()
	file, durable, err := session.OpenFile(epoch, transferID, newFileInfo(text))
	require.NoError(t, err)
	return file, durable
}

func writeAndSync(file store.File, epoch wire.Epoch, text string, indexes ...uint32) (wire.Ranges, error) {
	for _, index := range indexes {
		data := []byte(text[index*chunkSize : min(int(index+1)*chunkSize, len(text))])
		if err := file.WriteChunk(epoch, index, data, sha256.Sum256(data)); err != nil {
			return nil, err
		}
	}
	return file.Sync()
}

func storeWholeFile(t *testing.T, session store.Session, text string) store.File {
	t.Helper()
	file, _ := openFile(t, session, 1, text)
	for index := range newFileInfo(text).GetChunkCount() {
		_, err := writeAndSync(file, 1, text, index)
		require.NoError(t, err)
	}
	return file
}

func requirePublished(t *testing.T, bucket objectstore.Bucket, file store.File, key, expected string) {
	t.Helper()
	require.NoError(t, file.Verify())
	location, err := file.Publish(9)
	require.NoError(t, err)
	require.Equal(t, bucket.FormatLocation(key), location)
	size, err := bucket.GetObjectSize(t.Context(), key)
	require.NoError(t, err)
	actual := make([]byte, size)
	if size > 0 {
		require.NoError(t, bucket.ReadObject(t.Context(), key, 0, actual))
	}
	require.Equal(t, expected, string(actual))
}

func listKeys(t *testing.T, bucket objectstore.Bucket, part string) []string {
	t.Helper()
	sizes, err := bucket.ListObjects(t.Context(), "")
	require.NoError(t, err)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(key string) bool { return !strings.Contains(key, part) })
}

func loadState(t *testing.T, session store.Session) string {
	t.Helper()
	state, err := session.LoadState()
	require.NoError(t, err)
	return string(state)
}

var bucketTests = map[string]func(*testing.T, objectstore.Bucket){
	"the bucket passes its check": func(t *testing.T, bucket objectstore.Bucket) {
		require.NoError(t, objectstore.CheckBucket(t.Context(), bucket))
		require.Empty(t, listKeys(t, bucket, ""))
	},
	"a successor continues, and its predecessor changes nothing": func(t *testing.T, bucket objectstore.Bucket) {
		first := openSession(t, bucket)
		require.Empty(t, loadState(t, first))
		require.False(t, store.IsStateStale(first))
		require.NoError(t, first.SaveState([]byte("unmuted")))
		require.NoError(t, first.SaveState([]byte("muted")))
		staleFile, _ := openFile(t, first, 1, content)
		saved, err := writeAndSync(staleFile, 1, content, 3, 1)
		require.NoError(t, err)

		second := openSession(t, bucket)
		require.True(t, store.IsStateStale(second))
		_, err = writeAndSync(staleFile, 1, "xxxxxxxxxxxxxx", 0)
		require.ErrorIs(t, err, store.ErrReplaced)
		require.True(t, store.IsReplaced(first))
		require.ErrorIs(t, first.RemoveFile(transferID), store.ErrReplaced)
		require.ErrorIs(t, first.MarkEnded(), store.ErrReplaced)

		third := openSession(t, bucket)
		require.ErrorIs(t, second.SaveState([]byte("late")), store.ErrReplaced)
		require.Equal(t, "muted", loadState(t, third))
		file, durable := openFile(t, third, 2, content)
		require.Equal(t, saved, durable)
		_, err = file.Publish(2)
		require.ErrorIs(t, err, store.ErrDigestMismatch)
		_, err = writeAndSync(file, 2, content, 0, 2)
		require.NoError(t, err)
		requirePublished(t, bucket, file, fileKey, content)
		require.NoError(t, third.RemoveFile(transferID))
		require.Empty(t, listKeys(t, bucket, ".chunks"))
		require.Equal(t, []string{fileKey}, listKeys(t, bucket, "files/"))
	},
	"a stale epoch or handle writes nothing": func(t *testing.T, bucket objectstore.Bucket) {
		session := openSession(t, bucket)
		staleFile, _ := openFile(t, session, 1, content)
		require.NoError(t, staleFile.WriteChunk(1, 0, []byte("xxxx"), sha256.Sum256([]byte("xxxx"))))
		file, _ := openFile(t, session, 3, content)
		_, err := staleFile.Sync()
		require.ErrorIs(t, err, store.ErrStaleEpoch)
		_, err = writeAndSync(file, 2, content, 0)
		require.ErrorIs(t, err, store.ErrStaleEpoch)
		_, _, err = session.OpenFile(2, transferID, newFileInfo(content))
		require.ErrorIs(t, err, store.ErrStaleEpoch)
		require.Empty(t, listKeys(t, bucket, ".chunks"))
	},
	"concurrent instances get one store ID and distinct start counts": func(t *testing.T, bucket objectstore.Bucket) {
		var storeIDs sync.Map
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				session, err := objectstore.New(bucket).OpenSession(sessionID, wire.Role_EXPERT)
				if err != nil {
					assert.ErrorIs(t, err, store.ErrReplaced)
					return
				}
				storeID, startCount := session.GetIdentity()
				_, isRepeated := storeIDs.LoadOrStore(startCount, storeID)
				assert.False(t, isRepeated)
			})
		}
		group.Wait()
		expectedID, startCount := openSession(t, bucket).GetIdentity()
		require.EqualValues(t, 9, startCount)
		for _, storeID := range storeIDs.Range {
			require.Equal(t, expectedID, storeID)
		}
	},
	"wrong bytes are not published": func(t *testing.T, bucket objectstore.Bucket) {
		file, _ := openFile(t, openSession(t, bucket), 1, content)
		_, err := writeAndSync(file, 1, "aaaabbbbccccdX", 0, 1, 2, 3)
		require.NoError(t, err)
		require.ErrorIs(t, file.Verify(), store.ErrDigestMismatch)
		_, err = file.Publish(1)
		require.ErrorIs(t, err, store.ErrDigestMismatch)
		require.Empty(t, listKeys(t, bucket, "files/"))
	},
	"a deleted record fails the verification, and a successor lacks its chunk": func(t *testing.T, bucket objectstore.Bucket) {
		file := storeWholeFile(t, openSession(t, bucket), content)
		require.NoError(t, bucket.DeleteObjects(t.Context(), listKeys(t, bucket, ".chunks.2-3")))
		require.ErrorIs(t, file.Verify(), store.ErrDigestMismatch)
		_, durable := openFile(t, openSession(t, bucket), 1, content)
		require.Equal(t, wire.Ranges{{Start: 0, End: 2}, {Start: 3, End: 4}}, durable)
	},
	"an empty file is published": func(t *testing.T, bucket objectstore.Bucket) {
		requirePublished(t, bucket, storeWholeFile(t, openSession(t, bucket), ""), fileKey, "")
	},
	"scattered chunks are published in order": func(t *testing.T, bucket objectstore.Bucket) {
		text := strings.Repeat("0123456789abc", 31)
		file, _ := openFile(t, openSession(t, bucket), 1, text)
		var indexesByParity [2][]uint32
		for index := range newFileInfo(text).GetChunkCount() {
			indexesByParity[index%2] = append(indexesByParity[index%2], index)
		}
		for _, indexes := range indexesByParity {
			_, err := writeAndSync(file, 1, text, indexes...)
			require.NoError(t, err)
		}
		file, _ = openFile(t, openSession(t, bucket), 1, text)
		requirePublished(t, bucket, file, fileKey, text)
	},
	"a reused ID replaces no file": func(t *testing.T, bucket objectstore.Bucket) {
		session := openSession(t, bucket)
		requirePublished(t, bucket, storeWholeFile(t, session, content), fileKey, content)
		const otherContent = "eeeeffffgggghh"
		isPublished, err := objectstore.IsPublished(t.Context(), bucket, sessionID, transferID, newFileInfo(otherContent))
		require.NoError(t, err)
		require.False(t, isPublished)
		session = openSession(t, bucket)
		require.NoError(t, session.RemoveFile(transferID))
		requirePublished(t, bucket, storeWholeFile(t, session, otherContent), strings.Replace(fileKey, "/7/", "/7.2/", 1), otherContent)
		for _, text := range []string{content, otherContent} {
			isPublished, err = objectstore.IsPublished(t.Context(), bucket, sessionID, transferID, newFileInfo(text))
			require.NoError(t, err)
			require.True(t, isPublished)
		}
	},
	"a file that the user has moved is not published again": func(t *testing.T, bucket objectstore.Bucket) {
		requirePublished(t, bucket, storeWholeFile(t, openSession(t, bucket), content), fileKey, content)
		require.NoError(t, bucket.DeleteObjects(t.Context(), []string{fileKey}))
		file, durable := openFile(t, openSession(t, bucket), 1, content)
		require.Equal(t, newFileInfo(content).ListChunks(), durable)
		require.NoError(t, file.Verify())
		_, err := store.Withhold(file, 1)
		require.ErrorIs(t, err, store.ErrPublished)
		location, err := file.Publish(1)
		require.NoError(t, err)
		require.Equal(t, bucket.FormatLocation(fileKey), location)
		require.Empty(t, listKeys(t, bucket, "scan"))
	},
	"the end deletes chunks and keeps a withheld file": func(t *testing.T, bucket objectstore.Bucket) {
		session := openSession(t, bucket)
		_, err := store.Withhold(storeWholeFile(t, session, content), 1)
		require.NoError(t, err)
		partial, _, err := session.OpenFile(1, transferID+1, newFileInfo(content))
		require.NoError(t, err)
		_, err = writeAndSync(partial, 1, content, 0)
		require.NoError(t, err)
		require.NoError(t, session.MarkEnded())
		require.Empty(t, listKeys(t, bucket, ".chunks"))
		require.Equal(t, []string{strings.Replace(fileKey, "files", "withheld", 1)}, listKeys(t, bucket, "scan"))
	},
}

func runBucketTests(t *testing.T, newBucket func() objectstore.Bucket) {
	for name, test := range bucketTests {
		t.Run(name, func(t *testing.T) { test(t, newBucket()) })
	}
}

func TestStoreInMemory(t *testing.T) {
	runBucketTests(t, func() objectstore.Bucket { return newMemoryBucket() })
}

func TestStoreOnS3(t *testing.T) {
	server := s3server.Start(t)
	runBucketTests(t, func() objectstore.Bucket { return server.NewBucket() })
	t.Run("concurrent writers create a key once", func(t *testing.T) {
		bucket := server.NewBucket()
		for range 10 {
			require.NoError(t, objectstore.CheckBucket(t.Context(), bucket))
		}
	})
}

func TestBucketThatIgnoresTheConditionIsRefused(t *testing.T) {
	bucket := newMemoryBucket()
	bucket.ignoresCondition = true
	require.ErrorIs(t, objectstore.CheckBucket(t.Context(), bucket), objectstore.ErrUnsuitableBucket)
}

func TestStateOfAnEndedSessionExpiresDespiteLaterJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := newMemoryBucket()
		require.NoError(t, openSession(t, bucket).SaveState([]byte("left")))
		time.Sleep(2 * store.EndedRetention)
		for range 3 {
			session := openSession(t, bucket)
			require.Equal(t, "left", loadState(t, session))
			require.NoError(t, session.MarkEnded())
			time.Sleep(store.EndedRetention * 2 / 5)
		}
		require.Empty(t, loadState(t, openSession(t, bucket)))
	})
}

// A lifecycle rule deletes the oldest objects first, and a fence is older than its instance's records.
func TestRecordsThatOutliveTheirFenceVoidNoLaterWrite(t *testing.T) {
	bucket := newMemoryBucket()
	expired := openSession(t, bucket)
	for range 5 {
		require.NoError(t, expired.SaveState([]byte("expired")))
	}
	require.NoError(t, expired.MarkEnded())
	require.NoError(t, bucket.DeleteObjects(t.Context(), slices.Concat(listKeys(t, bucket, "instances/"), listKeys(t, bucket, ".base"))))

	session := openSession(t, bucket)
	require.NoError(t, session.SaveState([]byte("current")))
	file, _ := openFile(t, session, 1, content)
	saved, err := writeAndSync(file, 1, content, 1)
	require.NoError(t, err)

	successor := openSession(t, bucket)
	_, durable := openFile(t, successor, 1, content)
	assert.Equal(t, saved, durable)
	assert.Equal(t, "current", loadState(t, successor))
}

func TestRecordsOfAnotherFileWithTheSameIDAreIgnored(t *testing.T) {
	const otherContent = "eeeeffffgggghh"
	for _, isPublished := range []bool{false, true} {
		bucket, expectedKey := newMemoryBucket(), fileKey
		if earlier := storeWholeFile(t, openSession(t, bucket), content); isPublished {
			requirePublished(t, bucket, earlier, fileKey, content)
			expectedKey = strings.Replace(fileKey, "/7/", "/7.2/", 1)
		}
		session := openSession(t, bucket)
		_, durable := openFile(t, session, 1, otherContent)
		if assert.Empty(t, durable, "isPublished is %v", isPublished) {
			requirePublished(t, bucket, storeWholeFile(t, session, otherContent), expectedKey, otherContent)
		}
	}
}
