// Command signaling loads a signaling cluster at the protocol level, without
// paths or media: sessions join, run steadily, flap, and rejoin in a storm.
//
// It starts a local cluster with one process per node, and then also prints
// the nodes' CPU and memory:
//
//	go run ./bench/signaling -nodes 5 -sessions 8000
//
// With -cluster it drives a running cluster instead. Several processes, on any
// machines, can do so at once: give them the same -steady-at, and each its share
// of the admission rate as -join-rate. Its sessions stay in the registry until
// the idle timeout, so use a disposable cluster.
//
// The metric "lag" is the delay inside this process, which every other latency includes.
//
// With -soak it replaces the sessions of a local cluster continuously, and fails
// if a node's memory or disk usage grows:
//
//	go run ./bench/signaling -soak 30m -sessions 2000 -file-share 1
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"strings"
	"time"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/server/keys"
	"github.com/galewright/galewright/internal/wire/token"
)

var (
	clusterURLs = flag.String("cluster", "", "comma-separated client URLs of a running cluster; needs -token-key")
	tokenKey    = flag.String("token-key", "", "`ID=FILE` of that cluster's token key")
	caFile      = flag.String(
		"ca-file",
		"",
		"`FILE` of the authorities that verify its wss:// URLs; default: the system's",
	)
	nodeCount     = flag.Int("nodes", 5, "signaling nodes of the local cluster")
	relayCount    = flag.Int("relays", 2, "relays of the local cluster; they hold reservations only")
	admissionRate = flag.Float64("admission-rate", 1000, "admissions per second of the local cluster")
	dataDirectory = flag.String("data-dir", "", "data and logs of the local cluster; default: a temporary directory")
	sessionCount  = flag.Int("sessions", 8000, "sessions of this process; each needs two file descriptors")
	excessCount   = flag.Int(
		"excess-sessions", 0,
		"further sessions, offered after the storm to fill the cluster; the others then flap again",
	)
	joinRate = flag.Float64("join-rate", 1000, "sessions started per second")
	joinWait = flag.Duration(
		"join-wait", 0,
		"time from the last session's start until the run continues with the admitted ones; default: wait for all",
	)
	fileShare     = flag.Float64("file-share", 0.25, "share of the sessions that send files, one after another")
	fileSize      = flag.Uint64("file-size", 0, "`BYTES` of each file; default: drawn as in regional-flap.yaml")
	affectedShare = flag.Float64("affected-share", 0.2, "share of the sessions in the flap and in the storm")
	steadyTime    = flag.Duration("steady", 20*time.Second, "duration of the steady phase")
	steadyAt      = flag.Int64(
		"steady-at", 0, "Unix time at which the steady phase starts; default: after the last join",
	)
	roundCount    = flag.Int("rounds", 1, "repetitions of the steady phase and the flap")
	roundPeriod   = flag.Duration("round-period", 0, "time from the start of one steady phase to the next, with -steady-at")
	printsSamples = flag.Bool("samples", false, "also print each latency's count, to merge the results of several processes")
	soakDuration  = flag.Duration("soak", 0, "duration of a run with session churn, in place of the phases")
)

func main() {
	localcluster.NodeProgram.RunIfSelected()
	flag.Parse()
	if *sessionCount < 1 || *joinRate <= 0 || min(*fileShare, *affectedShare) < 0 ||
		max(*fileShare, *affectedShare) > 1 {
		log.Fatal("-sessions and -join-rate must be positive, and -file-share and -affected-share between 0 and 1")
	}
	run := runLocalCluster
	if *clusterURLs != "" {
		run = runGivenCluster
	}
	if *soakDuration != 0 {
		run = runSoak
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runGivenCluster(ctx context.Context) error {
	key, err := keys.ReadTokenKey(*tokenKey)
	if err != nil {
		return err
	}
	return runPhases(ctx, strings.Split(*clusterURLs, ","), key, nil)
}

func runLocalCluster(ctx context.Context) error {
	return runWithLocalCluster(ctx, localcluster.Settings{}, func(cluster *localcluster.Cluster, _ string) error {
		log.Printf(
			"more drivers can join with: -cluster %s -token-key %s", strings.Join(cluster.ListURLs(), ","),
			cluster.GetTokenKeyFlag(),
		)
		return runPhases(ctx, cluster.ListURLs(), cluster.GetTokenKey(), cluster.Signaling)
	})
}

// runWithLocalCluster starts the cluster that the flags describe, and passes it and its data directory to run.
func runWithLocalCluster(
	ctx context.Context, settings localcluster.Settings, run func(*localcluster.Cluster, string) error,
) (err error) {
	settings.AdmissionPerSecond = *admissionRate
	directory := *dataDirectory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "bench-signaling"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	cluster, err := localcluster.Start(ctx, localcluster.Config{
		Settings: settings, SignalingCount: *nodeCount, RelayCount: *relayCount, DataDirectory: directory,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	return run(cluster, directory)
}

type phase struct {
	name string
	run  func() error
}

func runPhases(ctx context.Context, urls []string, key token.Key, nodes []*localcluster.Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d, err := startDriver(ctx, urls, key)
	if err != nil {
		return err
	}
	runFlap := func() error { return d.runIncident(*affectedShare, flapLink) }
	phases := []phase{{"join", func() error { return d.joinSessions(ctx, *sessionCount, *joinRate, *fileShare) }}}
	for round := range *roundCount {
		startAt := time.Unix(*steadyAt, 0).Add(time.Duration(round) * *roundPeriod)
		phases = append(phases,
			phase{"settle", func() error { time.Sleep(max(settleTime, time.Until(startAt))); return nil }},
			phase{"steady", func() error { time.Sleep(*steadyTime); return nil }},
		)
		if *affectedShare > 0 {
			phases = append(phases, phase{"flap", runFlap})
		}
	}
	if *affectedShare > 0 {
		phases = append(phases, phase{"storm", func() error { return d.runIncident(*affectedShare, forceRejoin) }})
	}
	if *endedCount > 0 {
		listingPhases, err := buildListingPhases(ctx, d)
		if err != nil {
			return err
		}
		phases = append(phases, listingPhases...)
	}
	if *excessCount > 0 {
		offerExcess := func() error { return d.offerExcessSessions(ctx, *excessCount, *joinRate, *fileShare) }
		phases = append(phases, phase{"overload", offerExcess}, phase{"overload-flap", runFlap})
	}
	for _, phase := range phases {
		if err := d.results.measurePhase(ctx, phase.name, nodes, phase.run); err != nil {
			return err
		}
	}
	return nil
}

// settleTime lets the last sessions offer their files before the steady phase.
const settleTime = 2 * saveInterval
