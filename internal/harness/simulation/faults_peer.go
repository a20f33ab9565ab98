package simulation

import (
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
)

// directions selects the directions of an access link.
type directions string

const (
	uplinkOnly     directions = "uplink"
	downlinkOnly   directions = "downlink"
	bothDirections directions = "both directions"
)

func (sim *simulator) drawDirections() directions {
	return drawElement(sim, uplinkOnly, downlinkOnly, bothDirections, bothDirections)
}

// impairLinks applies fault to all uplinks of the peer.
func (p *peer) impairLinks(affected directions, fault impairment) (undo func()) {
	return p.impairUplinks(p.uplinks, affected, fault)
}

// impairRandomLinks applies fault to random directions of one or all uplinks.
func (p *peer) impairRandomLinks(fault impairment) (undo func()) {
	return p.impairUplinks(p.drawAffectedUplinks(), p.session.simulator.drawDirections(), fault)
}

func (p *peer) drawAffectedUplinks() []*uplink {
	sim := p.session.simulator
	return drawElement(sim, p.uplinks, p.uplinks[:1], []*uplink{drawElement(sim, p.uplinks...)}, p.uplinks)
}

func (p *peer) impairUplinks(uplinks []*uplink, affected directions, fault impairment) (undo func()) {
	var removals []func()
	for _, target := range uplinks {
		p.session.simulator.logf(p.name, "%s, %s: %+v", target.name, affected, fault)
		if affected != downlinkOnly {
			removals = append(removals, target.up.addImpairment(fault))
		}
		if affected != uplinkOnly {
			removals = append(removals, target.down.addImpairment(fault))
		}
	}
	return func() {
		for _, removeFault := range removals {
			removeFault()
		}
	}
}

func changeAddress(sim *simulator, target *peer) (undo func()) {
	for _, changed := range target.drawAffectedUplinks() {
		sim.logf(target.name, "has a new address on %s", changed.name)
		changed.generation++
	}
	return nil
}

func crashPeer(sim *simulator, target *peer) (undo func()) {
	target.crashDevice(sim.drawBool(0.5))
	return target.ensureInstance
}

func crashPeerInOperation(sim *simulator, target *peer) (undo func()) {
	disk := target.getDisk()
	disk.FailAfter(sim.Random.IntN(20), sync.OnceFunc(func() {
		sim.Schedule(0, func() {
			target.crashDevice(true)
			sim.Schedule(sim.DrawDuration(relaunchDelay), target.ensureInstance)
		})
	}))
	return func() { disk.FailAfter(0, nil) }
}

func suspendPeer(sim *simulator, target *peer) (undo func()) {
	if running := target.getRunningInstance(); running != nil {
		return running.suspendInstance(sim.drawBool(0.3))
	}
	return nil
}

func (i *instance) suspendInstance(stopClock bool) (undo func()) {
	i.logf("suspended, clock stopped %t", stopClock)
	i.record.RecordEvent(history.Suspended)
	i.suspendProcess(stopClock)
	return func() {
		i.record.RecordEvent(history.Resumed)
		if i.resumeProcess(); stopClock {
			i.recordClockStep()
		}
	}
}

func (i *instance) recordClockStep() { i.clockStepTimes = append(i.clockStepTimes, i.simulator.Now()) }

func stepPeerClock(sim *simulator, target *peer) (undo func()) {
	if running := target.getRunningInstance(); running != nil {
		step := sim.drawLogUniform(30*time.Millisecond, time.Hour)
		restoreClock := setTemporarily(sim, running.name, &running.wallClockOffset, drawElement(sim, step, -step), 0)
		running.recordClockStep()
		return func() {
			restoreClock()
			running.recordClockStep()
		}
	}
	return nil
}

func failMedia(sim *simulator, target *peer) (undo func()) {
	sim.logf(target.name, "the media device has failed")
	target.setMediaFailed(true)
	return func() { target.setMediaFailed(false) }
}

func editSource(sim *simulator, target *peer) (undo func()) {
	if files := target.session.files; len(files) > 0 {
		sim.logf(target.session.id, "the source of transfer %d changes", len(files))
		files[len(files)-1].editContent(sim)
	}
	return nil
}
