package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/peer/engine"
	"github.com/galewright/galewright/internal/peer/engine/track"
	"github.com/galewright/galewright/internal/wire"
)

// trackGroup is a group call of a technician, who is device 0, and three experts.
type trackGroup struct {
	*simulator
	devices []*peer
}

func runTrackGroup(t *testing.T, script func(g trackGroup)) { runGroupWithStorage(t, true, script) }

func runGroupWithStorage(t *testing.T, hasStorage bool, script func(g trackGroup)) {
	t.Parallel()
	var timeline strings.Builder
	g := trackGroup{simulator: newSimulator(*firstSeed, &timeline)}
	g.startCluster(config{
		nodeCount: 3, relayCount: 2, sfuCount: 2, lacksStorage: !hasStorage, video: scenario.Video{FPS: 15, MaxKbps: 600, KeyframeRatio: 4},
	})
	uplinks := [][]*uplink{g.newUplinks([]uplinkConfig{{delay: 30 * time.Millisecond, rate: 2_000_000}})}
	for range 3 {
		uplinks = append(uplinks, g.newUplinks([]uplinkConfig{{delay: 10 * time.Millisecond, rate: 20_000_000}}))
	}
	for _, leg := range g.addGroupCall("survey", sessionConfig{}, uplinks).legs {
		leg.startPeers()
		g.devices = append(g.devices, leg.device)
	}
	g.RunFor(2 * joinDuration)
	script(g)
	if assert.Empty(t, g.result.Failures); t.Failed() {
		t.Fatal(timeline.String())
	}
}

// startTrack publishes a track at the device with publisherIndex, and returns its way to each other device.
func (g trackGroup) startTrack(publisherIndex int, label string) (calls []trackCall) {
	publisher := g.devices[publisherIndex].getNewestInstance()
	published := publisher.publishTrack(label, trackVideo)
	for _, device := range slices.Delete(slices.Clone(g.devices), publisherIndex, publisherIndex+1) {
		viewer := device.getNewestInstance()
		calls = append(calls, trackCall{published, viewer.subscribeTrack(published.id), publisher, viewer})
	}
	return calls
}

func (g trackGroup) listStatuses() (statuses []wire.Status) {
	for _, device := range g.devices {
		statuses = append(statuses, device.getNewestInstance().status.Status)
	}
	return statuses
}

func (g trackGroup) checkHealthy(t *testing.T, calls ...trackCall) {
	t.Helper()
	assert.Equal(t, slices.Repeat([]wire.Status{wire.Status_HEALTHY}, len(g.devices)), g.listStatuses())
	for _, call := range calls {
		call.checkStatus(t, wire.Status_HEALTHY)
	}
}

func TestSFUForwardsFourCamerasAndAnExpertsScreenToEverybody(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(1, "screen")
		for index := range wire.MaxTrackCount - 1 {
			calls = append(calls, g.startTrack(0, fmt.Sprint("camera ", index))...)
		}
		g.RunFor(12 * time.Second)
		start := g.Now()
		g.RunFor(10 * time.Second)
		g.checkHealthy(t, calls...)
		for _, call := range calls {
			assert.Less(t, call.findLongestGap(g.simulator, start), 500*time.Millisecond, call.viewer.name)
		}
		assert.Equal(t, string(scenario.GetParticipantSide(1)), calls[0].viewer.getTrackStatus(calls[0].id).Publisher)

		g.devices[1].session.call.removeParticipant(scenario.GetParticipantSide(1))
		g.RunFor(2 * time.Second)
		for _, call := range calls[:3] {
			assert.Zero(t, call.viewer.getTrackStatus(call.id), call.viewer.name)
		}
	})
}

func TestModifiedClientGetsNoViewerOfAnothersTrack(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(1, "screen")
		g.RunFor(3 * time.Second)
		modified := g.devices[2].getNewestInstance()
		modified.handleEvent(func(now time.Duration) {
			_, err := modified.engine.PublishTrack(now, track.Description{ID: calls[0].id, Label: "screen"}, engine.VideoConfig{})
			assert.NoError(t, err)
		})
		calls[0].publisher.unpublishTrack(calls[0].publishedTrack)
		g.RunFor(3 * time.Second)
		assert.Zero(t, calls[0].viewer.getTrackStatus(calls[0].id))

		// A new SFU cannot know whose ID it was.
		for _, machine := range g.sfus {
			machine.stopProcess(true)
			machine.startProcess()
		}
		g.RunFor(10 * time.Second)
		listed := calls[0].viewer.getTrackStatus(calls[0].id)
		assert.Equal(t, string(scenario.GetParticipantSide(2)), listed.Publisher)
		assert.False(t, listed.IsSubscribed)
	})
}

func TestEachViewerOfAnSFUHasTheirOwnMainPicture(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(0, "drone")
		g.RunFor(5 * time.Second)
		calls[0].viewer.setMainTrack(calls[0].id)
		g.RunFor(5 * time.Second)
		g.checkHealthy(t, calls...)
		calls[0].isHung = true
		g.RunFor(3 * time.Second)
		assert.Equal(t, []wire.Status{wire.Status_HEALTHY, wire.Status_RECOVERING, wire.Status_HEALTHY, wire.Status_HEALTHY}, g.listStatuses())
		for _, call := range calls {
			call.checkStatus(t, wire.Status_RECOVERING, wire.Reason_CAPTURE_FROZEN)
		}
		calls[1].viewer.setMainTrack(calls[0].id)
		g.RunFor(2 * time.Second)
		assert.Equal(t, wire.Status_RECOVERING, g.listStatuses()[0], "the technician follows the majority")
		calls[0].isHung = false
		g.RunFor(4 * time.Second)
		g.checkHealthy(t, calls...)
	})
}

func TestTrackThatIsLateOnlyAcrossBothLegsIsNotHealthy(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(1, "screen")
		calls[0].viewer.setMainTrack(calls[0].id)
		calls[0].captureDelay = 700 * time.Millisecond
		g.RunFor(6 * time.Second)
		g.checkHealthy(t, calls...)
		g.devices[0].impairLinks(downlinkOnly, impairment{Traffic: allTraffic, Delay: 300 * time.Millisecond})
		g.RunFor(5 * time.Second)
		assert.Equal(t, wire.Reason_VIDEO_LATE, calls[0].viewer.getTrackStatus(calls[0].id).Reason)
		assert.Equal(t, wire.Status_RECOVERING, calls[0].viewer.status.Status)
		calls[1].checkStatus(t, wire.Status_HEALTHY)
	})
}

func TestSlowViewerOfTracksKeepsTheirMainPictureAndSlowsNobody(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(0, "drone")
		for _, call := range calls {
			call.viewer.setMainTrack(call.id)
		}
		g.RunFor(20 * time.Second)
		before := measureRates(g.simulator, 10*time.Second, calls[0].viewedTrack, calls[1].viewedTrack)
		start, restoreLink := g.Now(), g.devices[1].impairLinks(downlinkOnly, impairment{Traffic: allTraffic, Rate: 300_000})
		during := measureRates(g.simulator, 30*time.Second, calls[0].viewedTrack, calls[1].viewedTrack)
		gap := calls[0].findLongestGap(g.simulator, start+3*time.Second)
		g.checkHealthy(t, calls...)
		restoreLink()
		g.RunFor(30 * time.Second)
		after := measureRates(g.simulator, 10*time.Second, calls[0].viewedTrack, calls[1].viewedTrack)
		t.Logf("kbit/s before %.0f, during %.0f, after %.0f; gap %v", before, during, after, gap)
		assert.Greater(t, before[0], 1000.0)
		assert.Less(t, gap, time.Second)
		assert.Greater(t, during[1], 0.9*before[1])
		assert.Greater(t, after[0], 0.9*before[0])
	})
}

func TestTracksReturnAfterThePublishersOutageAndTheSFUsDeath(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(1, "screen")
		calls[1].viewer.setMainTrack(calls[1].id)
		g.RunFor(6 * time.Second)
		endOutage := g.devices[1].impairLinks(bothDirections, blackout)
		g.RunFor(3 * time.Second)
		assert.Equal(t, wire.Reason_PUBLISHER_STALLED, calls[0].viewer.getTrackStatus(calls[0].id).Reason)
		assert.Equal(t, wire.Reason_PUBLISHER_STALLED, calls[1].viewer.status.Reason)
		endOutage()
		g.RunFor(5 * time.Second)
		g.checkHealthy(t, calls...)

		start := g.Now()
		g.sfus[slices.IndexFunc(g.sfus, func(machine *sfuMachine) bool { return machine.getStats().LegCount > 0 })].stopProcess(true)
		g.RunFor(8 * time.Second)
		g.checkHealthy(t, calls...)
		assert.True(t, calls[1].viewer.getTrackStatus(calls[1].id).IsMain)
		t.Logf("gap %v", calls[1].findLongestGap(g.simulator, start))
		assert.Less(t, calls[1].findLongestGap(g.simulator, start), 3*time.Second)
	})
}

func TestNoTrackOfAGroupCallShowsAPause(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		drone, screen := g.startTrack(0, "drone"), g.startTrack(1, "screen")
		g.RunFor(6 * time.Second)
		// An expert's pause stops that expert's screen and view. The technician's stops everything.
		for deviceIndex, stopped := range [][]trackCall{slices.Concat(drone, screen), slices.Concat(screen, drone[:1])} {
			user := g.devices[deviceIndex].getNewestInstance()
			user.applyAction(pauseKey, true)
			pausedAt := g.Now()
			g.RunFor(3 * time.Second)
			for _, call := range stopped {
				assert.NotEqual(t, wire.Status_HEALTHY, call.viewer.getTrackStatus(call.id).Status, call.viewer.name)
			}
			user.applyAction(pauseKey, false)
			resumedAt := g.Now()
			g.RunFor(6 * time.Second)
			for _, call := range stopped {
				// Another user's pause binds a device once it has crossed both legs.
				boundAt := pausedAt
				if user != call.publisher && user != call.viewer {
					boundAt += 200 * time.Millisecond
				}
				for _, picture := range call.pictures {
					assert.False(t, picture.takenAt > boundAt && picture.takenAt < resumedAt, "%s: taken at %v", call.viewer.name, picture.takenAt)
				}
			}
			g.checkHealthy(t, slices.Concat(drone, screen)...)
		}
	})
}

func TestMainTrackThatHangsAtASwitchOfLegsIsNotHealthy(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := slices.Concat(g.startTrack(1, "screen"), g.startTrack(0, "drone"))
		calls[0].viewer.setMainTrack(calls[0].id)
		calls[4].viewer.setMainTrack(calls[4].id)
		checker := &randomTracks{session: g.devices[0].session, calls: calls}
		// One of the SFUs has the primary legs.
		for _, machine := range g.sfus {
			checker.runChecked(10 * time.Second)
			g.checkHealthy(t, calls...)
			machine.stopProcess(true)
			calls[0].isHung = true
			checker.runChecked(4 * time.Second)
			calls[0].isHung = false
			machine.startProcess()
			checker.runChecked(10 * time.Second)
		}
		g.checkHealthy(t, calls...)
	})
}

func TestMainTrackThatHangsAtARejoinBeforeASwitchOfLegsIsNotHealthy(t *testing.T) {
	runTrackGroup(t, func(g trackGroup) {
		calls := g.startTrack(1, "screen")
		calls[0].viewer.setMainTrack(calls[0].id)
		checker := &randomTracks{session: g.devices[0].session, calls: calls}
		for _, machine := range g.sfus {
			checker.runChecked(10 * time.Second)
			g.checkHealthy(t, calls...)
			machine.stopProcess(true)
			calls[0].isHung = true
			// The next SFU's rejoin removes the primary leg's tracks, and the delay prolongs the handover to the standby leg.
			checker.runChecked(250 * time.Millisecond)
			restoreLink := g.devices[0].impairLinks(uplinkOnly, impairment{Traffic: allTraffic, Delay: 900 * time.Millisecond})
			checker.runChecked(4 * time.Second)
			restoreLink()
			calls[0].isHung = false
			machine.startProcess()
			checker.runChecked(10 * time.Second)
		}
	})
}
