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
		switch event.Kind {
		case scenario.PeerSet, scenario.PeerFileEdit, scenario.PeerAction, scenario.NodePause, scenario.NodeLoss:
			return fmt.Errorf("events[%d]: %s is not implemented on virtual time", event.Index, event.Kind)
		}
	}
	return nil
}

func (r *siteRun) schedulePeerEvents(target *peer, planned scenario.Session, side scenario.Side) {
	resume := func() {}
	for _, instant := range scenario.ListTransitions(r.Plan.ListPeerOccurrences(planned.Index, side)) {
		r.scheduleAt(max(instant, planned.JoinAt+timerResolution), func() {
			state := r.Plan.ResolvePeerState(planned.Index, side, r.Now()-r.timeZero)
			running := target.getRunningInstance()
			if running != nil {
				running.wallClockOffset = state.ClockOffset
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

// scheduleNodeEvents picks nodes at random, since one site does not show which are busiest.
func (r *siteRun) scheduleNodeEvents() {
	for _, occurrence := range r.Plan.Occurrences {
		switch event := occurrence.Event; {
		case event.Kind != scenario.NodeCrash:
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
