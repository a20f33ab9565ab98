package daemon

import (
	"context"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

func TestNodeStopsWhileItsLogCannotBeOpened(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "valid", strings.Repeat("k", 32))
	// Opening a FIFO blocks, as a full or hung disk does.
	require.NoError(t, os.MkdirAll("data/log", 0o700))
	require.NoError(t, syscall.Mkfifo("data/log/WRITE-COUNT", 0o600))
	flags := parseFlags(t, Signaling, signalingArguments+insecureArguments)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	result := make(chan error, 1)
	go func() { result <- Signaling.Run(ctx, flags, io.Discard) }()
	testsupport.WaitUntil(t, "the node has stopped", func() bool { return len(result) > 0 })
	require.ErrorContains(t, <-result, "its disk may be full")
}
