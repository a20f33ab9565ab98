package files_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/recording"
	"github.com/galewright/galewright/internal/peer/storage/directorybucket"
	"github.com/galewright/galewright/internal/peer/storage/objectstore"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/server/files"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/server/sfu/recorder"
	"github.com/galewright/galewright/internal/wire"
)

// blockingBucket completes the write of an assembled file only once unblocked is closed.
type blockingBucket struct {
	objectstore.Bucket
	unblocked chan struct{}
}

func (b blockingBucket) CreateObject(ctx context.Context, key string, content io.Reader, size int64, digest [sha256.Size]byte) error {
	if !strings.HasSuffix(key, ".webm") {
		return b.Bucket.CreateObject(ctx, key, content, size, digest)
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	<-b.unblocked
	return objectstore.CreateObject(ctx, b.Bucket, key, data)
}

type recordingFixture struct {
	fakeCluster
	t       *testing.T
	bucket  blockingBucket
	service *files.Service
}

// runWithRecordings runs test on virtual time. The registry's call has been created at 1 ms, and cannot be recorded further.
func runWithRecordings(t *testing.T, test func(t *testing.T, f *recordingFixture)) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		bucket, err := directorybucket.Open(directory)
		require.NoError(t, err)
		f := &recordingFixture{fakeCluster: fakeCluster{call: &registry.Call{CreatedAtMs: 1}}, t: t, bucket: blockingBucket{bucket, make(chan struct{})}}
		f.service = files.New(files.Storage{Bucket: f.bucket}, &f.fakeCluster, slog.New(slog.DiscardHandler))
		go f.service.Run(t.Context())
		synctest.Wait()
		test(t, f)
	})
}

// storeSegment stores speech in each of two periods, so that an assembly has two files.
func (f *recordingFixture) storeSegment(callID, writerID string, number int) {
	var writer recorder.Recorder
	writer.AddEvent(0, "", recording.Event{Call: &recording.CallEvent{Periods: []recording.Period{{StartedAtMs: 1, StoppedAtMs: 2000}, {StartedAtMs: 3000}}}})
	for _, capturedAt := range []time.Duration{time.Second, 4 * time.Second} {
		writer.AddSpeech(0, recorder.Sender{Source: recording.Source{ParticipantID: "ana"}}, wire.AudioPacket{CapturedAt: capturedAt, Payload: []byte{0xf8}})
	}
	call := catalog.CallKey{ID: callID, CreatedAtMs: 1}
	require.NoError(f.t, catalog.New(f.bucket).AddLiveSegment(f.t.Context(), call, writerID, number, writer.PeekSegment(0, true).Content))
}

func (f *recordingFixture) requestRecording(method, callID string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
	request.SetPathValue("id", callID)
	f.service.SelectRecordingHandler(request).ServeHTTP(response, request)
	return response
}

func (f *recordingFixture) listKeys(prefix string) []string {
	sizes, err := f.bucket.ListObjects(f.t.Context(), prefix)
	require.NoError(f.t, err)
	return slices.Sorted(maps.Keys(sizes))
}

func TestSlowAssembliesAnswer202AndTheirQueueHasALimit(t *testing.T) {
	runWithRecordings(t, func(t *testing.T, f *recordingFixture) {
		const limit = 64
		for index := range limit + 1 {
			f.storeSegment(fmt.Sprint("call-", index), "sfu", 0)
		}
		for index := range limit {
			require.Equal(t, http.StatusAccepted, f.requestRecording("GET", fmt.Sprint("call-", index)).Code)
		}
		require.Contains(t, f.requestRecording("GET", "call-64").Body.String(), "limit of 64 recordings")
		require.Equal(t, http.StatusAccepted, f.requestRecording("GET", "call-0").Code, "a repetition needs no further slot")
		close(f.bucket.unblocked)
		synctest.Wait()
		require.Len(t, f.listKeys("calls/call-63/1/recording/output/"), 3, "an assembly outlasts its request")
		require.Contains(t, f.requestRecording("GET", "call-64").Body.String(), "camera-2.webm")
	})
}

func TestAssemblyThatOverlapsADeletionLeavesNoFile(t *testing.T) {
	runWithRecordings(t, func(t *testing.T, f *recordingFixture) {
		f.storeSegment("survey", "sfu", 0)
		require.Equal(t, http.StatusAccepted, f.requestRecording("GET", "survey").Code)
		require.Equal(t, http.StatusOK, f.requestRecording("DELETE", "survey").Code)
		close(f.bucket.unblocked)
		synctest.Wait()
		require.Empty(t, f.listKeys("calls/survey/1/recording/"))
	})
}

func TestSegmentThatAnSFUStoresAfterADeletionIsHiddenAndSwept(t *testing.T) {
	runWithRecordings(t, func(t *testing.T, f *recordingFixture) {
		close(f.bucket.unblocked)
		f.storeSegment("survey", "slow", 0)
		require.Equal(t, http.StatusOK, f.requestRecording("DELETE", "survey").Code)
		f.storeSegment("survey", "slow", 1)
		require.Equal(t, http.StatusNotFound, f.requestRecording("GET", "survey").Code)

		// A restore of the registry can continue the call.
		f.storeSegment("survey", "restored", 0)
		f.call = &registry.Call{}
		require.NoError(t, f.service.DeleteExpiredData(t.Context(), time.Now()))
		require.Equal(t, []string{"calls/survey/1/recording/live/restored/000000000"}, f.listKeys("calls/"))
	})
}

func TestRetentionDeletesSegmentsAndAssembledFiles(t *testing.T) {
	runWithRecordings(t, func(t *testing.T, f *recordingFixture) {
		close(f.bucket.unblocked)
		f.storeSegment("survey", "sfu", 0)
		require.Equal(t, http.StatusOK, f.requestRecording("GET", "survey").Code)
		var keyCounts []int
		for _, age := range []time.Duration{0, time.Hour - time.Second, time.Hour} {
			require.NoError(t, catalog.New(f.bucket).DeleteExpiredData(t.Context(), catalog.Sweep{
				Now: time.Now().Add(age), Retention: time.Hour, IsGone: func(context.Context, catalog.CallKey) (bool, error) { return true, nil },
			}))
			keyCounts = append(keyCounts, len(f.listKeys("calls/")))
		}
		require.Equal(t, []int{4, 4, 0}, keyCounts)
	})
}
