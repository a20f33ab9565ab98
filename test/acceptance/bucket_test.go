package acceptance

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client/s3bucket"
	models "github.com/galewright/galewright/internal/harness/loadtest/peer"
	"github.com/galewright/galewright/internal/harness/s3server"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

func (s *commandSession) startBucketReceiver(bucketURL string, variables ...string) *process {
	issued, err := s.cluster.IssueToken(s.id, token.RoleExpert, time.Hour)
	require.NoError(s.t, err)
	return startProcess(s.t, append(variables, "GALEWRIGHT_URL="+s.cluster.ListURLs()[0], "GALEWRIGHT_TOKEN="+issued), "receive", bucketURL)
}

// requireOnlyFileInBucket returns the file's location.
func (s *commandSession) requireOnlyFileInBucket(bucket *s3bucket.Bucket, name string, size int64) string {
	key := fmt.Sprintf("files/%s/%s/%s", s.id, wire.TransferID(inspectSession(s.t, s.cluster, s.id).State.Transfers[0].Id), name)
	sizes, err := bucket.ListObjects(s.t.Context(), "files/")
	require.NoError(s.t, err)
	require.Equal(s.t, map[string]int64{key: size}, sizes)
	expected, actual := sha256.New(), sha256.New()
	_, err = io.Copy(expected, models.NewContent(fmt.Sprint(name, size), size))
	require.NoError(s.t, err)
	buffer := make([]byte, 16<<20)
	for offset := int64(0); offset < size; offset += int64(len(buffer)) {
		require.NoError(s.t, bucket.ReadObject(s.t.Context(), key, offset, buffer))
		actual.Write(buffer)
	}
	require.Equal(s.t, expected.Sum(nil), actual.Sum(nil))
	return bucket.FormatLocation(key)
}

// chunkGate is a proxy that passes one write of chunks, and holds the later ones until it is opened.
type chunkGate struct {
	writeCount atomic.Int32
	open       func()
}

// startChunkGate also returns the environment variable that makes a program use the gate.
func startChunkGate(t *testing.T, endpoint string) (gate *chunkGate, variable string) {
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	opened, open := context.WithCancel(t.Context())
	gate = &chunkGate{open: open}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, ".chunks") && gate.writeCount.Add(1) > 1 {
			<-opened.Done()
		}
		proxy.ServeHTTP(response, request)
	}))
	t.Cleanup(server.Close)
	return gate, "AWS_ENDPOINT_URL=" + server.URL
}

func TestBucketReceiversSurviveFailures(t *testing.T) { testBucketFailures(t, 2*interruptedFileSize) }

func TestBucketReceiversSurviveFailuresAt2GiB(t *testing.T) {
	if os.Getenv("GALEWRIGHT_TEST_LARGE_FILE") == "" {
		t.Skip("GALEWRIGHT_TEST_LARGE_FILE is not set; the test needs 6 GiB of disk space")
	}
	testBucketFailures(t, wire.MaxFileSize)
}

// The receivers share only the bucket. One is killed, one is replaced during a write, and one loses the bucket's server.
func testBucketFailures(t *testing.T, size int64) {
	const maxResidentBytes = 150_000_000
	server := s3server.Start(t)
	bucket := server.NewBucket()
	s := newCommandSession(t, sharedCluster)
	startReceiver := func() (*process, *chunkGate) {
		gate, variable := startChunkGate(t, server.Config.Endpoint)
		return s.startBucketReceiver(bucket.FormatLocation(""), append(server.ListVariables(), variable)...), gate
	}
	sender := s.startSender(s.writeSource("scan.bin", size), "--end-session")
	killedReceiver, _ := startReceiver()
	savedAtCrash := s.waitForSavedBytes(0)
	killedReceiver.kill()

	replacedReceiver, lateGate := startReceiver()
	savedAtTakeover := s.waitForSavedBytes(savedAtCrash)
	waitUntil(t, "a write is held", func() bool { return lateGate.writeCount.Load() > 1 })
	receiver, gate := startReceiver()
	s.waitForSavedBytes(savedAtTakeover)
	lateGate.open()
	replacedReceiver.requireExit(1, "another program has opened the session")

	server.Kill()
	gate.open()
	waitUntil(t, "writes fail, and the sender reports the store", func() bool {
		return gate.writeCount.Load() > 5 && strings.Contains(sender.readOutput(), "storage backpressure")
	})
	server.Restart()
	restartedAt := time.Now()

	s.waitForSavedBytes(size - 1)
	sender.requireExit(0, "sent scan.bin")
	receiver.requireExit(0, "received "+s.requireOnlyFileInBucket(bucket, "scan.bin", size))
	t.Logf("the file was published and compared %s after the server's restart", time.Since(restartedAt))
	require.LessOrEqual(t, receiver.parseTransferredBytes(), size-savedAtTakeover)
	t.Logf("peak resident memory %.1f MB", float64(receiver.peakResidentBytes.Load())/1e6)
	require.Less(t, receiver.peakResidentBytes.Load(), uint64(maxResidentBytes))
	records, err := bucket.ListObjects(t.Context(), ".galewright/")
	require.NoError(t, err)
	for key := range records {
		require.NotContains(t, key, ".chunks")
	}
}

func TestBucketReceiverNamesTheCauseOfARefusal(t *testing.T) {
	server := s3server.Start(t)
	bucketURL := server.NewBucket().FormatLocation("")
	s := newCommandSession(t, sharedCluster)
	endpoint := "AWS_ENDPOINT_URL=" + server.Config.Endpoint
	s.startBucketReceiver(bucketURL, endpoint, "HOME="+t.TempDir()).requireExit(2, "no credentials")
	s.startBucketReceiver(bucketURL, append(server.ListVariables(), "AWS_SECRET_ACCESS_KEY=wrong")...).requireExit(2, "signature")
	s.startBucketReceiver(bucketURL+"../other", server.ListVariables()...).requireExit(2, "prefix")
	s.startBucketReceiver(bucketURL, append(server.ListVariables(), "AWS_ENDPOINT_URL=localhost:9")...).requireExit(2, "expected https://")
	server.Kill()
	s.startBucketReceiver(bucketURL, server.ListVariables()...).requireExit(1, "connection refused")
}
