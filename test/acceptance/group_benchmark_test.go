package acceptance

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/client"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// Each benchmark reports the worst of its iterations. Run them with -benchtime 3x or more.

const (
	// settlingTime lets the rate of a leg converge, before measurementTime.
	settlingTime    = 8 * time.Second
	measurementTime = 20 * time.Second
)

var fieldRoundTrips = map[string]time.Duration{"cellular": 60 * time.Millisecond, "geo": 600 * time.Millisecond}

// startFullRateCall has video of 1.5 Mbit/s, and a round trip of fieldRoundTrip on the technician's link.
func startFullRateCall(b *testing.B, viewerCount int, fieldRoundTrip time.Duration) *groupCall {
	g := createGroupCall(b)
	g.joinAtFullRate(viewerCount, fieldRoundTrip)
	time.Sleep(settlingTime)
	return g
}

func (g *groupCall) joinAtFullRate(viewerCount int, fieldRoundTrip time.Duration) {
	g.prepareInstance = func(started *instance, config *client.Config) {
		config.Video.MaxBitrate = 1_500_000
		started.host.ChangeLinks(func(state *scenario.LinkState) {
			if state.RTT = 50 * time.Millisecond; started.side == scenario.Field {
				state.RTT, state.Loss, state.QueueBytes = fieldRoundTrip, 0.01, max(state.QueueBytes, int(fieldRoundTrip.Seconds()*3e6/8))
			}
		})
	}
	g.field = g.joinMember("field", scenario.Field)
	for range viewerCount {
		g.joinViewer()
	}
	g.waitUntilHealthy()
}

// findLongestGap returns the longest time without a decoded picture from since until now.
func (m *member) findLongestGap(since time.Time) (longest time.Duration) {
	for _, decoded := range m.decoded.listEntries(since) {
		longest, since = max(longest, decoded.at.Sub(since)), decoded.at
	}
	return max(longest, time.Since(since))
}

func (m *member) countReceivedBytes() float64 {
	counters := m.host.GetCounters()
	return float64(counters.ReceivedDirectBytes + counters.ReceivedRelayBytes)
}

// measureRates returns the bits per second that the technician sends, and then that each viewer receives.
func (g *groupCall) measureRates() []float64 {
	readCounters := func() []float64 {
		counts := []float64{float64(g.field.host.GetCounters().SentBytes)}
		for _, viewer := range g.viewers {
			counts = append(counts, viewer.countReceivedBytes())
		}
		return counts
	}
	before := readCounters()
	time.Sleep(measurementTime)
	rates := readCounters()
	for index := range rates {
		rates[index] = 8 * (rates[index] - before[index]) / measurementTime.Seconds()
	}
	return rates
}

func BenchmarkGroupFirstPicture(b *testing.B) {
	g := startFullRateCall(b, 2, 60*time.Millisecond)
	var pictureDelay, sharpDelay time.Duration
	for b.Loop() {
		startedAt := time.Now()
		viewer := g.joinViewer()
		g.waitUntilHealthy()
		waitUntil(b, "the picture is sharp", func() bool { return !viewer.GetStatus().Thumbnail })
		pictureDelay, sharpDelay = max(pictureDelay, viewer.decoded.listEntries(startedAt)[0].at.Sub(startedAt)), max(sharpDelay, time.Since(startedAt))
		require.NoError(b, viewer.Leave())
		g.viewers = g.viewers[:2]
		time.Sleep(3300 * time.Millisecond)
	}
	b.ReportMetric(pictureDelay.Seconds(), "s-from-invitation-to-picture")
	b.ReportMetric(sharpDelay.Seconds(), "s-to-sharp-picture")
}

func BenchmarkGroupUplink(b *testing.B) {
	var ratio float64
	for b.Loop() {
		g := startFullRateCall(b, 1, 60*time.Millisecond)
		singleRate := g.measureRates()[0]
		for range 6 {
			g.joinViewer()
		}
		ratio = max(ratio, g.measureRates()[0]/singleRate)
		b.ReportMetric(singleRate/1000, "kbit/s-with-one")
		g.close()
	}
	b.ReportMetric(ratio, "ratio-with-seven")
}

func BenchmarkGroupSlowViewer(b *testing.B) {
	var slowGap, otherGap, recoveryTime time.Duration
	var shares []float64
	for b.Loop() {
		g := startFullRateCall(b, 3, 60*time.Millisecond)
		before, slow := g.measureRates(), g.viewers[0]
		setCapacity := func(kbps float64, queueBytes int) {
			slow.host.ChangeLinks(func(state *scenario.LinkState) {
				state.Capacity, state.QueueBytes = [2]scenario.Capacity{{Kbps: kbps}, {Kbps: kbps}}, queueBytes
			})
		}
		startedAt := time.Now()
		setCapacity(300, 15_000)
		after := g.measureRates()
		shares = append(shares, after[2]/before[2], after[3]/before[3])
		slowGap, otherGap = max(slowGap, slow.findLongestGap(startedAt)), max(otherGap, g.viewers[1].findLongestGap(startedAt))
		b.Logf("slow viewer: %.0f kbit/s, %v", after[1]/1000, slow.statuses.listSince(startedAt))
		restoredAt := time.Now()
		setCapacity(10_000, 100_000)
		waitUntil(b, "the picture is sharp", func() bool { return !slow.GetStatus().Thumbnail })
		recoveryTime = max(recoveryTime, time.Since(restoredAt))
		g.close()
	}
	b.ReportMetric(slowGap.Seconds(), "s-gap-at-300-kbit/s")
	b.ReportMetric(otherGap.Seconds(), "s-gap-at-another")
	b.ReportMetric(slices.Min(shares), "share-of-their-rate")
	b.ReportMetric(recoveryTime.Seconds(), "s-to-sharp-picture")
}

func BenchmarkGroupSFUKill(b *testing.B) {
	for name, roundTrip := range fieldRoundTrips {
		b.Run(name, func(b *testing.B) {
			g := startFullRateCall(b, 3, roundTrip)
			var gaps []time.Duration
			for b.Loop() {
				waitUntil(b, "the standby is another SFU", func() bool { record := g.inspectCall(); return record.StandbySFU != record.SFU })
				time.Sleep(settlingTime / 4)
				killed, killedAt := g.findSFU(), time.Now()
				require.NoError(b, killed.Kill(b.Context()))
				time.Sleep(settlingTime)
				for _, viewer := range g.viewers {
					gaps = append(gaps, viewer.findLongestGap(killedAt))
				}
				require.NoError(b, killed.Restart(b.Context()))
				require.NoError(b, killed.WaitUntilReady(b.Context()))
				g.waitUntilHealthy()
			}
			b.ReportMetric(slices.Min(gaps).Seconds(), "s-least-gap")
			b.ReportMetric(slices.Max(gaps).Seconds(), "s-gap")
		})
	}
}

// close frees the machine before the next iteration.
func (g *groupCall) close() {
	for _, m := range g.listMembers() {
		require.NoError(g.t, m.stop())
	}
	g.cluster.Close()
}
