package simulation

import (
	"sync"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
)

// directions selects the directions of an access link.
type directions string

const (
	uplinkOnly     directions = "uplink"
	downlinkOnly   directions = "downlink"
	bothDirections directions = "both directions"
)

func (w *world) drawDirections() directions {
	return drawElement(w, uplinkOnly, downlinkOnly, bothDirections, bothDirections)
}

func (p *peer) impairLinks(affected directions, fault impairment) (undo func()) {
	p.session.world.logf(p.name, "%s: %+v", affected, fault)
	switch affected {
	case uplinkOnly:
		return p.up.impairments.addFault(fault)
	case downlinkOnly:
		return p.down.impairments.addFault(fault)
	default:
		undoUp, undoDown := p.up.impairments.addFault(fault), p.down.impairments.addFault(fault)
		return func() { undoUp(); undoDown() }
	}
}

func changeAddress(w *world, target *peer) (undo func()) {
	w.logf(target.name, "has a new address")
	target.address++
	return nil
}

func crashPeer(w *world, target *peer) (undo func()) {
	target.crashDevice(w.drawBool(0.5))
	return target.ensureInstance
}

func crashPeerInOperation(w *world, target *peer) (undo func()) {
	disk := target.getDisk()
	disk.FailAfter(w.Random.IntN(20), sync.OnceFunc(func() {
		w.Schedule(0, func() {
			target.crashDevice(true)
			w.Schedule(w.DrawDuration(relaunchDelay), target.ensureInstance)
		})
	}))
	return func() { disk.FailAfter(0, nil) }
}

func suspendPeer(w *world, target *peer) (undo func()) {
	if running := target.getRunningInstance(); running != nil {
		return running.suspendInstance(w.drawBool(0.3))
	}
	return nil
}

func (i *instance) suspendInstance(stopClock bool) (undo func()) {
	i.logf("suspended, clock stopped %t", stopClock)
	i.record.RecordEvent(history.Suspended)
	i.suspendProcess(stopClock)
	return func() {
		i.record.RecordEvent(history.Resumed)
		i.resumeProcess()
	}
}

func failMedia(w *world, target *peer) (undo func()) {
	w.logf(target.name, "the media device has failed")
	target.setMediaFailed(true)
	return func() { target.setMediaFailed(false) }
}

func editSource(w *world, target *peer) (undo func()) {
	if files := target.session.files; len(files) > 0 {
		w.logf(target.session.id, "the source of transfer %x changes", len(files))
		files[len(files)-1].editContent(w)
	}
	return nil
}
