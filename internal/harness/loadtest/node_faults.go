package loadtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/platform/clock"
)

// nodeState is the sum of the effects on one node at one instant.
type nodeState struct {
	// killed differs from crashed in that the kernel resets the connections.
	crashed, killed, paused, draining bool
	// peerLoss is the share of packets lost to and from peers.
	peerLoss  float64
	peerDelay time.Duration
	// disk is what a crashed node will start from.
	disk scenario.Disk
}

// nodeFault is an occurrence that is in effect.
type nodeFault struct {
	*scenario.Occurrence
	nodes []*localcluster.Node
	// removeLoss is set for node_loss toward nodes.
	removeLoss func(context.Context) error
}

// nodeFaultInjector applies the node events of a plan.
type nodeFaultInjector struct {
	*coordinator
	// active is ordered by start, so that a later effect replaces an earlier one.
	active        []nodeFault
	states        map[*localcluster.Node]nodeState
	isStorageDown bool
	// relayFaults tells the oracle when each relay really could not carry packets.
	relayFaults []oracle.RelayFault
}

func listNodeOccurrences(plan *scenario.Plan) []*scenario.Occurrence {
	return slices.DeleteFunc(slices.Clone(plan.Occurrences), func(occurrence *scenario.Occurrence) bool {
		return !occurrence.Event.Kind.IsNodeEvent()
	})
}

// injectFaults returns after the last transition before the end of the run.
func (f *nodeFaultInjector) injectFaults(ctx context.Context) error {
	if err := f.copyDisks(ctx); err != nil {
		return err
	}
	pending := listNodeOccurrences(f.plan)
	for _, instant := range scenario.ListTransitions(pending) {
		if instant >= f.plan.Scenario.Duration {
			break
		}
		if err := sleepUntil(ctx, f.timeZero.Add(instant)); err != nil {
			return err
		}
		for ; len(pending) > 0 && pending[0].Start == instant; pending = pending[1:] {
			if err := f.beginFault(ctx, pending[0]); err != nil {
				return err
			}
		}
		// Two steps, so that a crash with for_s: 0 still restarts its nodes.
		if err := errors.Join(f.applyStates(ctx), f.endFaults(ctx, instant)); err != nil {
			return err
		}
	}
	return nil
}

// listCandidates returns the nodes among which event picks.
func (f *nodeFaultInjector) listCandidates(event *scenario.Event) []*localcluster.Node {
	return slices.DeleteFunc(f.cluster.ListAllNodes(), func(node *localcluster.Node) bool {
		hasRole := event.Role == scenario.RoleAll ||
			node.IsRelay == (event.Role == scenario.RoleRelay) && node.IsSFU == (event.Role == scenario.RoleSFU)
		return !hasRole || event.Role == scenario.RoleStorage || event.Region != 0 && event.Region != node.Endpoint.Region
	})
}

// copyDisks saves the disks that a crash may put back.
func (f *nodeFaultInjector) copyDisks(ctx context.Context) error {
	for _, event := range f.plan.Scenario.Events {
		if event.Disk != scenario.DiskOld {
			continue
		}
		for _, node := range f.listCandidates(&event) {
			if node.IsRelay || node.IsSFU {
				continue
			}
			if err := node.CopyDisk(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *nodeFaultInjector) beginFault(ctx context.Context, occurrence *scenario.Occurrence) (err error) {
	event, candidates := occurrence.Event, f.listCandidates(occurrence.Event)
	fault := nodeFault{Occurrence: occurrence}
	var names []string
	if isStorageFault(fault) {
		names = []string{string(event.Role)}
	}
	for _, index := range f.plan.PickNodes(occurrence, f.monitor.listRecentSentBytes(candidates)) {
		fault.nodes, names = append(fault.nodes, candidates[index]), append(names, candidates[index].Name)
	}
	f.progress.printAt(occurrence.Start, fmt.Sprintf("%s: %s", event.Kind, strings.Join(names, ", ")))
	if event.Kind == scenario.NodeLoss && !event.TowardPeers {
		fault.removeLoss, err = f.cluster.AddNodeLoss(ctx, fault.nodes, event.Loss)
	}
	f.active = append(f.active, fault)
	return err
}

// endFaults removes the effects that end at or before instant.
func (f *nodeFaultInjector) endFaults(ctx context.Context, instant time.Duration) error {
	var err error
	f.active = slices.DeleteFunc(f.active, func(fault nodeFault) bool {
		if fault.End <= instant && fault.removeLoss != nil {
			err = errors.Join(err, fault.removeLoss(ctx))
		}
		return fault.End <= instant
	})
	return errors.Join(err, f.applyStates(ctx))
}

func isStorageFault(fault nodeFault) bool { return fault.Event.Role == scenario.RoleStorage }

func resolveNodeStates(faults []nodeFault) map[*localcluster.Node]nodeState {
	states := map[*localcluster.Node]nodeState{}
	for _, fault := range faults {
		for _, node := range fault.nodes {
			state, event := states[node], fault.Event
			state.crashed = state.crashed || event.Kind == scenario.NodeCrash
			state.paused = state.paused || event.Kind == scenario.NodePause
			state.killed = state.killed || event.Kind == scenario.NodeKill
			state.draining = state.draining || event.Kind == scenario.NodeDrain
			if event.Kind == scenario.NodeCrash && event.Disk != scenario.DiskKept && !node.IsRelay && !node.IsSFU {
				state.disk = event.Disk
			}
			if state.crashed {
				state.peerLoss = 1 // The kernel of a crashed machine answers nothing either.
			} else if event.TowardPeers {
				state.peerLoss = event.Loss
			}
			if event.Kind == scenario.NodeDelay {
				state.peerDelay = event.Delay
			}
			states[node] = state
		}
	}
	return states
}

// applyStates moves every node to the state that the active faults require.
func (f *nodeFaultInjector) applyStates(ctx context.Context) error {
	if isDown := slices.ContainsFunc(f.active, isStorageFault); isDown != f.isStorageDown {
		if err := f.cluster.SetStorageDown(isDown); err != nil {
			return err
		}
		f.isStorageDown = isDown
	}
	previous, next := f.states, resolveNodeStates(f.active)
	f.states = next
	changed := slices.DeleteFunc(f.cluster.ListAllNodes(), func(node *localcluster.Node) bool {
		return previous[node] == next[node]
	})
	if len(changed) == 0 {
		return nil
	}
	var group errgroup.Group
	for _, node := range changed {
		group.Go(func() error { return changeProcessState(ctx, node, previous[node], next[node]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, node := range changed {
		if node.IsRelay || node.IsSFU {
			f.recordRelayState(node, next[node])
		}
	}
	var losses []localcluster.EndpointLoss
	for node, state := range next {
		losses = append(losses, localcluster.EndpointLoss{Endpoint: node.Endpoint, Loss: state.peerLoss, Delay: state.peerDelay})
	}
	return f.workers.broadcast(ctx, "SetNodeLosses", losses)
}

// changeProcessState makes a crash silent: the process is stopped, and is killed
// only when it restarts, because killing it resets its connections.
func changeProcessState(ctx context.Context, node *localcluster.Node, previous, next nodeState) error {
	if next.killed {
		return node.Kill(ctx)
	}
	stopped := previous.crashed || previous.paused
	if previous.killed || previous.crashed && !next.crashed {
		err := node.Kill(ctx)
		if err == nil && previous.disk != "" {
			err = node.ReplaceDisk(ctx, previous.disk)
		}
		if err := errors.Join(err, node.Restart(ctx)); err != nil {
			return err
		}
		stopped = false
	}
	switch mustStop := next.crashed || next.paused; {
	case mustStop && !stopped:
		return node.Pause(ctx)
	case stopped && !mustStop:
		if err := node.Resume(ctx); err != nil {
			return err
		}
	case mustStop:
		return nil
	}
	if node.IsSFU {
		return node.SetDraining(ctx, next.draining)
	}
	return nil
}

func (f *nodeFaultInjector) recordRelayState(node *localcluster.Node, state nodeState) {
	now := time.Since(f.timeZero)
	for index := range f.relayFaults {
		if fault := &f.relayFaults[index]; fault.Relay == node.Index && fault.IsSFU == node.IsSFU {
			fault.End = min(fault.End, now)
		}
	}
	if state.paused || state.killed {
		state.peerLoss = 1
	}
	if state.peerLoss > 0 {
		interval := scenario.Interval{Start: now, End: clock.Never}
		f.relayFaults = append(f.relayFaults, oracle.RelayFault{Interval: interval, Relay: node.Index, IsSFU: node.IsSFU, Loss: state.peerLoss})
	}
}
