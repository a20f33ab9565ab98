package bandwidth_test

import (
	"testing"
	"time"

	"github.com/galewright/galewright/internal/peer/engine/bandwidth"
	"github.com/galewright/galewright/internal/wire"
)

const (
	minVideoBitrate = 250_000
	maxVideoBitrate = 1_500_000
	frameRate       = 15
)

// videoSender sends frames over a path of unlimited capacity and reports each at once.
type videoSender struct {
	*bandwidth.Allocator
	now, delay time.Duration
	silent     bool
	// lostPacketCount of packetCount packets are reported lost with each frame.
	packetCount, lostPacketCount int
}

func newVideoSender(startRate, maxRate wire.Bitrate) *videoSender {
	estimator := bandwidth.NewEstimator(startRate, maxRate, 0)
	return &videoSender{Allocator: bandwidth.NewAllocator(estimator, minVideoBitrate, maxVideoBitrate)}
}

// sendFrames returns the mean bitrate over the given number of seconds.
func (s *videoSender) sendFrames(secondCount int) wire.Bitrate {
	var sum wire.Bitrate
	for range secondCount * frameRate {
		s.now += time.Second / frameRate
		bitrate := s.PlanFrame(s.now, false)
		if sum += bitrate; bitrate == 0 {
			continue
		}
		sample := bandwidth.Sample{Departure: s.FrameSent(s.now, int(bitrate)/8/frameRate, false), ArrivedAt: s.now + s.delay}
		if !s.silent {
			s.ReportReceived(s.now, bandwidth.Report{
				SentAt: sample.ArrivedAt, Samples: []bandwidth.Sample{sample}, PacketCount: s.packetCount, LostPacketCount: s.lostPacketCount,
			})
		}
	}
	return sum / wire.Bitrate(secondCount*frameRate)
}

func TestGrantLowersTheStartAndCapsTheRate(t *testing.T) {
	if rate := newVideoSender(100_000, 0).GetRate(); rate != 100_000 {
		t.Errorf("start rate %d, expected the grant's 100000", rate)
	}
	if rate, expected := newVideoSender(5_000_000, 0).GetRate(), newVideoSender(0, 0).GetRate(); rate != expected {
		t.Errorf("start rate %d, expected the default %d", rate, expected)
	}
	for _, maxRate := range []wire.Bitrate{150_000, 800_000} {
		if bitrate := newVideoSender(0, maxRate).sendFrames(10); bitrate > maxRate || bitrate < maxRate*3/4 {
			t.Errorf("video at %d under a cap of %d", bitrate, maxRate)
		}
	}
}

func TestHeavyLossTakesVideoBelowItsMinimum(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.packetCount, sender.lostPacketCount = 5, 2
	sender.sendFrames(1)
	if bitrate := sender.sendFrames(2); bitrate >= minVideoBitrate {
		t.Errorf("video at %d with 40%% loss, expected skipped frames", bitrate)
	}
}

func TestOneReportOfAnOutageSkipsNoFrames(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(1)
	sample := bandwidth.Sample{Departure: sender.FrameSent(sender.now, 50_000, true), ArrivedAt: sender.now}
	sender.ReportReceived(sender.now, bandwidth.Report{SentAt: sender.now, Samples: []bandwidth.Sample{sample}, PacketCount: 200, LostPacketCount: 190})
	if sender.PlanFrame(sender.now, false) == 0 {
		t.Error("the frame was skipped, expected a bitrate")
	}
}

func TestFullRelayIsEnteredSlowly(t *testing.T) {
	const fullRelayRate, idleRelayRate = 400_000, 1_000_000
	if slow, fast := newVideoSender(fullRelayRate, 0).sendFrames(3), newVideoSender(idleRelayRate, 0).sendFrames(3); slow > fast/2 {
		t.Errorf("video at %d on a full relay and %d on an idle one, expected at most half", slow, fast)
	}
}

func TestSilenceStopsVideoUntilANewEpoch(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.FrameSent(0, 1000, true)
	sender.sendFrames(5)
	sender.silent = true
	sender.sendFrames(2)
	if bitrate := sender.sendFrames(10); bitrate == 0 || bitrate > minVideoBitrate/10 {
		t.Errorf("video at %d on a silent path, expected only occasional frames", bitrate)
	}
	sender.EpochChanged(sender.now)
	if bitrate := sender.PlanFrame(sender.now, true); bitrate != minVideoBitrate {
		t.Errorf("recovery keyframe at %d, expected %d", bitrate, minVideoBitrate)
	}
	keyframe := sender.FrameSent(sender.now, 12_500, true)
	if burstAt, _ := sender.GetBurstTime(); burstAt <= sender.now {
		t.Error("files are not held behind the recovery keyframe")
	}
	if bitrate := sender.PlanFrame(sender.now, false); bitrate != minVideoBitrate {
		t.Errorf("video at %d before the first report of the epoch, expected %d", bitrate, minVideoBitrate)
	}
	sender.ReportReceived(sender.now, bandwidth.Report{SentAt: sender.now, Samples: []bandwidth.Sample{{Departure: keyframe, ArrivedAt: sender.now}}})
	sender.silent = false
	if bitrate := sender.sendFrames(1); bitrate != maxVideoBitrate {
		t.Errorf("video at %d after a recovery on the same route, expected %d", bitrate, maxVideoBitrate)
	}
}

func TestAnsweredProbeResumesVideoAtTheMinimumBitrate(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(5)
	sender.silent = true
	sender.sendFrames(5)
	sender.ProbeAnswered(sender.now)
	if bitrate := sender.sendFrames(1); bitrate != minVideoBitrate {
		t.Errorf("video at %d, expected %d", bitrate, minVideoBitrate)
	}
}

func TestLongerRouteIsNotAPermanentQueue(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(5)
	sender.delay = 200 * time.Millisecond
	if bitrate := sender.sendFrames(1); bitrate > maxVideoBitrate/2 {
		t.Errorf("video at %d directly after the delay rose, expected a decrease", bitrate)
	}
	sender.sendFrames(5)
	if bitrate := sender.sendFrames(1); bitrate != maxVideoBitrate {
		t.Errorf("video at %d, expected a return to %d", bitrate, maxVideoBitrate)
	}
}

func TestBurstsStaySmallAfterLossProvesRandom(t *testing.T) {
	sender := newVideoSender(0, 0)
	sender.sendFrames(3)
	sender.packetCount, sender.lostPacketCount = 20, 2
	sender.sendFrames(5)
	if bitrate, scale := sender.sendFrames(1), sender.GetBurstScale(); bitrate != maxVideoBitrate || scale > 0.5 {
		t.Errorf("video at %d with burst scale %.2f, expected %d and at most 0.5", bitrate, scale, maxVideoBitrate)
	}
}
