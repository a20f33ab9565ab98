package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/conversation"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// measurePhoto returns how long 1 MB takes at 500 kbit/s beside video, speech and a smaller file. It allows no stall.
func measurePhoto(t *testing.T, delay time.Duration, isUrgent bool) (duration time.Duration) {
	const photoSize = 1_000_000 * chunkSize / wire.ChunkSize
	chosen := newSessionConfig(delay, 5*time.Millisecond)
	chosen.fieldUplinks[0].rate = 500_000
	chosen.speech = scenario.Speech{Format: conversation.Format{Kbps: 24, PacketDuration: 60 * time.Millisecond}}
	video := scenario.Video{FPS: 15, MinKbps: 250, MaxKbps: 1500, KeyframeRatio: 4}
	sim := newSimulator(1, nil)
	result := sim.runScript(config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{chosen}, video: video}, func() {
		s := sim.sessions[0]
		sim.RunFor(2 * joinDuration)
		field, expert := s.field.getNewestInstance(), s.expert.getNewestInstance()
		field.sendFile(photoSize / 2)
		sim.RunFor(joinDuration)
		field.offerFile(photoSize, isUrgent)
		startedAt := sim.Now()
		for !expert.transfers[2].State.IsTerminal() && assert.Equal(t, wire.Status_HEALTHY, expert.status.Status) {
			sim.RunFor(100 * time.Millisecond)
		}
		duration = sim.Now() - startedAt
		assert.Equal(t, !isUrgent, expert.transfers[1].State.IsTerminal(), "whether the smaller file went first")
	})
	assert.Empty(t, result.Failures)
	return duration
}

func TestUrgentPhotoCrossesANarrowLinkWithoutAStall(t *testing.T) {
	t.Parallel()
	// The explicit minimum bitrate of a simulated session forbids a thumbnail, which a satellite link needs for 25 s.
	for delay, limit := range map[time.Duration]time.Duration{
		20 * time.Millisecond: 25 * time.Second, 100 * time.Millisecond: 25 * time.Second, 300 * time.Millisecond: 27 * time.Second,
	} {
		urgent, ordinary := measurePhoto(t, delay, true), measurePhoto(t, delay, false)
		t.Logf("one-way delay %v: %v if urgent, otherwise %v", delay, urgent, ordinary)
		assert.Less(t, urgent, ordinary/2)
		assert.LessOrEqual(t, urgent, limit)
	}
}
