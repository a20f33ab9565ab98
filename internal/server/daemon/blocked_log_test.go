package daemon

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/testsupport"
)

func TestNodeStartsAndStopsWhileNobodyReadsItsLog(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "valid", strings.Repeat("k", 32))
	reader, writer := io.Pipe()
	defer reader.Close()
	flags := parseFlags(t, Signaling, signalingArguments+insecureArguments)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	result := make(chan error, 1)
	go func() { result <- Signaling.Run(ctx, flags, writer) }()
	testsupport.WaitUntil(t, "the node has stopped", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
}
