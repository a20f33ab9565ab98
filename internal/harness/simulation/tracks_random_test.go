package simulation

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewright/galewright/internal/wire"
)

// randomTracks changes the tracks, the users' choices and the links of one session at random.
type randomTracks struct {
	*session
	calls []trackCall
	// healthyCount counts the checks that found a healthy track.
	healthyCount int
}

// checkViewers requires a recent, fresh and new picture behind every healthy status.
func (r *randomTracks) checkViewers() {
	sim := r.simulator
	for _, call := range r.calls {
		status := call.viewer.getTrackStatus(call.id)
		if status.Status != wire.Status_HEALTHY && (!status.IsMain || call.viewer.status.Status != wire.Status_HEALTHY) {
			continue
		}
		r.healthyCount++
		recent := call.pictures[max(len(call.pictures)-40, 0):]
		if !slices.ContainsFunc(recent, func(picture decodedPicture) bool {
			return sim.Now()-picture.decodedAt <= time.Second && picture.decodedAt-picture.takenAt <= time.Second
		}) {
			sim.reportf("%s is %v and its track %q is %v, without a fresh picture", call.viewer.name, call.viewer.status.Status, status.Label, status.Status)
		}
	}
}

func (r *randomTracks) runChecked(duration time.Duration) {
	for end := r.simulator.Now() + duration; r.simulator.Now() < end; r.checkViewers() {
		r.simulator.RunFor(37 * time.Millisecond)
	}
}

func (r *randomTracks) applyRandomChange(step int) (undo func()) {
	sim, undo := r.simulator, func() {}
	user, index := drawElement(sim, r.listPeers()...), sim.Random.IntN(max(len(r.calls), 1))
	ownCount := len(slices.DeleteFunc(slices.Clone(r.calls), func(call trackCall) bool { return call.publisher.peer != user }))
	switch kind := sim.Random.IntN(10); {
	case len(r.calls) == 0 || kind < 2 && ownCount < wire.MaxTrackCount-1:
		r.calls = append(r.calls, startTrack(user, fmt.Sprint("track ", step)))
	case kind < 3:
		r.calls[index].publisher.unpublishTrack(r.calls[index].publishedTrack)
		r.calls = slices.Delete(r.calls, index, index+1)
	case kind < 5:
		r.calls[index].viewer.setMainTrack(drawElement(sim, r.calls[index].id, r.calls[index].id, wire.CameraTrack))
	case kind < 6:
		return setTemporarily(sim, "camera", &r.calls[index].isHung, true, false)
	case kind < 7:
		user.getNewestInstance().applyAction(pauseKey, true)
		return func() { user.getNewestInstance().applyAction(pauseKey, false) }
	default:
		return user.impairLinks(drawElement(sim, uplinkOnly, downlinkOnly, bothDirections), drawElement(sim, blackout,
			impairment{Traffic: allTraffic, Loss: 0.2, Jitter: 80 * time.Millisecond, Duplication: 0.1},
			impairment{Traffic: allTraffic, Rate: 100_000}, impairment{Traffic: allTraffic, Delay: 900 * time.Millisecond}))
	}
	return undo
}

func runRandomTracks(seed uint64, timeline io.Writer) []string {
	sim := newSimulator(seed, timeline)
	chosen := newSessionConfig(drawElement(sim, 15*time.Millisecond, 60*time.Millisecond, 300*time.Millisecond), 5*time.Millisecond)
	return sim.runScript(config{nodeCount: 3, relayCount: 2, sessions: []sessionConfig{chosen}}, func() {
		r := &randomTracks{session: sim.sessions[0]}
		sim.RunFor(2 * joinDuration)
		for step := range 20 {
			undo := r.applyRandomChange(step)
			r.runChecked(sim.DrawDuration(5 * time.Second))
			undo()
			r.runChecked(sim.DrawDuration(time.Second))
		}
		r.runChecked(15 * time.Second)
		for _, call := range r.calls {
			if status := call.publisher.getTrackStatus(call.id); status.Status != wire.Status_HEALTHY {
				sim.reportf("%s: track %q is %v (%v) after the last fault", call.publisher.name, status.Label, status.Status, status.Reason)
			}
			// The final checks expect a link that has room for the camera.
			call.publisher.unpublishTrack(call.publishedTrack)
		}
		if r.healthyCount == 0 {
			sim.reportf("no track was ever healthy")
		}
	}).Failures
}

// It runs one seed for each 50 of -seeds, or prints the timeline of the one that -seed names.
func TestRandomTracksAreHealthyOnlyWithAFreshPicture(t *testing.T) {
	t.Parallel()
	if *replaySeed != 0 {
		assert.Empty(t, runRandomTracks(*replaySeed, os.Stdout))
		return
	}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/50, 1); seed++ {
		assert.Empty(t, runRandomTracks(seed, nil), "seed %d", seed)
	}
}
