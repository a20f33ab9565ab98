package call_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewright/galewright/internal/harness/knownissue"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/server/registry"
	"github.com/galewright/galewright/internal/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of each test")
	seedCount = flag.Uint64("seeds", 3, "the number of seeds of each test")
)

// settlingTime lets every leg connect, and its rate converge.
const settlingTime = 6 * time.Second

func forEachSeed(t *testing.T, topology registry.Topology, run func(t *testing.T, c *cluster)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { run(t, newCluster(t, seed, topology)) })
	}
}

// startPair returns a technician and an expert who are healthy, and whose secondary legs have connected.
func (c *cluster) startPair(fieldLink link) (field, expert *participant) {
	field, expert = c.join("field", fieldLink), c.join("ben", office)
	c.waitForKind(c.getCall().Topology == registry.Topology_TOPOLOGY_SFU, field, expert)
	c.RunFor(settlingTime + c.DrawDuration(time.Second))
	return field, expert
}

func (c *cluster) removeParticipant(p *participant) {
	c.changeCall(&registry.CallChange{RemoveParticipant: p.id})
}

// runThirdPerson adds a third person to a pair, and removes them again.
func (c *cluster) runThirdPerson(field, expert *participant) {
	third := c.join(fmt.Sprint("third-", c.Now().Milliseconds()), office)
	c.waitForKind(true, field, expert, third)
	c.RunFor(3*time.Second + c.DrawDuration(time.Second))
	c.removeParticipant(third)
	c.waitForKind(false, field, expert)
	c.RunFor(3 * time.Second)
}

func TestThirdPersonMovesTheCallToTheSFUAndBackWithoutAGap(t *testing.T) {
	t.Parallel()
	for name, access := range map[string]link{"cellular": cellular, "geo": geo} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
				field, expert := c.startPair(access)
				// A loss alone can make a longer gap on a satellite.
				if access == geo {
					field.loss = 0
				}
				c.RunFor(2 * time.Second)
				startedAt := c.Now()
				c.runThirdPerson(field, expert)
				require.LessOrEqual(t, expert.findLongestGap(startedAt), 400*time.Millisecond)
				for _, pair := range [][]*participant{{field, expert}, {expert, field}} {
					pair[0].requireHealthySince(startedAt)
					pair[0].requireWholeChat(pair[1])
				}
			})
		})
	}
}

func TestSFUGetsNothingOfADirectCall(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		field.isOffline = true
		c.RunFor(5 * time.Second)
		field.isOffline = false
		c.RunFor(settlingTime)
		c.waitForKind(false, field, expert)
		expert.requireWholeChat(field)
		for _, host := range c.sfus {
			require.Zero(t, host.frameCount+host.speechCount+host.messageCount, host.id)
		}
	})
}

func TestStandbyTakesOverWithoutTheRegistry(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		access link
		maxGap time.Duration
	}{"cellular": {cellular, 700 * time.Millisecond}, "geo": {geo, 1300 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, registry.Topology_TOPOLOGY_SFU, func(t *testing.T, c *cluster) {
				second := c.join("chloe", office)
				field, first := c.startPair(test.access)
				killedAt := c.Now()
				c.isFrozen = true
				c.findSFU(c.getCall().Sfu).kill()
				c.RunFor(5 * time.Second)
				for _, viewer := range []*participant{first, second} {
					require.LessOrEqual(t, viewer.findLongestGap(killedAt), test.maxGap)
					require.Equal(t, wire.Status_HEALTHY, viewer.status.Status)
					require.Greater(t, viewer.speech[len(viewer.speech)-1].capturedAt, c.Now()-time.Second)
				}

				// The call returns to its new primary SFU, and then survives the loss of the old standby.
				c.startSFU()
				c.isFrozen = false
				c.RunFor(2 * settlingTime)
				returnedAt := c.Now()
				c.findSFU(c.getCall().StandbySfu).kill()
				c.RunFor(3 * time.Second)
				for _, p := range []*participant{field, first, second} {
					p.requireHealthySince(returnedAt)
				}
				first.requireWholeChat(field)
				first.requireWholeChat(second)
				field.requireWholeChat(first)
			})
		})
	}
}

func TestStandbyIsNotMovedWhileThePrimaryLegsWaitForAdmission(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_SFU, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		killedAt, standby := c.Now(), c.getCall().StandbySfu
		c.lacksAdmissions = true
		c.findSFU(c.getCall().Sfu).kill()
		c.RunFor(2 * time.Second)
		require.Equal(t, standby.SfuId, c.getCall().Sfu.SfuId)
		c.startSFU()
		c.RunFor(time.Minute)
		require.LessOrEqual(t, expert.findLongestGap(killedAt), 700*time.Millisecond)

		c.lacksAdmissions = false
		c.RunFor(time.Minute)
		require.NotEqual(t, standby.SfuId, c.getCall().StandbySfu.SfuId)
		c.waitForKind(true, field, expert)
	})
}

func TestCallHasAStandbyBesideALongAdmissionQueue(t *testing.T) {
	const failure = "the picture waits for admission"
	knownissue.ExpectFailure(t, failure)
	c := newCluster(t, 1, registry.Topology_TOPOLOGY_SFU)
	// The standby legs ask to join only after the primary ones have.
	c.sfus[1].kill()
	_, expert := c.startPair(cellular)
	c.lacksAdmissions = true
	c.startSFU()
	c.RunFor(settlingTime)
	killedAt := c.Now()
	c.findSFU(c.getCall().Sfu).kill()
	c.RunFor(5 * time.Second)
	require.LessOrEqual(t, expert.findLongestGap(killedAt), 700*time.Millisecond, failure)
}

func TestRejoinOfThePrimaryLegDoesNotDelayTheStandby(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_SFU, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(geo)
		// Without speech, only overdue reports show the failure, and the rejoin closes their routes.
		expert.applyAction(wire.Setting_MUTE, true)
		field.loss = 0
		c.RunFor(2 * time.Second)
		killedAt := c.Now()
		c.findSFU(c.getCall().Sfu).kill()
		c.RunFor(settlingTime)
		require.LessOrEqual(t, expert.findLongestGap(killedAt), 1300*time.Millisecond)
	})
}

// Each of a newcomer's legs delivers a roster and then the chat so far, and the one that is not current may be faster.
func TestNewcomerHasTheNamesBeforeTheChatOfEitherLeg(t *testing.T) {
	for seed := range uint64(40) {
		c := newCluster(t, seed, registry.Topology_TOPOLOGY_SFU)
		c.startPair(cellular)
		c.findSFU(c.getCall().Sfu).kill()
		c.RunFor(c.DrawDuration(2 * time.Second))
		newcomer := c.join("chloe", office)
		newcomer.loss = 0.2
		c.RunFor(5 * time.Second)
		require.NotEmpty(t, newcomer.chat, "seed %d", seed)
		require.Zero(t, newcomer.unnamedCount, "seed %d", seed)
	}
}

func TestIdleLegsBeginNoAttemptAndRecordNoFreeze(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		clear(c.attemptCounts)
		for _, p := range []*participant{field, expert} {
			p.isOffline = true
			c.RunFor(8 * time.Second)
			require.Equal(t, wire.Status_RECOVERING, expert.status.Status)
			p.isOffline = false
			c.waitForKind(false, field, expert)
			c.RunFor(settlingTime)
		}
		directID := c.getCall().FindParticipant("field").DirectSessionId
		for _, counts := range []map[string]int{c.attemptCounts, c.freezeCounts} {
			require.Positive(t, counts[directID])
			require.Len(t, counts, 1)
		}
	})
}

func TestOutageOfTheTechnicianIsNoFailureOfTheSFU(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_SFU, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		for _, duration := range []time.Duration{time.Second, 3 * time.Second, 8 * time.Second} {
			field.isOffline = true
			c.RunFor(duration)
			field.isOffline = false
			c.RunFor(settlingTime)
			c.waitForKind(true, field, expert)
		}
		require.Zero(t, c.findSFU(c.getCall().StandbySfu).frameCount)
	})
}

func TestViewerIsNotHealthyWhileItsNewLegHasNoPicture(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		third := c.join("chloe", office)
		require.True(t, c.RunUntil(settlingTime, func() bool { return expert.status.UsesSFU }))
		c.RunFor(c.DrawDuration(300 * time.Millisecond))
		expert.blocked = &c.findSFU(c.getCall().Sfu).host
		c.RunFor(1200 * time.Millisecond)
		require.Equal(t, wire.Status_RECOVERING, expert.status.Status)
		expert.blocked = nil
		c.waitForKind(true, field, expert, third)
	})
}

// disturbCall schedules switches and failures of the SFUs for duration.
func (c *cluster) disturbCall(duration time.Duration) {
	var third *participant
	for at := c.DrawDuration(time.Second); at < duration; at += 200*time.Millisecond + c.DrawDuration(4*time.Second) {
		c.Schedule(at, func() {
			switch {
			case c.Random.IntN(3) == 0:
				c.startSFU()
				c.findSFU(c.getCall().Sfu).kill()
			case third == nil:
				third = c.join(fmt.Sprint("third-", at.Milliseconds()), office)
			default:
				c.removeParticipant(third)
				third = nil
			}
		})
	}
}

func TestNothingFromAMuteOrPauseLeavesOnAnyLeg(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.startPair(cellular)
		c.disturbCall(30 * time.Second)
		var stops [][2]time.Duration
		for endAt := c.Now() + 30*time.Second; c.Now() < endAt; {
			c.RunFor(c.DrawDuration(2 * time.Second))
			stoppedAt := c.Now()
			field.applyAction(wire.Setting_MUTE, true)
			field.applyAction(wire.Setting_PAUSE_VIDEO, true)
			c.RunFor(c.DrawDuration(3 * time.Second))
			field.applyAction(wire.Setting_MUTE, false)
			field.applyAction(wire.Setting_PAUSE_VIDEO, false)
			stops = append(stops, [2]time.Duration{stoppedAt, c.Now()})
		}
		c.RunFor(2 * settlingTime)
		for _, received := range slices.Concat(expert.pictures, expert.speech) {
			isStopped := func(stop [2]time.Duration) bool {
				return stop[0] < received.capturedAt && received.capturedAt < stop[1]
			}
			require.False(t, received.speaker <= wire.PublisherSpeaker && slices.ContainsFunc(stops, isStopped), "%+v", received)
		}
		c.waitForKind(field.status.UsesSFU, field, expert)
		require.False(t, expert.settings.Remote.GetMuted())
	})
}

func TestChatAndPicturesStayInOrderThroughSwitchesAndFailures(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(_ *testing.T, c *cluster) {
		field, expert := c.startPair([]link{cellular, geo}[c.Random.IntN(2)])
		c.disturbCall(30 * time.Second)
		c.RunFor(30*time.Second + 2*settlingTime)
		c.waitForKind(field.status.UsesSFU, field, expert)
		expert.requireWholeChat(field)
		field.requireWholeChat(expert)
	})
}

func TestRemovedExpertOfADirectCallGetsNothingAndTheOtherBecomesDirect(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, first := c.startPair(cellular)
		second := c.join("chloe", office)
		c.waitForKind(true, field, first, second)
		c.RunFor(settlingTime)
		for _, removed := range []*participant{first, second} {
			// The removed device never learns of it.
			c.sockets = slices.DeleteFunc(c.sockets, func(s *socket) bool { return s.owner == removed.peer })
			removedAt := c.Now()
			c.removeParticipant(removed)
			c.RunFor(settlingTime)
			for _, received := range slices.Concat(removed.pictures, removed.speech) {
				require.Less(t, received.capturedAt, removedAt+2*time.Second)
			}
			if removed == first {
				c.waitForKind(false, field, second)
				require.LessOrEqual(t, second.findLongestGap(removedAt), 400*time.Millisecond)
			}
		}
		require.Equal(t, wire.Reason_PEER_ABSENT, field.status.Reason)
	})
}

func TestCameraThatEncodesByItselfSwitchesAtItsKeyframe(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.join("field", cellular), c.join("ben", office)
		field.isForwarding = true
		c.waitForKind(false, field, expert)
		c.RunFor(settlingTime)
		startedAt := c.Now()
		c.runThirdPerson(field, expert)
		require.LessOrEqual(t, expert.findLongestGap(startedAt), 400*time.Millisecond)
	})
}

func TestDeviceThatCannotSwitchStaysOnThePrimarySFU(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, deployed := c.join("field", cellular), c.joinWithRelease("ben", office, false)
		c.waitForKind(true, field, deployed)
		c.RunFor(settlingTime)
		killedAt := c.Now()
		c.findSFU(c.getCall().Sfu).kill()
		c.RunFor(settlingTime)
		c.waitForKind(true, field, deployed)
		require.LessOrEqual(t, deployed.findLongestGap(killedAt), 1500*time.Millisecond)
	})
}

func TestLeaveAndTakeoverStopEveryLeg(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, replaced := c.startPair(cellular)
		successor := c.join("ben", office)
		c.RunFor(settlingTime)
		require.Equal(t, wire.Reason_REPLACED, replaced.status.Reason)
		require.True(t, successor.settings.Local.VideoPaused && field.settings.Remote.VideoPaused, "a new device starts paused")
		require.Empty(t, successor.pictures)
		successor.applyAction(wire.Setting_PAUSE_VIDEO, false)
		c.waitForKind(false, field, successor)

		successor.applyAction(wire.Setting_LEAVE, true)
		c.RunFor(settlingTime)
		require.Equal(t, wire.Reason_USER_LEFT, successor.status.Reason)
		for _, stopped := range []*participant{replaced, successor} {
			require.True(t, stopped.isStopped)
			require.Empty(t, stopped.paths)
		}
		require.Equal(t, wire.Reason_PEER_ABSENT, field.status.Reason)
	})
}

func TestIdleLegsSendOnlyHeartbeats(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		c.startPair(cellular)
		const duration, legCount = 20 * time.Second, 2
		standby := c.findSFU(c.getCall().StandbySfu)
		standby.sentBytes, standby.receivedBytes = 0, 0
		c.RunFor(duration)
		for _, byteCount := range []int{standby.sentBytes, standby.receivedBytes} {
			rate := float64(8*byteCount) / legCount / duration.Seconds()
			require.Less(t, rate, 5000.0)
		}
	})
}

func TestOtherTracksFollowEachSwitch(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.join("field", cellular), c.join("ben", office)
		pairs := [][2]*participant{{field, expert}, {expert, field}}
		for _, pair := range pairs {
			publisher, viewer := pair[0], pair[1]
			id, err := publisher.device.PublishTrack(publisher.Now(), track.Description{Label: "screen"}, engine.VideoConfig{MaxBitrate: 300_000})
			require.NoError(t, err)
			publisher.repeatEvent(frameInterval, func(now time.Duration) { publisher.captureFrame(now, id) })
			viewer.device.SubscribeTrack(viewer.Now(), id, track.Subscription{})
		}
		requireTracks := func(usesSFU bool) {
			c.waitForKind(usesSFU, field, expert)
			c.RunFor(3 * time.Second)
			for _, pair := range pairs {
				require.Greater(t, pair[1].trackShownAt, c.Now()-time.Second, pair[1].id)
				for _, status := range pair[1].device.ListTracks(pair[1].Now()) {
					require.Equal(t, wire.Status_HEALTHY, status.Status, "%s: %+v", pair[1].id, status)
				}
			}
		}
		requireTracks(false)
		third := c.join("chloe", office)
		requireTracks(true)
		c.isFrozen = true
		c.findSFU(c.getCall().Sfu).kill()
		c.RunFor(time.Second)
		requireTracks(true)
		c.isFrozen = false
		c.removeParticipant(third)
		requireTracks(false)
	})
}

func TestTrackOnADirectLegNamesItsPublisher(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_AUTO, func(t *testing.T, c *cluster) {
		field, expert := c.join("field", cellular), c.join("ben", office)
		for _, description := range []track.Description{{Label: "screen"}, {Label: "forged", Publisher: "chloe"}} {
			_, err := expert.device.PublishTrack(expert.Now(), description, engine.VideoConfig{})
			require.NoError(t, err)
		}
		c.waitForKind(false, field, expert)
		c.RunFor(3 * time.Second)
		statuses := field.device.ListTracks(field.Now())
		require.Len(t, statuses, 3)
		require.Equal(t, []string{"", "ben", "ben"}, []string{statuses[0].Publisher, statuses[1].Publisher, statuses[2].Publisher})
	})
}

func TestViewerThatRestartsOnAnEarlierKeyframeShowsNoOlderPicture(t *testing.T) {
	forEachSeed(t, registry.Topology_TOPOLOGY_SFU, func(t *testing.T, c *cluster) {
		_, expert := c.startPair(office)
		for range 3 {
			// The SFU continues a viewer that needs a keyframe from the newest one of the thumbnail.
			expert.scheduleEvent(0, func(now time.Duration) { expert.device.HandleDecodeFailure(now, wire.StreamID{}) })
			c.RunFor(3*time.Second + c.DrawDuration(time.Second))
		}
		require.True(t, slices.IsSorted(expert.displayed), "the picture went back in time")
	})
}
