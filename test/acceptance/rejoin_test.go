package acceptance

import (
	"fmt"
	"testing"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// BenchmarkRejoinAfterTransfers reports the time from a restart to the healthy status at 128 kbit/s.
func BenchmarkRejoinAfterTransfers(b *testing.B) {
	for _, fileCount := range []int{1, 2000} {
		b.Run(fmt.Sprint(fileCount, "_files"), func(b *testing.B) {
			c := startCall(b, callOptions{prepareInstance: func(_ *instance, config *client.Config) {
				config.Video.Disabled = true
			}})
			var files []*file
			for index := range fileCount {
				files = append(files, c.field.sendFile(fmt.Sprint("photo-", index, ".jpg"), 100))
			}
			for _, sent := range files {
				waitUntil(b, "a file completes", func() bool {
					return c.field.getProgress(sent).State == client.TransferCompleted
				})
			}
			c.waitForDuration(time.Now(), time.Second) // The last outcomes are being stored.
			c.field.host.ChangeLinks(func(state *scenario.LinkState) {
				state.Capacity = [2]scenario.Capacity{{Kbps: 128}, {Kbps: 128}}
			})
			restartedAt := time.Now()
			c.field.restart()
			c.waitForStatus(client.Healthy)
			b.ReportMetric(time.Since(restartedAt).Seconds(), "s/rejoin")
		})
	}
}
