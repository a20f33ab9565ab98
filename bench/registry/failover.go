package main

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// downtime is how long a killed node stays down, and the pause before the next kill.
const downtime = time.Second

// disturbance is a period in which one shard may have stopped committing.
type disturbance struct {
	shard      int
	start, end time.Duration
}

// measureWriteGaps kills and restarts the nodes in turn under paced load.
func measureWriteGaps(c *registryCluster, w *workload) error {
	ctx, stopLoad := context.WithCancel(context.Background())
	defer stopLoad()
	var samples []sample
	var load errgroup.Group
	load.Go(func() (err error) {
		samples, err = w.runPaced(ctx)
		return err
	})
	var kills, restarts []disturbance
	for kill := range *killCount {
		time.Sleep(downtime)
		index := kill % nodeCount
		killTime := w.getTime()
		for shard := range *shardCount {
			if c.getLeader(shard) == c.members[index].ID {
				kills = append(kills, disturbance{shard, killTime, killTime + downtime})
			}
		}
		c.processes[index].Kill()
		time.Sleep(downtime)
		if err := c.startNodes(index); err != nil {
			return err
		}
		for shard := range *shardCount {
			restarts = append(restarts, disturbance{shard, killTime + downtime, w.getTime()})
		}
	}
	stopLoad()
	if err := load.Wait(); err != nil {
		return err
	}
	fmt.Printf("write gap at %d leader losses: %s\n", len(kills), formatPercentiles(findLongestGaps(samples, kills)))
	fmt.Printf("write gap at %d replica restarts: %s\n", len(restarts), formatPercentiles(findLongestGaps(samples, restarts)))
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
