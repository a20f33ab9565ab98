package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// A session lasts four stages: its join, a link flap, a relay fallback and a rejoin.
	// stageDuration exceeds maxOutage, so each stage can end healthy.
	stageDuration   = maxOutage + 2*time.Second
	sessionLifetime = 4 * stageDuration
	// soakExpiry is the idle timeout and the retention. The registry therefore
	// reaches its steady size after about two minutes.
	soakExpiry = 30 * time.Second
	// minSoakDuration makes the warm-up, a third of the run, cover that time.
	minSoakDuration = 9 * time.Minute
	// minCompletedShare fails a run whose usage is flat only because its sessions did not work.
	minCompletedShare = 0.95
)

// churn keeps a constant number of sessions alive, each for sessionLifetime.
type churn struct {
	*driver
	nodes []*localcluster.Node
	// completedCount counts the finished sessions that were healthy after every stage.
	finishedCount, completedCount atomic.Int64
}

func runSoak(ctx context.Context) error {
	if *clusterURLs != "" || *soakDuration < minSoakDuration {
		return fmt.Errorf("-soak must be at least %s and excludes -cluster", minSoakDuration)
	}
	settings := localcluster.Settings{IdleTimeout: soakExpiry, Retention: soakExpiry}
	return runWithLocalCluster(ctx, settings, func(cluster *localcluster.Cluster, directory string) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		d, err := startDriver(ctx, cluster.ListURLs(), cluster.GetTokenKey())
		if err != nil {
			return err
		}
		c := &churn{nodes: cluster.Signaling, driver: d}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error {
			defer cancel()
			return c.measureGrowth(ctx, directory)
		})
		c.startSessions(ctx, group)
		return group.Wait()
	})
}

// measureGrowth prints the usage of every minute and returns the verdict of the run.
func (c *churn) measureGrowth(ctx context.Context, directory string) error {
	var history usageHistory
	for minute := range int(soakDuration.Minutes()) {
		if err := history.recordMinute(ctx, c.nodes, directory); err != nil {
			return err
		}
		fmt.Printf(
			"minute %d: %d sessions finished; %s\n", minute+1, c.finishedCount.Load(), history[minute:].formatMeans(),
		)
		c.results.printAndReset(time.Minute)
	}
	completedCount, finishedCount := c.completedCount.Load(), c.finishedCount.Load()
	fmt.Printf("%d of %d sessions completed every stage\n", completedCount, finishedCount)
	if float64(completedCount) <= minCompletedShare*float64(finishedCount) {
		return fmt.Errorf("the share of completed sessions is not above %v", minCompletedShare)
	}
	return history.checkGrowth()
}

// startSessions starts sessions at a constant rate until ctx ends.
func (c *churn) startSessions(ctx context.Context, group *errgroup.Group) {
	start, interval := time.Now(), sessionLifetime/time.Duration(*sessionCount)
	for index := 0; ctx.Err() == nil; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
		group.Go(func() error {
			if err := c.runSession(ctx, index); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
}

// runSession takes a session through its stages. It ends every second session, and leaves the others to expire.
func (c *churn) runSession(ctx context.Context, index int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sessionID := fmt.Sprint("soak-", index)
	field, err := c.startSession(ctx, sessionID, isInShare(index, *fileShare))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() {
		field.disconnect(stageDuration)
		field.other.disconnect(stageDuration)
	})
	if runStages(field) {
		c.completedCount.Add(1)
	}
	c.finishedCount.Add(1)
	if index%2 == 0 {
		return nil
	}
	return c.nodes[index/2%len(c.nodes)].EndSession(ctx, sessionID)
}

// runStages reports whether the session was healthy after each stage.
func runStages(field *peer) (isHealthy bool) {
	forceRelayFallback := func(field *peer) { field.startGoal("fallback", wire.Step_RELAY_FALLBACK) }
	for _, startStage := range []func(*peer){func(*peer) {}, flapLink, forceRelayFallback, forceRejoin} {
		startStage(field)
		time.Sleep(stageDuration)
		if field.updateState(func() { isHealthy = field.goal == nil }); !isHealthy {
			break
		}
	}
	return isHealthy
}
