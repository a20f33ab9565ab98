package media

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/peer/transport"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/wire"
)

const (
	frameInterval = time.Second / 15
	// packetOverhead is IPv4, UDP, RTP, the VP8 descriptor and the SRTP tag.
	packetOverhead = 20 + 8 + 12 + 1 + 16
	// recoveryKeyframeSize is six frames at 250 kbit/s.
	recoveryKeyframeSize = 12_500
)

// linkProfile is a symmetric path whose losses come in runs of mean length lossBurst.
type linkProfile struct {
	name            string
	capacity        wire.Bitrate
	roundTrip       time.Duration
	loss, lossBurst float64
}

var (
	cellular       = linkProfile{"cellular", 4e6, 85 * time.Millisecond, 0.01, 2}
	satellite      = linkProfile{"satellite", 2e6, 615 * time.Millisecond, 0.005, 1}
	lossySatellite = linkProfile{"lossy satellite", 2e6, 615 * time.Millisecond, 0.01, 2}
	lossyCellular  = linkProfile{"lossy cellular", 4e6, 85 * time.Millisecond, 0.1, 2}
)

type inFlight[T any] struct {
	value     T
	arrivesAt time.Duration
}

// pipe is one direction of a link.
type pipe[T any] struct {
	linkProfile
	random    *rand.Rand
	losing    bool
	busyUntil time.Duration
	queue     []inFlight[T]
}

func (p *pipe[T]) send(now time.Duration, value T, size int) {
	p.busyUntil = max(p.busyUntil, now) + time.Duration(size)*8*time.Second/time.Duration(p.capacity)
	probability := p.loss / p.lossBurst / (1 - p.loss)
	if p.losing {
		probability = 1 - 1/p.lossBurst
	}
	if p.losing = p.random.Float64() < probability; !p.losing {
		p.queue = append(p.queue, inFlight[T]{value, p.busyUntil + p.roundTrip/2})
	}
}

func (p *pipe[T]) deliver(now time.Duration, receive func(time.Duration, T)) {
	for ; len(p.queue) > 0 && p.queue[0].arrivesAt <= now; p.queue = p.queue[1:] {
		receive(now, p.queue[0].value)
	}
}

// simulation streams frames from a sender to a receiver on virtual time.
type simulation struct {
	link        linkProfile
	frameSize   int
	dropsParity bool

	now, lastFreshAt time.Duration
	// delays excludes the propagation delay.
	delays                                []time.Duration
	frameCount, freshCount, keyframeCount int
	sentSize, freshSize, stallCount       int
}

func (s *simulation) FrameReceived(frame wire.Frame) {
	delay := s.now - frame.CapturedAt - s.link.roundTrip/2
	s.delays = append(s.delays, delay)
	if delay > time.Second {
		return
	}
	if s.freshCount > 0 && s.now-s.lastFreshAt >= time.Second {
		s.stallCount++
	}
	s.lastFreshAt = s.now
	s.freshCount++
	s.freshSize += len(frame.Payload) + frame.ElidedSize
}

func (*simulation) VideoPacketsReceived(transport.VideoArrival) {}

func (s *simulation) run(seed uint64, duration time.Duration) {
	random := rand.New(rand.NewPCG(seed, 0))
	forward, backward := pipe[Packet]{linkProfile: s.link, random: random}, pipe[Feedback]{linkProfile: s.link, random: random}
	sender, receiver := NewSender(), NewReceiver(s)
	sender.SetConditions(0, transport.Conditions{PacingRate: s.link.capacity, RoundTrip: s.link.roundTrip, LossRatio: s.link.loss})
	receiver.SetRoundTrip(s.link.roundTrip)
	for ; s.now < duration+2*time.Second; s.now += time.Millisecond {
		if s.now < duration && s.now >= time.Duration(s.frameCount)*frameInterval {
			frame := wire.Frame{FrameHeader: wire.FrameHeader{Number: uint32(s.frameCount), CapturedAt: s.now}, ElidedSize: s.frameSize}
			if s.frameCount == 0 || sender.TakeKeyframeRequest() {
				frame.Keyframe, frame.ElidedSize = true, recoveryKeyframeSize
				s.keyframeCount++
			}
			s.frameCount++
			sender.EnqueueFrame(s.now, frame)
		}
		backward.deliver(s.now, sender.FeedbackReceived)
		for _, packet := range sender.AppendDuePackets(nil, s.now) {
			if !packet.Parity || !s.dropsParity {
				s.sentSize += packet.getNominalSize() + packetOverhead
				forward.send(s.now, packet, packet.getNominalSize()+packetOverhead)
			}
		}
		forward.deliver(s.now, receiver.PacketReceived)
		if s.now >= receiver.GetDeadline() {
			if feedback := receiver.Advance(s.now); feedback.PictureLost || len(feedback.Missing) > 0 {
				backward.send(s.now, feedback, packetOverhead)
			}
		}
	}
}

func (s *simulation) getOverhead() float64 { return float64(s.sentSize) / float64(s.freshSize) }

func TestFramesStayFreshWithinTheOverheadLimit(t *testing.T) {
	for _, link := range []linkProfile{cellular, satellite, lossySatellite} {
		for _, frameSize := range []int{2083, 12_500} {
			stream := simulation{link: link, frameSize: frameSize}
			stream.run(1, 2*time.Minute)
			require.GreaterOrEqual(t, float64(stream.freshCount), 0.99*float64(stream.frameCount), "%s, %d bytes", link.name, frameSize)
			require.Less(t, stream.getOverhead(), 1.2, "%s, %d bytes", link.name, frameSize)
		}
	}
}

// TestMeasureRepairOptions prints the tables of journal/video-repair.md.
func TestMeasureRepairOptions(t *testing.T) {
	if os.Getenv("GALEWRIGHT_MEASURE") == "" {
		t.Skip("GALEWRIGHT_MEASURE is not set")
	}
	for _, link := range []linkProfile{cellular, lossyCellular, satellite, lossySatellite} {
		for _, dropsParity := range []bool{true, false} {
			stream := simulation{link: link, frameSize: 12_500, dropsParity: dropsParity}
			stream.run(1, time.Hour)
			var keyframeDelays []time.Duration
			for seed := range uint64(2000) {
				recovery := simulation{link: link, frameSize: 2083, dropsParity: dropsParity}
				recovery.run(seed, 2*time.Second)
				keyframeDelays = append(keyframeDelays, recovery.delays[0])
			}
			slices.Sort(keyframeDelays)
			promptCount, _ := slices.BinarySearch(keyframeDelays, link.roundTrip)
			fmt.Printf("%s, parity %t: overhead %.3f, fresh %.4f, stalls/h %d, keyframes/h %d, delay p50 %d p95 %d ms; recovery keyframe: retransmitted %.1f%%, p99 %d ms\n",
				link.name, !dropsParity, stream.getOverhead(), float64(stream.freshCount)/float64(stream.frameCount), stream.stallCount, stream.keyframeCount-1,
				percentile.Compute(stream.delays, 50).Milliseconds(), percentile.Compute(stream.delays, 95).Milliseconds(), float64(2000-promptCount)/20, percentile.Compute(keyframeDelays, 99).Milliseconds())
		}
	}
}
