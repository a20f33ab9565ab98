package objectstore_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/peer/storage/store"
	"github.com/galewright/galewright/internal/wire"
)

// newFaultyBucket delays each request and each answer, sometimes for long. It loses some answers, and executes
// some requests long after it has reported their failure. It needs virtual time.
func newFaultyBucket(bucket objectstore.Bucket, random *rand.Rand, lateRequests *sync.WaitGroup) objectstore.Bucket {
	drawDelay := func() time.Duration {
		if random.IntN(12) == 0 {
			return time.Duration(random.Int64N(int64(3 * time.Second)))
		}
		return time.Duration(random.Int64N(int64(20 * time.Millisecond)))
	}
	return interceptedBucket{bucket, func(key string, request func() error) error {
		time.Sleep(drawDelay())
		switch fault := random.IntN(25); {
		case fault == 0:
			return errInjected
		case fault == 1 && strings.Contains(key, "/records/") && !strings.HasSuffix(key, "/"):
			delay := time.Duration(random.Int64N(int64(5 * time.Second)))
			lateRequests.Go(func() {
				time.Sleep(delay)
				_ = request()
			})
			return errInjected
		case fault == 2:
			_ = request()
			return errInjected
		}
		defer time.Sleep(drawDelay())
		return request()
	}}
}

// instanceHistory is what one instance has found and written.
type instanceHistory struct {
	startCount uint64
	// A state is the number of its write, which rises over all instances. 0 is none.
	loadedState, acknowledgedState   int
	attemptedStates                  []int
	loadedChunks, acknowledgedChunks wire.Ranges
	attemptedChunks                  wire.Ranges
	isLoaded                         bool
}

// runInstance writes states and chunks, and publishes the file, until the instance is replaced or has done stepCount steps.
func runInstance(t *testing.T, bucket objectstore.Bucket, random *rand.Rand, text string, stepCount int) (history instanceHistory) {
	session, err := objectstore.New(bucket).OpenSession(sessionID, wire.Role_EXPERT)
	if err != nil {
		assert.True(t, errors.Is(err, store.ErrReplaced) || errors.Is(err, store.ErrUnreadable), err)
		return history
	}
	_, history.startCount = session.GetIdentity()
	state, err := session.LoadState()
	if err != nil {
		return history
	}
	info := newFileInfo(text)
	file, durable, err := session.OpenFile(1, transferID, info)
	assert.NoError(t, err)
	history.loadedState, _ = strconv.Atoi(string(state))
	history.isLoaded, history.loadedChunks, history.acknowledgedState, history.acknowledgedChunks = true, durable, history.loadedState, durable
	for step := 0; step < stepCount && !errors.Is(err, store.ErrReplaced); step++ {
		if missing := info.ListChunks().Subtract(history.acknowledgedChunks); random.IntN(3) == 0 {
			next := int(history.startCount)*1000 + step
			history.attemptedStates = append(history.attemptedStates, next)
			if err = session.SaveState(fmt.Append(nil, next)); err == nil {
				history.acknowledgedState = next
			}
		} else if len(missing) > 0 {
			index := missing[random.IntN(len(missing))].End - 1
			history.attemptedChunks = history.attemptedChunks.Add(index, index+1)
			if durable, err = writeAndSync(file, 1, text, index); err == nil {
				history.acknowledgedChunks = durable
			}
		} else if err = file.Verify(); err == nil {
			_, err = file.Publish(1)
		}
		assert.True(t, err == nil || errors.Is(err, store.ErrReplaced) || errors.Is(err, store.ErrUnreadable), err)
	}
	return history
}

// Instances take a session over from each other at random times, and pause at random requests. Each finds all that the last
// one to load the session has acknowledged, and otherwise only what that one has attempted: nothing of an older instance.
func TestRandomTakeoversLoseNoAcknowledgedWriteAndAdmitNoLateOne(t *testing.T) {
	const instanceCount = 8
	text := strings.Repeat("0123456789", 9)
	for seed := range uint64(500) {
		synctest.Test(t, func(t *testing.T) {
			bucket := newMemoryBucket()
			var group sync.WaitGroup
			histories := make([]instanceHistory, instanceCount)
			for index := range histories {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				group.Go(func() {
					time.Sleep(time.Duration(random.Int64N(int64(20 * time.Second))))
					histories[index] = runInstance(t, newFaultyBucket(bucket, random, &group), random, text, 40)
				})
			}
			group.Wait()
			histories = append(histories, runInstance(t, bucket, rand.New(rand.NewPCG(seed, instanceCount)), text, 200))
			histories = slices.DeleteFunc(histories, func(history instanceHistory) bool { return !history.isLoaded })
			slices.SortFunc(histories, func(a, b instanceHistory) int { return int(a.startCount) - int(b.startCount) })
			for index, history := range histories[1:] {
				previous := histories[index]
				require.GreaterOrEqual(t, history.loadedState, previous.acknowledgedState, "seed %d", seed)
				require.Contains(t, append(previous.attemptedStates, previous.loadedState), history.loadedState, "seed %d", seed)
				require.Empty(t, previous.acknowledgedChunks.Subtract(history.loadedChunks), "seed %d", seed)
				require.Empty(t, history.loadedChunks.Subtract(previous.loadedChunks.Union(previous.attemptedChunks)), "seed %d", seed)
			}
			require.Equal(t, []string{fileKey}, listKeys(t, bucket, "files/"), "seed %d", seed)
			require.Equal(t, text, string(bucket.objects[fileKey]), "seed %d", seed)
		})
	}
}

func TestLateRemovalDoesNotVoidLaterChunks(t *testing.T) {
	bucket := newMemoryBucket()
	var lateRequest func() error
	session := openSession(t, interceptedBucket{bucket, func(key string, request func() error) error {
		if lateRequest == nil && strings.HasSuffix(key, ".removed") {
			lateRequest = request
			return errInjected
		}
		return request()
	}})
	storeWholeFile(t, session, content)
	require.ErrorIs(t, session.RemoveFile(transferID), store.ErrUnreadable)
	file, _ := openFile(t, session, 1, content)
	saved, err := writeAndSync(file, 1, content, 1)
	require.NoError(t, err)
	require.NoError(t, lateRequest())
	_, durable := openFile(t, openSession(t, bucket), 1, content)
	require.Equal(t, saved, durable)
}

func TestPausedPublisherAndItsSuccessorLeaveOneFile(t *testing.T) {
	bucket := newMemoryBucket()
	session := openSession(t, interceptedBucket{bucket, func(key string, request func() error) error {
		if key == fileKey && len(listKeys(t, bucket, "files/")) == 0 {
			file, _ := openFile(t, openSession(t, bucket), 1, content)
			_, err := store.Withhold(file, 1)
			require.ErrorIs(t, err, store.ErrPublished)
		}
		return request()
	}})
	_, err := storeWholeFile(t, session, content).Publish(1)
	require.ErrorIs(t, err, store.ErrReplaced)
	require.Equal(t, []string{fileKey}, listKeys(t, bucket, "scan"))
}
