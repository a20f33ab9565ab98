package filecopy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/wire"
)

func TestDisplayPrintsChangedLines(t *testing.T) {
	var output strings.Builder
	d, start := newDisplay(&output, &output), time.Now()
	healthy := client.Status{Status: client.Healthy, Reason: client.ReasonFreshEvidence, Path: wire.PathKind_DIRECT}
	stalled := client.Status{Status: client.Recovering, Reason: client.ReasonFileStalled, Path: wire.PathKind_RELAY}
	failed := client.Progress{File: &client.FileInfo{Name: "b.bin", Size: 7e6}, State: client.TransferFailed, Failure: "disk\x1b[2J"}
	transfers := slices.Values([]client.Progress{
		{File: &client.FileInfo{Name: "a.bin", Size: 100e6}, State: client.TransferActive, SavedBytes: 10e6}, failed,
	})

	d.printStatus(start, healthy, transfers, 8e6)
	d.printStatus(start.Add(statusInterval/2), healthy, transfers, 9e6)
	d.printStatus(start.Add(statusInterval/2), stalled, transfers, 0)
	d.printStatus(start.Add(5*statusInterval), stalled, transfers, 0)
	d.printResult(failed)

	require.Equal(t, `healthy, direct, saved 10 MB of 100 MB, 8 Mbit/s, 1m30s left
recovering (file stalled), relay, saved 10 MB of 100 MB
failed b.bin: "disk\x1b[2J"
`, output.String())
}
