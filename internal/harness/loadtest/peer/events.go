package peer

import (
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
)

// applyEvents returns after the peer's last event.
func (p *peer) applyEvents() {
	s := p.session
	pending := s.environment.Plan.ListPeerOccurrences(s.planned.Index, p.side)
	actions := make(chan *scenario.Occurrence, len(pending))
	defer close(actions)
	go p.performActions(actions)

	for _, instant := range scenario.ListTransitions(pending) {
		if !s.sleepUntil(s.timeZero + instant) {
			return
		}
		state := s.environment.Plan.ResolvePeerState(s.planned.Index, p.side, instant)
		p.updateState(func() { p.state = state })
		for ; len(pending) > 0 && pending[0].Start == instant; pending = pending[1:] {
			switch occurrence := pending[0]; {
			case occurrence.Event.Action == scenario.Remove: // The coordinator is the operator.
			case occurrence.Event.Kind == scenario.PeerAction:
				actions <- occurrence
			case occurrence.Event.Kind == scenario.PeerFileEdit:
				p.editFiles()
			case occurrence.Event.Kind == scenario.PeerCrash && occurrence.End == instant:
				p.updateState(p.crashLocked)
			}
		}
	}
}

// performActions acts as the user, in order. A user cannot act on a crashed or
// paused peer, so an action waits until the peer runs.
func (p *peer) performActions(actions <-chan *scenario.Occurrence) {
	for occurrence := range actions {
		running := p.waitForInstance(p.session.ctx)
		if running == nil {
			return
		}
		switch action := occurrence.Event.Action; action {
		case scenario.Open:
			p.updateState(func() { p.newest.Store(nil) })
		case scenario.SendFile:
			running.sendFile(occurrence.SizeBytes)
		default:
			running.performAction(action)
		}
	}
}

// sendFilesFrom sends files one after another, starting at instant.
func (p *peer) sendFilesFrom(instant time.Duration) {
	s := p.session
	for fileIndex := 0; s.sleepUntil(instant); fileIndex++ {
		running := p.waitForInstance(s.ctx)
		if running == nil {
			return
		}
		ended := running.sendFile(s.environment.Plan.DrawFileSize(s.planned.Index, fileIndex))
		if ended == nil {
			instant = s.environment.Clock.Now() + relaunchDelay
			continue
		}
		select {
		case <-ended:
		case <-s.ctx.Done():
		}
	}
}

func (p *peer) editFiles() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastRecord == nil {
		return
	}
	p.lastRecord.RecordEvent(history.FilesEdited)
	p.session.files.editSources(p)
	_, err := p.disk.EditUnfinishedFiles()
	p.session.environment.recordFailure(err)
}
