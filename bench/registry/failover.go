package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// downtime is how long a lost node stays down, and the interval before the next fault.
	downtime = time.Second
	// pausedIndex is the node that is paused. It is always the same one, because a node
	// extends its own election timeout after a pause.
	pausedIndex = 0
	// The stalls cover the range that CPU steal causes on virtual machines.
	minStall, maxStall, stallStep = 100 * time.Millisecond, 300 * time.Millisecond, 50 * time.Millisecond
)

// disturbance is a period in which one shard may have stopped committing.
type disturbance struct {
	shard      int
	start, end time.Duration
}

// runUnderLoad calls injectFault count times under paced load, and returns the completed requests.
func runUnderLoad(w *workload, count int, injectFault func(index int) error) (samples []sample, err error) {
	ctx, stopLoad := context.WithCancel(context.Background())
	var load errgroup.Group
	load.Go(func() (err error) {
		samples, err = w.runPaced(ctx)
		return err
	})
	for index := 0; index < count && err == nil; index++ {
		time.Sleep(downtime)
		err = injectFault(index)
	}
	stopLoad()
	err = errors.Join(err, load.Wait())
	return samples, err
}

// listLeaderLosses returns a disturbance from start for each shard that the node at index leads.
func listLeaderLosses(c *registryCluster, index int, start time.Duration) (losses []disturbance) {
	for shard := range *shardCount {
		if c.getLeader(shard) == c.members[index].ID {
			losses = append(losses, disturbance{shard, start, start + downtime})
		}
	}
	return losses
}

// measureKills kills and restarts the nodes in turn. The kernel closes their connections.
func measureKills(c *registryCluster, w *workload) error {
	var losses, restarts []disturbance
	samples, err := runUnderLoad(w, *killCount, func(kill int) error {
		index, killTime := kill%nodeCount, w.getTime()
		losses = append(losses, listLeaderLosses(c, index, killTime)...)
		c.processes[index].Kill()
		time.Sleep(downtime)
		err := c.startNodes(index)
		for shard := range *shardCount {
			restarts = append(restarts, disturbance{shard, killTime + downtime, w.getTime()})
		}
		return err
	})
	if err == nil {
		fmt.Printf("write gap at %d leader losses by SIGKILL: %s\n", len(losses), formatPercentiles(findLongestGaps(samples, losses)))
		fmt.Printf("write gap at %d replica restarts: %s\n", len(restarts), formatPercentiles(findLongestGaps(samples, restarts)))
	}
	return err
}

// measurePauses makes a node silent for downtime. Its peers cannot distinguish that from a power loss.
func measurePauses(c *registryCluster, w *workload) error {
	var losses []disturbance
	samples, err := runUnderLoad(w, *pauseCount, func(int) error {
		losses = append(losses, listLeaderLosses(c, pausedIndex, w.getTime())...)
		return c.pauseNode(pausedIndex, downtime)
	})
	if err == nil {
		fmt.Printf("write gap at %d leader losses by SIGSTOP: %s\n", len(losses), formatPercentiles(findLongestGaps(samples, losses)))
	}
	return err
}

// measureStalls counts the short pauses of a node after which any group changed its leader.
func measureStalls(c *registryCluster, w *workload) error {
	for stall := minStall; stall <= maxStall; stall += stallStep {
		electionCount := 0
		_, err := runUnderLoad(w, *stallCount, func(int) error {
			before, beforeErr := c.countLeadershipGains()
			pauseErr := c.pauseNode(pausedIndex, stall)
			after, afterErr := c.countLeadershipGains()
			if after > before {
				electionCount++
			}
			return errors.Join(beforeErr, pauseErr, afterErr)
		})
		if err != nil {
			return err
		}
		fmt.Printf("%d of %d stalls of %v caused an election\n", electionCount, *stallCount, stall)
	}
	return nil
}

// findLongestGaps returns, per disturbance, the longest overlapping interval between two commits of its shard.
func findLongestGaps(samples []sample, disturbances []disturbance) []time.Duration {
	commitTimes := make([][]time.Duration, *shardCount)
	for _, s := range samples {
		commitTimes[getShard(s.key)] = append(commitTimes[getShard(s.key)], s.end)
	}
	gaps := make([]time.Duration, len(disturbances))
	for index, d := range disturbances {
		previous := commitTimes[d.shard][0]
		for _, current := range commitTimes[d.shard] {
			if current >= d.start && previous <= d.end {
				gaps[index] = max(gaps[index], current-previous)
			}
			previous = max(previous, current)
		}
	}
	return gaps
}
