package dataplane_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/harness/linkmodel"
	"github.com/galewright/galewright/internal/wire"
)

// relayedCall is a call with speech on a steady link that has the same rate and a queue of 200 ms in both directions.
type relayedCall struct {
	rate      wire.Bitrate
	roundTrip time.Duration
	// The first senderCount peers send a file, the field peer first.
	senderCount int
	// If startsWithStreams is true, the field peer's streams open early, as after a slow start of the path.
	startsWithStreams bool
}

func (c relayedCall) startSession(s *simulation) *session {
	s.isRelayed, s.allowsThumbnail, s.maxBitrate = true, true, 400*kbps
	link := properties{Rate: c.rate, Delay: c.roundTrip / 2, QueueBytes: int(c.rate / 8 / 5)}
	started := s.newSession(&uplink{up: linkmodel.NewLink(s.Scheduler, link), down: linkmodel.NewLink(s.Scheduler, link)})
	if started.fallbacks = newFallbackModel(started); c.startsWithStreams {
		s.Schedule(s.DrawDuration(8*time.Second), func() { started.fallbacks.requestStreams(wire.Role_FIELD) })
	}
	started.startCamera()
	started.startMicrophones()
	started.startHeartbeats()
	for _, sender := range started.listPeers()[:c.senderCount] {
		started.sendFile(sender, 1<<30, 4)
	}
	return started
}

func (c relayedCall) requireMovingPicture(t *testing.T) {
	var stalls []float64
	for seed := range uint64(4) {
		s := newSimulation(t, seed)
		started := c.startSession(s)
		s.RunFor(corpusWarmUpTime)
		s.RunFor(time.Minute)
		stalls = append(stalls, started.camera.summarizeSince(corpusWarmUpTime).stallTime.Seconds())
	}
	require.Less(t, computeMean(stalls), 1.0, "seconds of stall by seed: %.1f", stalls)
}

func TestRelayedCallOnASteadyNarrowLinkDoesNotStall(t *testing.T) {
	for _, call := range []relayedCall{
		{200 * kbps, 620 * ms, 0, false},
		{200 * kbps, 620 * ms, 1, true},
		{200 * kbps, 620 * ms, 2, false},
		{200 * kbps, 620 * ms, 2, true},
		{128 * kbps, 620 * ms, 0, false},
		{256 * kbps, 620 * ms, 2, false},
		{160 * kbps, 60 * ms, 2, false},
		{128 * kbps, 60 * ms, 1, false},
	} {
		t.Run(fmt.Sprint(call), func(t *testing.T) {
			t.Parallel()
			call.requireMovingPicture(t)
		})
	}
}

// Without streams, this link carries a moving thumbnail.
func TestRelayedCallBelow100KbpsDoesNotStall(t *testing.T) {
	t.Parallel()
	relayedCall{rate: 80 * kbps, roundTrip: 60 * ms}.requireMovingPicture(t)
}

func TestRelayedCallAt110KbpsWithAFileInEachDirectionDoesNotStall(t *testing.T) {
	t.Parallel()
	relayedCall{rate: 110 * kbps, roundTrip: 60 * ms, senderCount: 2}.requireMovingPicture(t)
}

func TestStreamsAreRequestedOnlyIfTheLinkDoesNotExplainTheRate(t *testing.T) {
	for name, test := range map[string]struct {
		rate, policedRate wire.Bitrate
		expected          bool
	}{
		"a link of 160 kbit/s":               {160 * kbps, 0, false},
		"a link or a shaper of 64 kbit/s":    {64 * kbps, 0, true},
		"a policer of 160 kbit/s":            {5 * mbps, 160 * kbps, true},
		"a policer of 48 kbit/s on 400 kbit": {400 * kbps, 48 * kbps, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1)
			started := relayedCall{rate: test.rate, roundTrip: 620 * ms}.startSession(s)
			started.uplinks[0].up.ChangeProperties(func(p *properties) {
				p.Policer = linkmodel.Policer{Rate: test.policedRate, BurstBytes: 6000}
			})
			s.RunUntil(20*time.Second, func() bool { return started.fallbacks.isRequested[wire.Role_FIELD] })
			require.Equal(t, test.expected, started.fallbacks.isRequested[wire.Role_FIELD])
		})
	}
}

func TestCallOnAShortRouteLeavesAShaperOfUDP(t *testing.T) {
	for _, rate := range []wire.Bitrate{80 * kbps, 96 * kbps, 150 * kbps} {
		s := newSimulation(t, 1)
		started := relayedCall{rate: rate, roundTrip: 60 * ms, senderCount: 1}.startSession(s)
		started.fallbacks.streamUplink = s.newUplink(buildLink(10*mbps, 60*ms, 0))
		s.RunFor(50 * time.Second)
		require.Greater(t, started.expert.savedSize, 4_000_000, "bytes saved beside a shaper of %d bit/s", rate)
	}
}

func TestSatelliteCallAndExpertLeaveAShaperOfUDP(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip time.Duration
		// The peer of shapedRole is behind the shaper, and sends a file.
		shapedRole wire.Role
	}{
		"satellite": {620 * ms, wire.Role_FIELD},
		"expert":    {60 * ms, wire.Role_EXPERT},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if test.shapedRole == wire.Role_FIELD {
				knownissue.ExpectFailure(t, "bytes saved beside the shaper")
			}
			s := newSimulation(t, 1)
			started := relayedCall{rate: 128 * kbps, roundTrip: test.roundTrip}.startSession(s)
			started.fallbacks.streamUplink = s.newUplink(buildLink(10*mbps, test.roundTrip, 0))
			started.fallbacks.streamRole = test.shapedRole
			sender := started.field
			if test.shapedRole == wire.Role_EXPERT {
				sender = started.expert
			}
			started.sendFile(sender, 1<<30, 4)
			s.RunFor(50 * time.Second)
			// UDP carries at most 800,000 bytes in that time.
			require.Greater(t, sender.other.savedSize, 1_000_000, "bytes saved beside the shaper")
		})
	}
}

// measureBusySatelliteCall returns the stall time of a call between starved hosts, and whether the field peer requested streams.
func measureBusySatelliteCall(t *testing.T, seed uint64) (stallTime time.Duration, hasStreams bool) {
	s := newSimulation(t, seed)
	started := relayedCall{rate: 128 * kbps, roundTrip: 600 * ms}.startSession(s)
	for _, peer := range started.listPeers() {
		peer.host = s.startBusyHost(hostLoad{pauseTime: 20 * ms, runTime: 200 * ms})
	}
	started.camera.varyFrameSizes()
	s.RunFor(corpusWarmUpTime + time.Minute)
	return started.camera.summarizeSince(corpusWarmUpTime).stallTime, started.fallbacks.isRequested[wire.Role_FIELD]
}

// On these seeds, the first overflow lowers the rate to under a quarter of the link's.
func TestBusyPeersOnASatelliteLinkOf128KbpsDoNotStall(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{166, 234, 361} {
		stallTime, hasStreams := measureBusySatelliteCall(t, seed)
		assert.False(t, hasStreams, "streams were requested on seed %d", seed)
		assert.Less(t, stallTime.Seconds(), 2.0, "seconds of stall on seed %d", seed)
	}
}

func TestBusyPeersOnASatelliteLinkOf128KbpsStallOnNoSeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		stallTime, _ := measureBusySatelliteCall(t, seed)
		require.Zero(t, stallTime.Seconds(), "seconds of stall on seed %d", seed)
	}
}
