package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// startDefaultCall starts a call with the product's default video, in which both users speak in format without a pause.
func startDefaultCall(seed uint64, fieldDelay time.Duration, format conversation.Format) *session {
	sim := newSimulator(seed, nil)
	sim.startCluster(config{nodeCount: 3, relayCount: 3, video: scenario.Video{FPS: 15, KeyframeRatio: 4}})
	chosen := newSessionConfig(fieldDelay, 10*time.Millisecond)
	s := sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	for _, p := range s.listPeers() {
		p.startInstance()
		p.getNewestInstance().expectedAudioCount = math.MaxInt
		p.getNewestInstance().speakContinuously(format)
	}
	return s
}

func (i *instance) speakContinuously(format conversation.Format) {
	i.scheduleEvent(format.PacketDuration, func(now time.Duration) {
		payload := make([]byte, int(format.Kbps*1000/8*format.PacketDuration.Seconds()))
		i.engine.SendAudio(now, wire.AudioPacket{CapturedAt: now - format.PacketDuration, Payload: payload}, now)
		i.speakContinuously(format)
	})
}

func (l *link) setBottleneck(rate wire.Bitrate, queueDelay time.Duration) {
	l.ChangeProperties(func(properties *linkmodel.Properties) {
		properties.Rate, properties.QueueBytes = rate, int(float64(rate)/8*queueDelay.Seconds())
	})
}

// measureFrozenTime runs for duration, and returns the sum of the gaps of over 1 s between pictures.
func (s *session) measureFrozenTime(duration time.Duration) (total time.Duration) {
	shownAt, start := s.simulator.Now(), len(s.pictures)
	s.simulator.RunFor(duration)
	for _, picture := range append(s.pictures[start:], decodedPicture{decodedAt: s.simulator.Now()}) {
		if gap := picture.decodedAt - shownAt; gap > time.Second {
			total += gap
		}
		shownAt = picture.decodedAt
	}
	return total
}

func TestPictureMovesBesideSpeechOnANarrowDownlinkWithADeepQueue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := startDefaultCall(seed, 10*time.Millisecond, conversation.DefaultFormat)
		s.simulator.RunFor(time.Duration(2+seed%4) * time.Second)
		s.field.uplinks[0].down.setBottleneck(24_000, 5*time.Second)
		assert.Less(t, s.measureFrozenTime(40*time.Second), 3*time.Second, "seed %d", seed)
	}
}

func TestRelayedCallPostponesItsSecondStandbyWhileTheUplinkIsNarrow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := startDefaultCall(seed, 30*time.Millisecond, conversation.DefaultFormat)
		s.field.impairLinks(bothDirections, impairment{Traffic: directTraffic, Loss: 1})
		narrow := s.field.uplinks[0].up
		narrow.setBottleneck(64_000, 500*time.Millisecond)
		countRelayPaths := func() int { return s.expert.getNewestInstance().grant.CountUsablePaths(wire.PathKind_RELAY) }
		s.simulator.RunFor(40 * time.Second)
		assert.Equal(t, 1, countRelayPaths(), "seed %d", seed)

		narrow.setBottleneck(5_000_000, 500*time.Millisecond)
		s.simulator.RunFor(30 * time.Second)
		assert.Equal(t, 2, countRelayPaths(), "seed %d", seed)
	}
}
