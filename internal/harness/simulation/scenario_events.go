package simulation

import (
	"fmt"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/wire"
)

// userPollInterval is how often a user looks whether a peer runs or a transfer has ended.
const userPollInterval = 20 * time.Millisecond

// Validate refuses a plan with an event that only real processes and disks implement.
func (s *Scenario) Validate() error {
	for _, event := range s.Plan.Scenario.Events {
		switch kind := event.Kind; {
		case kind == scenario.PeerSet && event.ChangesDisk(), kind == scenario.PeerFileEdit, kind == scenario.NodeLoss, kind == scenario.NodeDelay,
			kind == scenario.PeerAction && event.Action != scenario.Remove && findChoice(event.Action) == nil,
			kind == scenario.NodePause && event.Role != scenario.RoleSFU:
			return fmt.Errorf("events[%d]: %s is not implemented on virtual time in this form", event.Index, event.Kind)
		}
	}
	return nil
}

// findChoice returns the function that performs a pause, a mute, their reverse or a leave, and nil for any other action.
func findChoice(action scenario.Action) func(*instance) {
	for _, key := range [...]choiceKey{pauseKey, muteKey, {setting: wire.Setting_LEAVE}} {
		for value, name := range actionNames[key.setting] {
			if name == action {
				return func(i *instance) { i.applyAction(key, value) }
			}
		}
	}
	return nil
}

// performActions performs actions in order, each at its time or as soon afterwards as the user's program runs.
func (r *siteRun) performActions(target *peer, actions []*scenario.Occurrence) {
	for ; len(actions) > 0; actions = actions[1:] {
		running, remaining := target.getRunningInstance(), r.timeZero+actions[0].Start-r.Now()
		if running == nil || remaining > 0 {
			r.Schedule(max(remaining, userPollInterval), func() { r.performActions(target, actions) })
			return
		}
		findChoice(actions[0].Event.Action)(running)
	}
}

func (r *siteRun) schedulePeerEvents(target *peer, planned scenario.Session, side scenario.Side) {
	resume := func() {}
	var actions []*scenario.Occurrence
	for _, occurrence := range r.Plan.ListPeerOccurrences(planned.Index, side) {
		if occurrence.Event.Action == scenario.Remove {
			r.scheduleAt(occurrence.Start, func() { target.session.call.removeParticipant(side) })
		} else if occurrence.Event.Kind == scenario.PeerAction {
			actions = append(actions, occurrence)
		}
	}
	r.performActions(target, actions)
	for _, instant := range scenario.ListTransitions(r.Plan.ListPeerOccurrences(planned.Index, side)) {
		r.scheduleAt(max(instant, planned.JoinAt+timerResolution), func() {
			state := r.Plan.ResolvePeerState(planned.Index, side, r.Now()-r.timeZero)
			running := target.getRunningInstance()
			if running != nil {
				running.wallClockOffset = state.ClockOffset
			}
			if state.Media == target.hasMediaFailed {
				target.setMediaFailed(!state.Media)
			}
			switch {
			case state.Crashed:
				target.crashDevice(true)
			case state.Paused && running != nil:
				resume = running.suspendInstance(false)
			case !state.Paused && running == nil && target.getNewestInstance() != nil:
				resume()
			case !state.Paused:
				target.ensureInstance()
			}
		})
	}
}

// sendFilesInTurn sends the session's files from fileIndex on, each after the previous one has ended.
func (r *siteRun) sendFilesInTurn(sender *peer, session, fileIndex int) {
	running := sender.getRunningInstance()
	if running != nil && (fileIndex == 0 || running.transfers[wire.TransferID(fileIndex)].State.IsTerminal()) {
		running.sendFile(int((r.Plan.DrawFileSize(session, fileIndex)*chunkSize + wire.ChunkSize - 1) / wire.ChunkSize))
		fileIndex++
	}
	r.Schedule(userPollInterval, func() { r.sendFilesInTurn(sender, session, fileIndex) })
}

// scheduleNodeEvents picks signaling nodes and relays at random, since one site does not show which are busiest.
func (r *siteRun) scheduleNodeEvents() {
	for _, occurrence := range r.Plan.Occurrences {
		if role := occurrence.Event.Role; role == scenario.RoleSFU || role == scenario.RoleAll && occurrence.Event.Kind == scenario.NodeCrash {
			r.scheduleAt(occurrence.Start, func() { r.beginSFUFault(occurrence) })
		}
		switch event := occurrence.Event; {
		case event.Kind != scenario.NodeCrash || event.Role == scenario.RoleSFU:
		case event.Role == scenario.RoleStorage:
			r.scheduleAt(occurrence.Start, func() { r.bucket.faultCount++ })
			r.scheduleAt(occurrence.End, func() { r.bucket.faultCount-- })
		case event.Role == scenario.RoleRelay:
			for _, index := range r.Plan.PickNodes(occurrence, make([]int64, len(r.relays))) {
				r.relayFaults = append(r.relayFaults, oracle.RelayFault{Interval: occurrence.Interval, Relay: index, Loss: 1})
				r.scheduleAt(occurrence.Start, r.relays[index].stopProcess)
				r.scheduleAt(occurrence.End, r.relays[index].startProcess)
			}
		default:
			for _, index := range r.Plan.PickNodes(occurrence, make([]int64, siteNodeCount)) {
				crashed := r.cluster.servers[index]
				r.scheduleAt(occurrence.Start, func() { crashed.stopProcess(false) })
				r.scheduleAt(occurrence.End, crashed.Start)
			}
		}
	}
}

// beginSFUFault counts an SFU as busy by the frames that its process has received.
func (r *siteRun) beginSFUFault(occurrence *scenario.Occurrence) {
	frameCounts := make([]int64, len(r.sfus))
	for index, machine := range r.sfus {
		frameCounts[index] = int64(machine.getStats().ReceivedFrameCount)
	}
	for _, index := range r.Plan.PickNodes(occurrence, frameCounts) {
		machine, kind := r.sfus[index], occurrence.Event.Kind
		r.logf(machine.id, "FAULT %s", kind)
		undo := machine.startProcess
		switch kind {
		case scenario.NodeDrain:
			machine.setDraining(true)
			undo = func() { machine.setDraining(false) }
		case scenario.NodePause:
			undo = machine.pauseProcess()
		default:
			machine.stopProcess(kind == scenario.NodeKill)
		}
		if r.scheduleAt(occurrence.End, undo); kind != scenario.NodeDrain {
			r.relayFaults = append(r.relayFaults, oracle.RelayFault{Interval: occurrence.Interval, Relay: index, IsSFU: true, Loss: 1})
		}
	}
}
