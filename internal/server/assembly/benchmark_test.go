package assembly_test

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/s3server"
	"github.com/galewright/galewright/internal/server/assembly"
	"github.com/galewright/galewright/internal/server/catalog"
	"github.com/galewright/galewright/internal/wire"
)

// measurePeakHeap returns the most bytes of live heap during run.
func measurePeakHeap(run func()) (peak uint64) {
	runtime.GC()
	done := make(chan struct{})
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for sample, ticks := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, time.Tick(10*time.Millisecond); ; {
			select {
			case <-done:
				return
			case <-ticks:
				metrics.Read(sample)
				peak = max(peak, sample[0].Value.Uint64())
			}
		}
	})
	run()
	close(done)
	sampler.Wait()
	return peak
}

// BenchmarkAssembly assembles VP8 of 1.5 Mbit/s and two speakers from an S3 server.
func BenchmarkAssembly(b *testing.B) {
	scene, tone := encodeScene(b, wire.CodecVP8, "160x96", 60), encodeTone(b)
	for _, length := range []time.Duration{10 * time.Minute, time.Hour} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			count := int(length / frameInterval)
			c := newRecordedCall(b, [2]int{0, count})
			c.catalog = catalog.New(s3server.Start(b).NewBucket())
			for index := range count {
				frame := scene.frames[index%60]
				frame.CapturedAt, frame.Payload = getCaptureTime(index), slices.Concat(frame.Payload, make([]byte, 18750-len(frame.Payload)))
				c.receiveFrames([]wire.Frame{frame})
				for packetIndex, packet := range tone[:5] {
					packet.CapturedAt = frame.CapturedAt + time.Duration(packetIndex)*frameInterval/5
					c.receiveSpeech("ana", []wire.AudioPacket{packet})
					c.receiveSpeech("ben", []wire.AudioPacket{packet})
				}
			}
			c.storeSegments(count, true)
			listing, err := c.catalog.ListRecording(b.Context(), call)
			require.NoError(b, err)
			for b.Loop() {
				b.ReportMetric(float64(measurePeakHeap(func() {
					manifest, err := assembly.Assemble(b.Context(), c.catalog, listing)
					require.NoError(b, err)
					require.Equal(b, count, manifest.Tracks[0].Media[0].FrameCount)
				}))/1e6, "peak-MB")
			}
		})
	}
}
