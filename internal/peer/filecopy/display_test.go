package filecopy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
)

func TestDisplayPrintsChangedLines(t *testing.T) {
	var output strings.Builder
	d, start := newDisplay(&output, &output), time.Now()
	healthy := client.Status{Status: client.Healthy, Reason: client.ReasonFreshEvidence, Path: client.PathDirect}
	stalled := client.Status{Status: client.Recovering, Reason: client.ReasonFileStalled, Path: client.PathRelay}
	failed := client.Progress{
		File:    &client.FileInfo{Name: "b.bin", Size: 7e6},
		State:   client.TransferFailed,
		Failure: "disk\x1b[2J",
	}
	transfers := slices.Values([]client.Progress{
		{File: &client.FileInfo{Name: "a.bin", Size: 100e6}, State: client.TransferActive, SavedBytes: 10e6}, failed,
	})

	d.printStatus(start, healthy, transfers, 8e6)
	d.printStatus(start.Add(statusInterval/2), healthy, transfers, 9e6)
	d.printStatus(start.Add(statusInterval/2), stalled, transfers, 0)
	d.printStatus(start.Add(5*statusInterval), stalled, transfers, 0)
	d.printResult(failed)
	stalled.Detail = "relay\nunreachable"
	d.printStatus(start.Add(6*statusInterval), stalled, transfers, 0)
	for range 2 {
		d.printRoutes(start, []client.RouteStatistics{{
			Uplink: "wwan0", Cost: client.CostBackup, PathKind: client.PathRelay, Protocol: client.ProtocolTLS,
			State: client.RouteReady, RoundTrip: 62 * time.Millisecond, LossRatio: 0.012, SentBytes: 4200,
		}})
	}

	require.Equal(t, `healthy, direct, saved 10 MB of 100 MB, 8 Mbit/s, 1m30s left
recovering (file stalled), relay, saved 10 MB of 100 MB
failed b.bin: "disk\x1b[2J"
recovering (file stalled), relay: relay unreachable
route wwan0 (backup), relay tls: ready, round trip 62ms, loss 1.2%, sent 4.2 kB, received 0 B
`, output.String())
}
