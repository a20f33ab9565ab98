package netem

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

func TestPacketsTakeSerializationTimePlusHalfTheRTT(t *testing.T) {
	runShaper(t, "down_kbps: 800", "", func(f *fixture) {
		peer, relay := f.openSocketPair()
		peer.sendPackets(3, relay.LocalAddr())
		f.sleepUntil(100)
		require.Equal(f, []float64{51, 52, 53}, relay.listArrivalTimes())
		relay.sendPackets(2, relay.listArrivals()[0].source)
		f.sleepUntil(200)
		require.Equal(f, []float64{160, 170}, peer.listArrivalTimes())
		require.Equal(f, Counters{SentBytes: 3000, ReceivedRelayBytes: 2000, LinkBytes: []int64{5000, 0}},
			f.host.GetCounters())
	})
}

func TestSessionsOfASiteShareOneTailDropQueue(t *testing.T) {
	runShaper(t, "queue_bytes: 4000", "", func(f *fixture) {
		first, relay := f.openSocketPair()
		second := f.openSocket(f.shaper.NewHost(1, scenario.Field).ListenUDP, netip.Addr{})
		first.sendPackets(3, relay.LocalAddr())
		second.sendPackets(3, relay.LocalAddr())
		f.sleepUntil(100)
		require.Equal(f, []float64{51, 52, 53, 54}, relay.listArrivalTimes())
		arrivals := relay.listArrivals()
		require.Equal(f, arrivals[0].source.Addr(), arrivals[3].source.Addr())
		require.NotEqual(f, arrivals[0].source, arrivals[3].source)
	})
}

func TestCapacityChangesApplyToQueuedPackets(t *testing.T) {
	events := `{at_s: 0.15, kind: link_set, target: all, values: {up_kbps: 0}, for_s: 1},
	           {at_s: 1.2, kind: link_set, target: all, values: {up_kbps: 800}}`
	runShaper(t, "up_kbps: 80", events, func(f *fixture) {
		peer, relay := f.openSocketPair()
		peer.sendPackets(3, relay.LocalAddr())
		f.sleepUntil(2000)
		require.Equal(f, []float64{150, 1250, 1260}, relay.listArrivalTimes())
	})
}

func TestTraceLoopsAndDiscardsUnusedCapacity(t *testing.T) {
	runShaper(t, "", "{at_s: 0, kind: link_set, target: all, values: {up_trace: bursts}}", func(f *fixture) {
		peer, relay := f.openSocketPair()
		f.sleepUntil(10_000)
		peer.sendPackets(5, relay.LocalAddr())
		f.sleepUntil(20_000)
		first := 11_050 - 1000*f.shaper.config.Plan.Sites[0].TraceOffset
		require.InDeltaSlice(f, []float64{first, first, first, first + 1000, first + 1000}, relay.listArrivalTimes(), 0.001)
		require.Len(f, relay.listArrivals(), 5)
	})
}

func TestPacketsAboveTheMTUAreDropped(t *testing.T) {
	runShaper(t, "mtu_bytes: 1000", "", func(f *fixture) {
		peer, relay := f.openSocketPair()
		require.NoError(f, peer.WriteTo(make([]byte, 1001-udpHeaderSize), relay.LocalAddr()))
		peer.sendPackets(1, relay.LocalAddr())
		f.sleepUntil(100)
		require.Equal(f, []float64{51}, relay.listArrivalTimes())
	})
}

const numberedPacketCount = 20_000

// sendNumberedPackets sends one packet per millisecond, and returns the numbers and
// the delays in milliseconds in order of arrival.
func sendNumberedPackets(t *testing.T, linkKeys string) (numbers []int, delays []float64) {
	runShaper(t, linkKeys, "", func(f *fixture) {
		peer, relay := f.openSocketPair()
		for number := range numberedPacketCount {
			f.sleepUntil(number)
			require.NoError(f, peer.WriteTo(binary.BigEndian.AppendUint32(nil, uint32(number)), relay.LocalAddr()))
		}
		f.sleepUntil(numberedPacketCount + 1000)
		for _, received := range relay.listArrivals() {
			number := int(binary.BigEndian.Uint32(received.data))
			numbers, delays = append(numbers, number), append(delays, received.milliseconds-float64(number))
		}
	})
	return numbers, delays
}

func TestLossHasTheConfiguredShareAndBurstLength(t *testing.T) {
	for linkKeys, expected := range map[string]struct{ loss, burst float64 }{
		"loss: 0.1":                {0.1, 1},
		"loss: 0.3, loss_burst: 4": {0.3, 4},
		"loss: 0.8":                {0.8, 4},
	} {
		numbers, _ := sendNumberedPackets(t, linkKeys)
		burstCount, lostCount := 0.0, float64(numberedPacketCount-len(numbers))
		for index, number := range numbers[1:] {
			if number != numbers[index]+1 {
				burstCount++
			}
		}
		require.InEpsilon(t, expected.loss, lostCount/numberedPacketCount, 0.1, linkKeys)
		require.InEpsilon(t, expected.burst, lostCount/burstCount, 0.1, linkKeys)
	}
}

func TestJitterPreservesOrder(t *testing.T) {
	numbers, delays := sendNumberedPackets(t, "jitter_ms: 20")
	require.Len(t, numbers, numberedPacketCount)
	require.IsIncreasing(t, numbers)
	require.InDelta(t, 55, slices.Min(delays), 5)
	require.InDelta(t, 70, slices.Max(delays), 0.1)
}

func TestReorderedAndDuplicatedPacketsGetTheExtraDelay(t *testing.T) {
	for linkKeys, expectedShare := range map[string]float64{"reorder: 0.2": 1, "duplicate: 0.2": 1.2} {
		numbers, delays := sendNumberedPackets(t, linkKeys+", extra_delay_ms: 300")
		require.False(t, slices.IsSorted(numbers), linkKeys)
		require.InEpsilon(t, expectedShare*numberedPacketCount, len(numbers), 0.01, linkKeys)
		delayed := slices.DeleteFunc(delays, func(delay float64) bool { return delay < 51 })
		require.InEpsilon(t, 0.2*numberedPacketCount, len(delayed), 0.1, linkKeys)
		require.InDelta(t, 350, slices.Min(delayed), 0.1, linkKeys)
	}
}

func TestLagPercentiles(t *testing.T) {
	var histogram lagHistogram
	require.Equal(t, Lag{}, histogram.summarize())
	for sample := range time.Duration(99) {
		histogram.recordSample(sample * time.Millisecond)
	}
	histogram.recordSample(time.Minute)
	expected := Lag{P50: 49*time.Millisecond + lagBucketWidth, P99: 98*time.Millisecond + lagBucketWidth, Max: time.Minute}
	require.Equal(t, expected, histogram.summarize())
}
