package transporttest

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// measureVariable is the environment variable that enables RunMeasurements.
	measureVariable = "GALEWRIGHT_MEASURE"
	trialCount      = 20
	// recoveryKeyframeSize is a keyframe of six frames' size at 250 kbit/s and 15 frames a second.
	recoveryKeyframeSize = 12_500
)

// measurement runs one trial and returns its result.
type measurement func(t *testing.T, factory Factory, options callOptions) float64

// RunMeasurements prints the timings and overheads of a transport at two round
// trips with 1% loss. It is skipped unless GALEWRIGHT_MEASURE is set.
func RunMeasurements(t *testing.T, factory Factory) {
	if os.Getenv(measureVariable) == "" {
		t.Skip(measureVariable + " is not set")
	}
	t.Run("idle_path_pair", func(t *testing.T) { printIdleCost(t, factory) })
	for _, row := range []struct {
		name    string
		kind    wire.PathKind
		measure measurement
	}{
		{"direct_first_frame_ms", wire.PathKind_DIRECT, measureFirstFrame},
		{"relay_first_frame_ms", wire.PathKind_RELAY, measureFirstFrame},
		{"migration_ms", wire.PathKind_RELAY, measureMigration},
		{"burst_after_blackout_ms", wire.PathKind_DIRECT, measureBurstAfterBlackout},
		{"probe_stream_kbps", wire.PathKind_DIRECT, measureProbeStream},
		{"segment_overhead_percent", wire.PathKind_DIRECT, measureSegmentOverhead},
	} {
		for _, roundTripMilliseconds := range []int{60, 600} {
			t.Run(fmt.Sprintf("%s_rtt%d", row.name, roundTripMilliseconds), func(t *testing.T) {
				// The expert's link adds 15 ms.
				link := fmt.Sprintf("up_kbps: 20000, down_kbps: 20000, rtt_ms: %d, loss: 0.01", roundTripMilliseconds-15)
				runTrials(t, factory, row.measure, callOptions{kind: row.kind, link: link})
			})
		}
	}
}

func runTrials(t *testing.T, factory Factory, measure measurement, options callOptions) {
	samples := make([]float64, trialCount)
	var running sync.WaitGroup
	for trial := range trialCount {
		seeded := options
		seeded.seed = trial
		running.Go(func() {
			t.Run(strconv.Itoa(trial), func(t *testing.T) { samples[trial] = measure(t, factory, seeded) })
		})
	}
	running.Wait()
	slices.Sort(samples)
	fmt.Printf("%s: median %.1f, maximum %.1f\n", t.Name(), samples[trialCount/2], samples[trialCount-1])
}

func getMillisecondsSince(start time.Time) float64 { return time.Since(start).Seconds() * 1000 }

// measureFirstFrame includes gathering and one signaling round trip.
func measureFirstFrame(t *testing.T, factory Factory, options callOptions) float64 {
	c := newCall(t, options)
	startedAt := time.Now()
	c.openPaths(factory)
	c.waitUntilConnected()
	c.transferKeyframe(1, recoveryKeyframeSize)
	return getMillisecondsSince(startedAt)
}

// measureMigration runs from the link's return on a new address until a keyframe
// arrives that was sent when the field peer reported the new route.
func measureMigration(t *testing.T, factory Factory, options callOptions) float64 {
	options.phases = [][]string{{"kind: link_down"}, {"kind: link_readdress"}}
	c := startCall(t, factory, options)
	c.enterPhase(1)
	time.Sleep(3*time.Second + probeInterval*time.Duration(options.seed)/trialCount)
	startedAt := time.Now()
	c.enterPhase(2)
	c.waitUntil("the field peer has a new route", func(field, _ observations) bool { return field.routeChangeCount > 0 })
	c.transferKeyframe(1, recoveryKeyframeSize)
	return getMillisecondsSince(startedAt)
}

// measureBurstAfterBlackout runs until 90 of 100 segments, sent as the link returns, have arrived.
func measureBurstAfterBlackout(t *testing.T, factory Factory, options callOptions) float64 {
	options.phases = [][]string{{"kind: link_down"}}
	c := startCall(t, factory, options)
	c.waitForProbes()
	c.enterPhase(1)
	c.field.probesPaused.Store(true)
	c.field.sendDatagrams(newSegments(500, 0))
	time.Sleep(10 * time.Second)
	startedAt := time.Now()
	c.enterPhase(2)
	c.field.probesPaused.Store(false)
	c.field.sendDatagrams(newSegments(100, 1))
	c.waitUntil("the segments arrive", func(_, expert observations) bool {
		first := slices.IndexFunc(expert.datagrams, func(segment wire.Datagram) bool { return segment.Bytes[1] == 1 })
		return first >= 0 && len(expert.datagrams)-first >= 90
	})
	return getMillisecondsSince(startedAt)
}

// measureProbeStream returns the field peer's sending rate with ten probes a second each way.
func measureProbeStream(t *testing.T, factory Factory, options callOptions) float64 {
	const window = 10 * time.Second
	c := startCall(t, factory, options)
	time.Sleep(window)
	sentBefore := c.field.host.GetCounters().SentBytes
	time.Sleep(window)
	return float64(c.field.host.GetCounters().SentBytes-sentBefore) * 8 / 1000 / window.Seconds()
}

// measureSegmentOverhead returns the bytes that the field peer adds to 1.8 Mbit/s of segments.
func measureSegmentOverhead(t *testing.T, factory Factory, options callOptions) float64 {
	const burstCount, burstSize = 500, 4
	c := startCall(t, factory, options)
	sentBefore := c.field.host.GetCounters().SentBytes
	for range burstCount {
		c.field.sendDatagrams(newSegments(burstSize, 0))
		time.Sleep(20 * time.Millisecond)
	}
	return float64(c.field.host.GetCounters().SentBytes-sentBefore)*100/(burstCount*burstSize*wire.MaxDatagramSize) - 100
}

// pairedHandler passes descriptions straight to the other end's path.
type pairedHandler struct {
	transport.Handler
	getRemote func() transport.Path
}

func (h pairedHandler) DescriptionChanged(description transport.LocalDescription) {
	h.getRemote().SetRemoteDescription(description.Payload)
}

func getLiveBytes() uint64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return statistics.HeapAlloc + statistics.StackInuse
}

// printIdleCost prints the live memory and the goroutines of both ends of a connected path.
func printIdleCost(t *testing.T, factory Factory) {
	const pathCount = 300
	c := newCall(t, callOptions{kind: wire.PathKind_DIRECT})
	bytesBefore, goroutinesBefore := getLiveBytes(), runtime.NumGoroutine()
	for range pathCount {
		opened := [2]chan transport.Path{make(chan transport.Path, 1), make(chan transport.Path, 1)}
		for index, end := range []*peer{c.field, c.expert} {
			getRemote := sync.OnceValue(func() transport.Path { return <-opened[1-index] })
			path, err := factory(end.host, nil).OpenPath(end.role, c.config, pairedHandler{end, getRemote})
			require.NoError(t, err)
			t.Cleanup(path.Close)
			opened[index] <- path
		}
	}
	c.waitUntil("all paths are connected", func(field, _ observations) bool { return field.connectedCount == pathCount })
	fmt.Printf("%s: %d KiB, %d goroutines\n", t.Name(), (getLiveBytes()-bytesBefore)/pathCount>>10, (runtime.NumGoroutine()-goroutinesBefore)/pathCount)
}
