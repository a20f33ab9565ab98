//go:build linux

package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTraceSharesOpportunitiesAndDiscardsUnusedOnes(t *testing.T) {
	tracePath := filepath.Join(t.TempDir(), "trace")
	require.NoError(t, os.WriteFile(tracePath, []byte("10\n20\n30\n40\n"), 0o600))
	queue, err := newBottleneck(linkOptions{Bitrate: 8e6, QueueMs: 2, TraceFiles: [2]string{tracePath}}, 0)
	require.NoError(t, err)
	start := time.Now()
	// A departureMs of 0 means that the queue drops the packet.
	for index, packet := range []struct{ arrivalMs, size, departureMs int }{
		{0, 1000, 10}, {0, 500, 10}, {0, 1000, 20}, {0, 100, 0}, {35, 100, 40}, {41, 100, 50},
	} {
		departure, accepted := queue.enqueuePacket(start.Add(time.Duration(packet.arrivalMs)*time.Millisecond), packet.size)
		require.Equal(t, packet.departureMs != 0, accepted, "packet %d", index)
		if accepted {
			require.EqualValues(t, packet.departureMs, departure.Sub(start).Milliseconds(), "packet %d", index)
		}
	}
}

func TestPauseHoldsTheQueueUntilItsEnd(t *testing.T) {
	options := linkOptions{Bitrate: 8000, QueueMs: 1000, timetable: timetable{Pauses: []interval{{100, 600}}}}
	queue, err := newBottleneck(options, 0)
	if err != nil {
		t.Fatal(err)
	}
	start := time.Unix(1, 0)
	for _, timesMs := range [][2]int64{{0, 10}, {200, 610}, {300, 620}, {700, 710}} {
		departure, _ := queue.enqueuePacket(start.Add(time.Duration(timesMs[0])*time.Millisecond), 10)
		if actual := departure.Sub(start).Milliseconds(); actual != timesMs[1] {
			t.Errorf("a packet of %d ms left at %d ms, expected %d ms", timesMs[0], actual, timesMs[1])
		}
	}
}
