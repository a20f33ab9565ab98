package acceptance

import (
	"fmt"
	"testing"
	"time"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// BenchmarkUrgentPhoto sends 1 MB at 500 kbit/s beside video and speech. It fails if the call stalls.
func BenchmarkUrgentPhoto(b *testing.B) {
	const warmUpDuration = 8 * time.Second
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 600 * time.Millisecond} {
		b.Run(fmt.Sprint(roundTrip), func(b *testing.B) {
			c := startCall(b, callOptions{prepareInstance: func(i *instance, config *client.Config) {
				config.Video = client.VideoConfig{}
				if i.side == scenario.Field {
					i.host.ChangeLinks(func(state *scenario.LinkState) {
						state.Capacity[scenario.Up].Kbps, state.RTT = 500, roundTrip
					})
				}
			}})
			c.waitForDuration(time.Now(), warmUpDuration)
			startedAt := time.Now()
			photo := c.field.sendSource(client.Source{Name: "photo.jpg", Locator: "photo.jpg", Size: 1_000_000, Urgent: true})
			for !c.expert.getProgress(photo).State.IsTerminal() {
				c.waitForFrames(1)
			}
			b.ReportMetric(time.Since(startedAt).Seconds(), "s/photo")
			c.requireStatuses(startedAt, client.Healthy)
			photo.waitForCompletion()
		})
	}
}
