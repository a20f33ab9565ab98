package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// trackVideo has the default limits of a real camera.
var trackVideo = scenario.Video{FPS: 15, MaxKbps: 1500, KeyframeRatio: 4}

// trackCall is a track from its camera to its decoder.
type trackCall struct {
	*publishedTrack
	*viewedTrack
	publisher, viewer *instance
}

func startTrack(publisher *peer, label string) trackCall {
	call := trackCall{publisher: publisher.getNewestInstance(), viewer: publisher.getOtherPeer().getNewestInstance()}
	call.publishedTrack = call.publisher.publishTrack(label, trackVideo)
	call.viewedTrack = call.viewer.subscribeTrack(call.id)
	return call
}

func (c trackCall) checkStatus(t *testing.T, expected wire.Status, expectedReasons ...wire.Reason) {
	t.Helper()
	for _, end := range []*instance{c.publisher, c.viewer} {
		status := end.getTrackStatus(c.id)
		if assert.Equal(t, expected, status.Status, end.name); len(expectedReasons) > 0 {
			assert.Contains(t, expectedReasons, status.Reason, end.name)
		}
	}
}

// findLongestGap returns the longest time without a new picture from start until now.
func (v *viewedTrack) findLongestGap(sim *simulator, start time.Duration) time.Duration {
	gap, _ := (&session{simulator: sim, pictures: v.pictures}).summarizePictures(start)
	return gap
}

// measureRates runs for duration, and returns the kbit/s of each track.
func measureRates(sim *simulator, duration time.Duration, tracks ...*viewedTrack) (rates []float64) {
	for _, viewed := range tracks {
		viewed.receivedSize = 0
	}
	sim.RunFor(duration)
	for _, viewed := range tracks {
		rates = append(rates, float64(viewed.receivedSize)*8/1000/duration.Seconds())
	}
	return rates
}

func runTrackSession(t *testing.T, rate wire.Bitrate, fieldDelay time.Duration, script func(sim *simulator, s *session)) {
	chosen := newSessionConfig(fieldDelay, 5*time.Millisecond)
	chosen.fieldUplinks[0].rate, chosen.expertUplinks[0].rate = rate, 20_000_000
	runConfiguredSession(t, chosen, func(sim *simulator, s *session) {
		sim.RunFor(2 * joinDuration)
		script(sim, s)
	})
}

func forEachPublisher(t *testing.T, script func(t *testing.T, sim *simulator, s *session, publisher *peer)) {
	for index, name := range []string{"field", "expert"} {
		t.Run(name, func(t *testing.T) {
			runTrackSession(t, 2_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
				script(t, sim, s, []*peer{s.field, s.expert}[index])
			})
		})
	}
}

func TestFourTracksMoveInEachDirection(t *testing.T) {
	runTrackSession(t, 4_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
		var calls []trackCall
		for index := range 2*wire.MaxTrackCount - 1 {
			calls = append(calls, startTrack([]*peer{s.expert, s.field}[index%2], fmt.Sprintf("%032d", index)))
		}
		for _, p := range s.listPeers() {
			full := p.getNewestInstance()
			_, err := full.engine.PublishTrack(full.getTime(), track.Description{Label: "fifth"}, engine.VideoConfig{})
			assert.ErrorIs(t, err, track.ErrTooMany)
		}
		sim.RunFor(5 * time.Second)
		start := sim.Now()
		sim.RunFor(10 * time.Second)
		for index, call := range calls {
			call.checkStatus(t, wire.Status_HEALTHY)
			assert.Equal(t, fmt.Sprintf("%032d", index), call.viewer.getTrackStatus(call.id).Label)
			assert.Less(t, call.findLongestGap(sim, start), 400*time.Millisecond)
		}
		s.checkStatuses(t, wire.Status_HEALTHY)
	})
}

func TestTrackWithoutASubscriptionSendsNoFrame(t *testing.T) {
	forEachPublisher(t, func(t *testing.T, sim *simulator, _ *session, publisher *peer) {
		call := startTrack(publisher, "second")
		sim.RunFor(3 * time.Second)
		call.viewer.handleEvent(func(now time.Duration) { call.viewer.engine.UnsubscribeTrack(now, call.id) })
		sim.RunFor(time.Second)
		encodedAt := call.publishedTrack.references
		sim.RunFor(3 * time.Second)
		assert.Equal(t, encodedAt, call.publishedTrack.references)
		call.checkStatus(t, wire.Status_PAUSED, wire.Reason_VIDEO_DISABLED)
		call.viewer.subscribeTrack(call.id)
		sim.RunFor(2 * time.Second)
		call.checkStatus(t, wire.Status_HEALTHY)
	})
}

func TestMainTrackGetsMostOfTheRate(t *testing.T) {
	for _, rate := range []wire.Bitrate{400_000, 1_500_000} {
		forRate := func(sim *simulator, s *session, publisher *peer) {
			first, second := startTrack(publisher, "first"), startTrack(publisher, "second")
			for _, pair := range [][2]trackCall{{second, first}, {first, second}} {
				first.viewer.setMainTrack(pair[0].id)
				sim.RunFor(10 * time.Second)
				start := sim.Now()
				rates := measureRates(sim, 20*time.Second, pair[0].viewedTrack, pair[1].viewedTrack)
				t.Logf("%s on %d bit/s: %.0f kbit/s, gaps %v and %v", publisher.name, rate, rates,
					pair[0].findLongestGap(sim, start), pair[1].findLongestGap(sim, start))
				assert.Greater(t, rates[0], 2*rates[1])
				assert.Greater(t, rates[0], 0.35*float64(rate)/1000)
				assert.Less(t, pair[0].findLongestGap(sim, start), 400*time.Millisecond)
				assert.True(t, pair[0].publisher.getTrackStatus(pair[0].id).IsMain)
				pair[1].checkStatus(t, wire.Status_HEALTHY)
				s.checkStatuses(t, wire.Status_HEALTHY)
			}
		}
		runTrackSession(t, rate, 30*time.Millisecond, func(sim *simulator, s *session) { forRate(sim, s, s.field) })
		runTrackSession(t, rate, 30*time.Millisecond, func(sim *simulator, s *session) { forRate(sim, s, s.expert) })
	}
}

func TestMinorTrackTakesWhatTheMainOneLeaves(t *testing.T) {
	runTrackSession(t, 5_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
		call := startTrack(s.field, "second")
		sim.RunFor(20 * time.Second)
		assert.Greater(t, measureRates(sim, 10*time.Second, call.viewedTrack)[0], 1400.0)
	})
}

func TestMainTrackKeepsMovingOnALinkTooNarrowForTheOthers(t *testing.T) {
	runTrackSession(t, 2_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
		defer s.field.impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Rate: 120_000})()
		calls := []trackCall{startTrack(s.field, "first"), startTrack(s.field, "second"), startTrack(s.field, "third")}
		calls[0].viewer.setMainTrack(calls[0].id)
		sim.RunFor(15 * time.Second)
		start := sim.Now()
		sim.RunFor(30 * time.Second)
		assert.Less(t, calls[0].findLongestGap(sim, start), time.Second)
		s.checkStatuses(t, wire.Status_HEALTHY)
	})
}

func TestEachTrackHasItsOwnHealthAndOnlyTheMainOneDecidesTheSession(t *testing.T) {
	for reason, setFault := range map[wire.Reason]func(call trackCall, isFaulty bool){
		wire.Reason_CAPTURE_FROZEN:  func(call trackCall, isFaulty bool) { call.isHung = isFaulty },
		wire.Reason_DECODER_STALLED: func(call trackCall, isFaulty bool) { call.isBlocked = isFaulty },
		wire.Reason_VIDEO_LATE: func(call trackCall, isFaulty bool) {
			call.captureDelay = map[bool]time.Duration{true: 1200 * time.Millisecond}[isFaulty]
		},
	} {
		forEachPublisher(t, func(t *testing.T, sim *simulator, s *session, publisher *peer) {
			faulty, working := startTrack(publisher, "faulty"), startTrack(publisher, "working")
			sim.RunFor(4 * time.Second)
			setFault(faulty, true)
			sim.RunFor(3 * time.Second)
			faulty.checkStatus(t, wire.Status_RECOVERING, reason)
			working.checkStatus(t, wire.Status_HEALTHY)
			s.checkStatuses(t, wire.Status_HEALTHY)

			faulty.viewer.setMainTrack(faulty.id)
			assert.Equal(t, wire.Status_RECOVERING, faulty.viewer.status.Status, "at the instant of the choice")
			assert.Equal(t, reason, faulty.viewer.status.Reason)
			sim.RunFor(500 * time.Millisecond)
			s.checkStatuses(t, wire.Status_RECOVERING)
			sim.RunFor(2 * time.Second)

			faulty.viewer.setMainTrack(working.id)
			sim.RunFor(3 * time.Second)
			s.checkStatuses(t, wire.Status_HEALTHY)
			sim.RunFor(7 * time.Second)
			faulty.checkStatus(t, wire.Status_DEGRADED, reason)
			setFault(faulty, false)
			faulty.viewer.subscribeTrack(faulty.id)
			sim.RunFor(4 * time.Second)
			faulty.checkStatus(t, wire.Status_HEALTHY)
		})
	}
}

func TestHungCameraDoesNotStallASessionWhoseMainPictureMoves(t *testing.T) {
	runTrackSession(t, 2_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
		call := startTrack(s.field, "second")
		sim.RunFor(3 * time.Second)
		call.viewer.setMainTrack(call.id)
		defer setTemporarily(sim, s.field.name, &s.field.isCameraHung, true, false)()
		sim.RunFor(5 * time.Second)
		s.checkStatuses(t, wire.Status_HEALTHY)
		assert.Equal(t, wire.Reason_CAPTURE_FROZEN, call.viewer.getTrackStatus(wire.CameraTrack).Reason)

		call.publisher.unpublishTrack(call.publishedTrack)
		sim.RunFor(200 * time.Millisecond)
		s.checkStatuses(t, wire.Status_RECOVERING)
		assert.Len(t, call.viewer.tracks.statuses, 1)
	})
}

func TestTracksReturnAfterAnOutage(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond} {
		runTrackSession(t, 2_000_000, delay, func(sim *simulator, s *session) {
			calls := []trackCall{startTrack(s.field, "main"), startTrack(s.field, "minor"), startTrack(s.expert, "screen")}
			sim.RunFor(8 * time.Second)
			calls[0].viewer.setMainTrack(calls[0].id)
			sim.RunFor(4 * time.Second)
			start, endOutage := sim.Now(), s.field.impairLinks(bothDirections, blackout)
			sim.RunFor(recoveryStartDeadline)
			for _, call := range calls {
				call.checkStatus(t, wire.Status_RECOVERING)
			}
			sim.RunFor(6*time.Second - recoveryStartDeadline)
			endOutage()
			sim.RunFor(8 * time.Second)
			for _, call := range calls {
				call.checkStatus(t, wire.Status_HEALTHY)
				t.Logf("delay %v: gap beyond the outage %v", delay, call.findLongestGap(sim, start)-6*time.Second)
				assert.Less(t, call.findLongestGap(sim, start), 6*time.Second+500*time.Millisecond+6*delay)
			}
			s.checkStatuses(t, wire.Status_HEALTHY)
		})
	}
}

func TestNoTrackShowsAPause(t *testing.T) {
	for _, role := range []wire.Role{wire.Role_FIELD, wire.Role_EXPERT} {
		forEachPublisher(t, func(t *testing.T, sim *simulator, s *session, publisher *peer) {
			early := startTrack(publisher, "before the pause")
			early.captureDelay = 400 * time.Millisecond
			sim.RunFor(3 * time.Second)
			user := map[wire.Role]*peer{wire.Role_FIELD: s.field, wire.Role_EXPERT: s.expert}[role].getNewestInstance()
			user.applyAction(pauseKey, true)
			pausedAt := sim.Now()
			during := startTrack(publisher, "during the pause")
			sim.RunFor(time.Second)
			during.checkStatus(t, wire.Status_PAUSED, wire.Reason_USER_PAUSED)
			sim.runFault(time.Second, s.field.impairLinks(bothDirections, blackout))
			user.applyAction(pauseKey, false)
			resumedAt := sim.Now()
			sim.RunFor(6 * time.Second)
			for _, call := range []trackCall{early, during} {
				for _, picture := range call.pictures {
					assert.False(t, picture.takenAt > pausedAt && picture.takenAt < resumedAt, "taken at %v", picture.takenAt)
				}
				call.checkStatus(t, wire.Status_HEALTHY)
			}
		})
	}
}

func TestTrackPublishedAfterAPauseWithholdsItsPictures(t *testing.T) {
	forEachPublisher(t, func(t *testing.T, sim *simulator, _ *session, publisher *peer) {
		user := publisher.getNewestInstance()
		user.applyAction(pauseKey, true)
		sim.RunFor(time.Second)
		takenAt := user.getTime()
		user.applyAction(pauseKey, false)
		call := startTrack(publisher, "queued camera")
		sim.RunFor(3 * time.Second)
		frame := wire.Frame{FrameHeader: wire.FrameHeader{StreamID: wire.StreamID{Track: call.id}, Keyframe: true, CapturedAt: takenAt}}
		assert.False(t, user.engine.HandleEncodedFrame(user.getTime(), frame))
	})
}

func TestSubscriptionAndMainChoiceOutlastThePublishersRestart(t *testing.T) {
	forEachPublisher(t, func(t *testing.T, sim *simulator, s *session, publisher *peer) {
		call := startTrack(publisher, "second")
		call.viewer.setMainTrack(call.id)
		sim.RunFor(4 * time.Second)
		publisher.crashDevice(false)
		publisher.startInstance()
		call.publisher = publisher.getNewestInstance()
		assert.Equal(t, call.id, call.publisher.publishTrack("second", trackVideo).id)
		sim.RunFor(8 * time.Second)
		call.checkStatus(t, wire.Status_HEALTHY)
		assert.True(t, call.viewer.getTrackStatus(call.id).IsMain)
		s.checkStatuses(t, wire.Status_HEALTHY)
	})
}

func TestTrackNeverShowsAFrameOfAnEarlierOneWithItsIndex(t *testing.T) {
	forEachPublisher(t, func(t *testing.T, sim *simulator, s *session, publisher *peer) {
		defer s.field.impairLinks(bothDirections, impairment{Traffic: allTraffic, Loss: 0.05, Duplication: 0.05})()
		for round := range 10 {
			publishedAt, call := sim.Now(), startTrack(publisher, fmt.Sprint("track ", round))
			sim.RunFor(2500 * time.Millisecond)
			if assert.NotEmpty(t, call.pictures) {
				assert.GreaterOrEqual(t, call.pictures[0].takenAt, publishedAt)
			}
			call.publisher.unpublishTrack(call.publishedTrack)
		}
	})
}

func TestPeerWithoutTracksGetsNoReport(t *testing.T) {
	runTrackSession(t, 2_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
		s.expert.corruptDatagram = func(encoded []byte) []byte {
			parts := parseDatagramParts(encoded)
			if parts.control != nil {
				parts.control.Features &^= uint32(wire.FeatureTracks)
			}
			return parts.encode()
		}
		sim.RunFor(time.Second)
		call := startTrack(s.field, "second")
		sim.RunFor(5 * time.Second)
		assert.Empty(t, call.viewer.tracks.statuses)
		assert.False(t, call.publisher.getTrackStatus(call.id).IsSubscribed)
		s.checkStatuses(t, wire.Status_HEALTHY)
	})
}

func TestTrackIsNotHealthyWithoutReports(t *testing.T) {
	runTrackSession(t, 2_000_000, 30*time.Millisecond, func(sim *simulator, s *session) {
		call := startTrack(s.field, "second")
		call.viewer.setMainTrack(call.id)
		sim.RunFor(5 * time.Second)
		s.expert.corruptDatagram = func(encoded []byte) []byte {
			parts := parseDatagramParts(encoded)
			if heartbeat := parts.control.GetHeartbeat(); heartbeat != nil {
				heartbeat.Tracks = nil
			}
			return parts.encode()
		}
		sim.RunFor(recoveryStartDeadline)
		assert.Equal(t, wire.Status_RECOVERING, call.publisher.getTrackStatus(call.id).Status)
		assert.Equal(t, wire.Status_RECOVERING, call.publisher.status.Status)
		s.expert.corruptDatagram = nil
	})
}

func TestTrackWithTheIDOfALocalOneIsNotListed(t *testing.T) {
	forEachPublisher(t, func(t *testing.T, sim *simulator, _ *session, publisher *peer) {
		call := startTrack(publisher, "screen")
		call.viewer.handleEvent(func(now time.Duration) {
			_, err := call.viewer.engine.PublishTrack(now, track.Description{ID: call.id, Label: "copy"}, engine.VideoConfig{})
			checkError(err)
		})
		sim.RunFor(3 * time.Second)
		listed := slices.DeleteFunc(slices.Clone(call.publisher.tracks.statuses), func(status track.Status) bool { return status.ID != call.id })
		if assert.Len(t, listed, 1) {
			assert.True(t, listed[0].IsLocal)
		}
	})
}

// A browser reports a stall of its player once.
func TestStalledPlayerOutlastsTheEndOfItsTrack(t *testing.T) {
	forEachPublisher(t, func(t *testing.T, sim *simulator, s *session, publisher *peer) {
		call := startTrack(publisher, "screen")
		call.viewer.setMainTrack(call.id)
		sim.RunFor(3 * time.Second)
		call.viewer.handleEvent(func(time.Duration) { call.viewer.engine.SetPlayerStalled(call.id, true) })
		call.publisher.unpublishTrack(call.publishedTrack)
		sim.RunFor(time.Second)
		call.publisher.publishTrack("screen", trackVideo)
		sim.RunFor(5 * time.Second)
		call.checkStatus(t, wire.Status_RECOVERING, wire.Reason_PLAYER_STALLED)
		s.checkStatuses(t, wire.Status_RECOVERING)
		call.viewer.handleEvent(func(time.Duration) { call.viewer.engine.SetPlayerStalled(call.id, false) })
		sim.RunFor(3 * time.Second)
		call.checkStatus(t, wire.Status_HEALTHY)
	})
}
