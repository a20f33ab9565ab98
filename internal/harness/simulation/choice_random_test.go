package simulation

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/simulation/memoryfs"
	"github.com/galewright/galewright/internal/wire"
)

// choiceRun changes devices more freely than the random faults do: users also return to a device, and the
// registry is restored. The history's checker allows neither, so the users' true choices judge each frame and packet.
type choiceRun struct {
	*session
	t *testing.T
	// restoreBackup is nil until a backup exists.
	restoreBackup func()
	// offlineUsers have no link, by the function that returns it.
	offlineUsers map[*peer]func()
}

// leaveDevice stops the user's device. A user whose role the registry has never seen stays, because the next would be a first instance.
func (r *choiceRun) leaveDevice(user *peer) bool {
	if newest := user.getNewestInstance(); newest == nil || newest.settings.Local.GetGeneration() == 0 {
		return false
	}
	user.crashDevice(r.simulator.drawBool(0.5))
	return true
}

// hasEnded reports whether a peer has noticed that a restore lost its commits.
func (r *choiceRun) hasEnded() bool {
	return slices.ContainsFunc(r.instances, func(i *instance) bool { return i.status.Reason == wire.Reason_REGISTRY_ROLLED_BACK })
}

func (r *choiceRun) performStep() {
	sim := r.simulator
	user := drawElement(sim, r.field, r.field, r.expert)
	switch step := sim.Random.IntN(13); {
	case step < 4:
		if running := user.getRunningInstance(); running != nil {
			running.applyAction(drawElement(sim, muteKey, pauseKey), sim.drawBool(0.6))
		}
	case step < 6:
		user.crashDevice(sim.drawBool(0.5))
		user.startInstance()
	case step < 8:
		if r.leaveDevice(user) {
			user.openOnDisk(drawElement(sim, append([]*memoryfs.Disk{memoryfs.New(sim.Random)}, user.disks...)...))
		}
	case step < 10:
		if reconnect := r.offlineUsers[user]; reconnect != nil {
			reconnect()
			delete(r.offlineUsers, user)
		} else {
			r.offlineUsers[user] = user.impairLinks(bothDirections, drawElement(sim, blackout, signalingBlackout))
		}
	case step == 12:
		// The disk refuses the state that has this choice, but accepts the marker of that.
		if running := user.getRunningInstance(); running != nil {
			key := drawElement(sim, muteKey, pauseKey)
			user.getDisk().IsFull = true
			running.applyAction(key, true)
			user.crashDevice(sim.drawBool(0.5))
			user.getDisk().IsFull, user.choices[key] = false, choice{value: user.choices[key].value}
			user.startInstance()
		}
	case r.restoreBackup == nil:
		r.restoreBackup = backUpShard(r.t, r.session)
	case step == 10:
		// A peer that reached the empty cluster first would create the session again, and be its first instance.
		reconnectField, reconnectExpert := r.field.impairLinks(bothDirections, blackout), r.expert.impairLinks(bothDirections, blackout)
		r.restoreBackup()
		reconnectField()
		reconnectExpert()
		r.restoreBackup = nil
	}
	sim.RunFor(sim.drawLogUniform(10*time.Millisecond, 4*time.Second))
}

func runRandomChoices(t *testing.T, seed uint64, timeline io.Writer) []string {
	sim := newSimulator(seed, timeline)
	chosen := newSessionConfig(drawElement[time.Duration](sim, 5, 40, 300)*time.Millisecond, 5*time.Millisecond)
	chosen.isAttended, chosen.speech = true, scenario.Speech{Format: sparseSpeech}
	sim.startCluster(config{nodeCount: 1, relayCount: 1})
	r := &choiceRun{t: t, offlineUsers: map[*peer]func(){}}
	r.session = sim.addSession("s1", chosen, sim.newUplinks(chosen.fieldUplinks), sim.newUplinks(chosen.expertUplinks))
	r.startPeers()
	sim.RunFor(joinDuration)
	for step := 0; step < 24 && !r.hasEnded(); step++ {
		r.performStep()
	}
	for _, user := range r.listPeers() {
		if reconnect := r.offlineUsers[user]; reconnect != nil {
			reconnect()
		}
	}
	isSettled := func() bool {
		sim.cluster.inspectSessions()
		return r.hasEnded() || r.detail != nil && r.field.checkChoices() == nil && r.expert.checkChoices() == nil
	}
	for deadline := sim.Now() + convergenceTimeout; !isSettled(); sim.RunFor(pollInterval) {
		if sim.Now() > deadline {
			sim.reportf("the choices do not settle: field %v, expert %v", r.field.checkChoices(), r.expert.checkChoices())
			break
		}
	}
	sim.RunFor(stablePeriod)
	return sim.result.Failures
}

func TestChoicesHoldAcrossRandomDeviceChanges(t *testing.T) {
	checkSeed := func(seed uint64, timeline io.Writer) {
		if failures := runRandomChoices(t, seed, timeline); failures != nil {
			t.Errorf("seed %d: %s", seed, strings.Join(failures[:min(len(failures), 3)], "; "))
		}
	}
	if *replaySeed != 0 {
		checkSeed(*replaySeed, os.Stdout)
	} else {
		forEachSeed(t, func(seed uint64) { checkSeed(seed, nil) })
	}
}
