package acceptance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/localcluster"
)

// BenchmarkSFUViewersPerCore runs six calls with seven viewers on one SFU. A viewer's cost includes its share of the technician's leg.
func BenchmarkSFUViewersPerCore(b *testing.B) {
	const callCount, viewerCount, sampleTime = 6, 7, 10 * time.Second
	config := newClusterConfig(b.TempDir(), localcluster.Settings{})
	config.SFUCount = 1
	cluster, err := localcluster.Start(b.Context(), config)
	require.NoError(b, err)
	b.Cleanup(cluster.Close)
	var viewers []*member
	readUsage := func() (stats localcluster.Stats, receivedBytes float64) {
		stats, err := cluster.SFUs[0].GetStats(b.Context())
		require.NoError(b, err)
		for _, viewer := range viewers {
			receivedBytes += viewer.countReceivedBytes()
		}
		return stats, receivedBytes
	}
	idle, _ := readUsage()
	for index := range callCount {
		g := createCallOnCluster(b, cluster, fmt.Sprint("call-", index), "sfu")
		g.joinAtFullRate(viewerCount, 60*time.Millisecond)
		viewers = append(viewers, g.viewers...)
	}
	time.Sleep(settlingTime)
	var cores, rates []float64
	for b.Loop() {
		before, bytesBefore := readUsage()
		time.Sleep(sampleTime)
		after, bytesAfter := readUsage()
		cores, rates = append(cores, (after.CPUTime-before.CPUTime).Seconds()/sampleTime.Seconds()), append(rates, 8*(bytesAfter-bytesBefore)/sampleTime.Seconds())
	}
	loaded, _ := readUsage()
	b.ReportMetric(callCount*viewerCount/slices.Max(cores), "viewers/core")
	b.ReportMetric(slices.Min(rates)/1000/(callCount*viewerCount), "kbit/s/viewer")
	b.ReportMetric(float64(loaded.LiveHeapBytes-idle.LiveHeapBytes)/1000/(callCount*viewerCount), "heap-kB/viewer")
	b.ReportMetric(float64(loaded.ResidentBytes-idle.ResidentBytes)/1000/(callCount*viewerCount), "resident-kB/viewer")
}
