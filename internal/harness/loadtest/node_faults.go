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
	crashed, paused bool
	// peerLoss is the share of packets lost to and from peers.
	peerLoss float64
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
	active []nodeFault
	states map[*localcluster.Node]nodeState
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
	return slices.DeleteFunc(f.cluster.ListNodes(), func(node *localcluster.Node) bool {
		hasRole := event.Role == scenario.RoleAll || node.IsRelay == (event.Role == scenario.RoleRelay)
		return !hasRole || event.Region != 0 && event.Region != node.Endpoint.Region
	})
}

// copyDisks saves the disks that a crash may put back.
func (f *nodeFaultInjector) copyDisks(ctx context.Context) error {
	for _, event := range f.plan.Scenario.Events {
		if event.Disk != scenario.DiskOld {
			continue
		}
		for _, node := range f.listCandidates(&event) {
			if node.IsRelay {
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

func resolveNodeStates(faults []nodeFault) map[*localcluster.Node]nodeState {
	states := map[*localcluster.Node]nodeState{}
	for _, fault := range faults {
		for _, node := range fault.nodes {
			state, event := states[node], fault.Event
			state.crashed = state.crashed || event.Kind == scenario.NodeCrash
			state.paused = state.paused || event.Kind == scenario.NodePause
			if event.Kind == scenario.NodeCrash && event.Disk != scenario.DiskKept && !node.IsRelay {
				state.disk = event.Disk
			}
			if state.crashed {
				state.peerLoss = 1 // The kernel of a crashed machine answers nothing either.
			} else if event.TowardPeers {
				state.peerLoss = event.Loss
			}
			states[node] = state
		}
	}
	return states
}

// applyStates moves every node to the state that the active faults require.
func (f *nodeFaultInjector) applyStates(ctx context.Context) error {
	previous, next := f.states, resolveNodeStates(f.active)
	f.states = next
	changed := slices.DeleteFunc(f.cluster.ListNodes(), func(node *localcluster.Node) bool {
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
		if node.IsRelay {
			f.recordRelayState(node.Index, next[node])
		}
	}
	var losses []localcluster.EndpointLoss
	for node, state := range next {
		losses = append(losses, localcluster.EndpointLoss{Endpoint: node.Endpoint, Loss: state.peerLoss})
	}
	return f.workers.broadcast(ctx, "SetNodeLosses", losses)
}

// changeProcessState makes a crash silent: the process is stopped, and is killed
// only when it restarts, because killing it resets its connections.
func changeProcessState(ctx context.Context, node *localcluster.Node, previous, next nodeState) error {
	stopped := previous.crashed || previous.paused
	if previous.crashed && !next.crashed {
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
		return node.Resume(ctx)
	}
	return nil
}

func (f *nodeFaultInjector) recordRelayState(relay int, state nodeState) {
	now := time.Since(f.timeZero)
	for index := range f.relayFaults {
		if fault := &f.relayFaults[index]; fault.Relay == relay {
			fault.End = min(fault.End, now)
		}
	}
	if state.paused {
		state.peerLoss = 1
	}
	if state.peerLoss > 0 {
		interval := scenario.Interval{Start: now, End: clock.Never}
		f.relayFaults = append(f.relayFaults, oracle.RelayFault{Interval: interval, Relay: relay, Loss: state.peerLoss})
	}
}
