// Package s3server runs SeaweedFS on loopback, as a real S3 server for tests.
package s3server

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client/s3bucket"
	"github.com/galewright/galewright/internal/harness/subprocess"
	"github.com/galewright/galewright/internal/harness/testsupport"
)

// ProgramVariable names the environment variable with the path of SeaweedFS's program weed.
const ProgramVariable = "GALEWRIGHT_TEST_SEAWEEDFS"

const (
	bucketName = "galewright"
	// maxLogSize bounds what a failed test prints of the server's log.
	maxLogSize = 8 << 10
)

// Server is one server with one bucket.
type Server struct {
	Config s3bucket.Config

	t           testing.TB
	arguments   []string
	directory   string
	process     *subprocess.Process
	prefixCount atomic.Int32
}

// Start skips the test unless [ProgramVariable] is set. The server stops when the test ends.
func Start(t testing.TB) *Server {
	if os.Getenv(ProgramVariable) == "" {
		t.Skip(ProgramVariable + " is not set")
	}
	s := &Server{t: t, directory: t.TempDir(), Config: s3bucket.Config{Region: "us-east-1", AccessKeyID: "test", SecretAccessKey: "test-secret"}}
	s.arguments = []string{
		"server", "-s3", "-dir=" + s.directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.electionTimeout=1s", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-filer.localSocket=" + filepath.Join(s.directory, "f"), "-s3.localSocket=" + filepath.Join(s.directory, "s"),
	}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		address := testsupport.ReserveAddress(t)
		s.Config.Endpoint = "http://" + address
		s.arguments = append(s.arguments, fmt.Sprintf("-%s.port=%d", service, netip.MustParseAddrPort(address).Port()),
			fmt.Sprintf("-%s.port.grpc=%d", service, netip.MustParseAddrPort(testsupport.ReserveAddress(t)).Port()))
	}
	t.Cleanup(s.Kill)
	t.Cleanup(func() {
		if output, err := os.ReadFile(filepath.Join(s.directory, "log")); err == nil && t.Failed() {
			t.Logf("the log of SeaweedFS ends with:\n%s", output[max(0, len(output)-maxLogSize):])
		}
	})
	s.Restart()
	return s
}

// Kill ends the server's process at once.
func (s *Server) Kill() {
	if s.process != nil {
		s.process.Kill()
	}
}

// Restart starts the killed server with its data, and waits until it stores an object.
func (s *Server) Restart() {
	logPath := filepath.Join(s.directory, "log")
	log, err := os.Create(logPath)
	require.NoError(s.t, err)
	defer log.Close()
	command := exec.Command(os.Getenv(ProgramVariable), s.arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = s.directory, s.ListVariables(), log, log
	process, err := subprocess.StartCommand(command)
	require.NoError(s.t, err)
	s.process = process
	client, err := minio.New(s.Config.Endpoint[len("http://"):], &minio.Options{
		Creds: credentials.NewStaticV4(s.Config.AccessKeyID, s.Config.SecretAccessKey, ""), Region: s.Config.Region, MaxRetries: 1,
	})
	require.NoError(s.t, err)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		_ = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // It exists after a restart.
		if _, err = client.FPutObject(ctx, bucketName, "ready", logPath, minio.PutObjectOptions{}); err == nil {
			return
		}
	}
	output, _ := os.ReadFile(logPath)
	s.t.Fatalf("SeaweedFS did not start: %v\n%s", err, output)
}

// ListVariables returns the environment in which a program uses the server.
func (s *Server) ListVariables() []string {
	return []string{
		"AWS_ENDPOINT_URL=" + s.Config.Endpoint, "AWS_REGION=" + s.Config.Region,
		"AWS_ACCESS_KEY_ID=" + s.Config.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + s.Config.SecretAccessKey,
	}
}

// NewBucket returns an empty prefix of the server's bucket.
func (s *Server) NewBucket() *s3bucket.Bucket {
	bucket, err := s3bucket.Open(fmt.Sprintf("s3://%s/prefix-%d", bucketName, s.prefixCount.Add(1)), s.Config)
	require.NoError(s.t, err)
	return bucket
}
