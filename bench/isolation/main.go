// Command isolation measures what one busy session does to 50 others. It starts a local cluster, and
// prints the others' commit latency and the cluster's elections while one session runs each load.
//
//	go run ./bench/isolation
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/registrytest"
	"github.com/galewright/galewright/internal/platform/percentile"
	"github.com/galewright/galewright/internal/server/admin/api"
	"github.com/galewright/galewright/internal/wire"
	"github.com/galewright/galewright/internal/wire/token"
)

const (
	otherSessionCount = 50
	commitInterval    = 100 * time.Millisecond
)

var duration = flag.Duration("duration", 5*time.Second, "duration of each load")

func main() {
	localcluster.NodeProgram.RunIfSelected()
	flag.Parse()
	if err := runLoads(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runLoads(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "bench-isolation")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	cluster, err := localcluster.Start(
		ctx, localcluster.Config{SignalingCount: 5, RelayCount: 1, DataDirectory: directory},
	)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for _, l := range loads {
		before, beforeErr := sumTerms(ctx, cluster)
		busy := &session{cluster: cluster, id: l.name}
		latencies := measureLoad(ctx, busy, l)
		after, afterErr := sumTerms(ctx, cluster)
		if err := errors.Join(beforeErr, afterErr); err != nil {
			return err
		}
		fmt.Printf(
			"%-14s commits=%d p99=%v max=%v elections=%d received=%dkB last_refusal=%q\n",
			l.name,
			len(latencies),
			percentile.Compute(latencies, 99).Round(time.Millisecond),
			slices.Max(latencies).Round(time.Millisecond),
			after-before,
			busy.receivedSize.Load()/1000,
			busy.getLastRefusal(),
		)
	}
	return nil
}

// sumTerms waits until all leaders are on their assigned nodes, because each handover raises a term too.
func sumTerms(ctx context.Context, cluster *localcluster.Cluster) (sum uint64, err error) {
	client, err := api.NewClient([]string{cluster.Signaling[0].GetAdminURL()}, cluster.GetAPIKey(), nil)
	if err != nil {
		return 0, err
	}
	status, err := client.InspectCluster(ctx)
	for ; err == nil && !status.Balanced; status, err = client.InspectCluster(ctx) {
		time.Sleep(commitInterval)
	}
	for _, shard := range status.Shards {
		sum += shard.Term
	}
	return sum, err
}

func measureLoad(ctx context.Context, busy *session, l load) []time.Duration {
	ctx, closeSockets := context.WithCancel(ctx)
	defer closeSockets()
	others := make([]*socket, otherSessionCount)
	for index := range others {
		other := &session{cluster: busy.cluster, id: fmt.Sprint(l.name, "-", index)}
		others[index] = other.openSocket(ctx, token.RoleField, index)
		others[index].callRequests(registrytest.NewDrop(1))
	}
	loadContext, cancel := context.WithTimeout(ctx, *duration)
	defer cancel()
	latencies := make([][]time.Duration, len(others))
	var group sync.WaitGroup
	group.Go(func() { l.run(loadContext, busy) })
	for index, other := range others {
		group.Go(func() {
			time.Sleep(commitInterval * time.Duration(index) / otherSessionCount)
			for sequence := uint64(1); loadContext.Err() == nil; sequence++ {
				start := time.Now()
				other.callRequests(registrytest.NewIntent(&wire.Intent{Generation: 1, Sequence: sequence}))
				latencies[index] = append(latencies[index], time.Since(start))
				time.Sleep(time.Until(start.Add(commitInterval)))
			}
		})
	}
	group.Wait()
	return slices.Concat(latencies...)
}
