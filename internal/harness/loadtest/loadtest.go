// Package loadtest runs a scenario against a cluster and reports on every
// invariant and expectation. docs/loadtest.md describes its use.
//
// This package is the coordinator. It starts the cluster, injects node faults,
// samples all processes and merges the results. Worker processes run the simulated
// peers, apply link and peer events, and evaluate their own sessions.
package loadtest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/balance"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/netem"
	"github.com/galewright/galewright/internal/platform/clock"
)

const (
	// startDelay lets every worker learn of time 0 before it comes.
	startDelay = 100 * time.Millisecond
	// maxSchedulingLag is the p99 lag of the slowest worker above which a run is
	// invalid. It is 5% of the shortest stall, and about one frame interval.
	maxSchedulingLag = 50 * time.Millisecond
	// maxGeneratorPause is the longest single lag of a valid run: half the shortest stall.
	// A percentile cannot show a pause, because a paused worker takes no samples.
	maxGeneratorPause = 500 * time.Millisecond
)

// Result is the outcome of a run that reached its end, whether or not it passed.
type Result struct {
	Report *report.Report
	Run    *history.Run
	// Histories has the sessions that [Options.KeepHistory] selected, in the plan's order.
	Histories []*history.Session
}

// RunChildIfSelected does not return if this process is a node or a worker of a
// run. A program or test binary that calls [Run] must call it first in main or TestMain.
func RunChildIfSelected() {
	localcluster.NodeProgram.RunIfSelected()
	worker.Program.RunIfSelected()
}

// coordinator is the state of one run.
type coordinator struct {
	options  Options
	plan     *scenario.Plan
	progress progressPrinter

	// cluster is nil for an existing cluster.
	cluster    *localcluster.Cluster
	workers    *workerGroup
	balancer   *balance.Balancer
	assignment worker.Assignment
	monitor    *monitor
	timeZero   time.Time
	// removedAt is set at the end of the scenario.
	removedAt map[participantKey]*time.Duration
}

// Run runs a scenario and leaves no process behind. An [*InputError] reports bad input.
func Run(ctx context.Context, options Options) (*Result, error) {
	plan, err := options.buildPlan()
	if err != nil {
		return nil, &InputError{err}
	}
	if options.VirtualTime {
		return runOnVirtualTime(ctx, options, plan)
	}
	if options.DataDirectory, err = createRunDirectory(options.DataDirectory); err != nil {
		return nil, err
	}
	defer os.RemoveAll(options.DataDirectory)
	temporaryLogs := options.LogDirectory == ""
	if temporaryLogs {
		options.LogDirectory = options.DataDirectory + "-logs"
	}
	if err := os.MkdirAll(options.LogDirectory, 0o700); err != nil {
		return nil, &InputError{err}
	}

	c := &coordinator{
		options: options, plan: plan, progress: newProgressPrinter(options.Progress), workers: &workerGroup{},
		balancer: balance.New(plan, options.EstimateCosts(plan), options.WorkerCount),
	}
	result, err := c.runPhases(ctx)
	if err != nil && ctx.Err() == nil && options.Remote == nil {
		return nil, fmt.Errorf("%w (logs are in %s)", err, options.LogDirectory)
	}
	if temporaryLogs {
		os.RemoveAll(options.LogDirectory)
	}
	return result, cmp.Or(context.Cause(ctx), err)
}

func (c *coordinator) runPhases(ctx context.Context) (*Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer c.stopProcesses()
	if err := c.startProcesses(ctx, cancel); err != nil {
		return nil, err
	}
	if err := c.createCalls(ctx); err != nil {
		return nil, err
	}
	if err := c.joinInitialSessions(ctx); err != nil {
		return nil, err
	}
	if err := c.waitForStartTime(ctx); err != nil {
		return nil, err
	}
	injector := &nodeFaultInjector{coordinator: c}
	summary, err := c.runScenario(ctx, injector)
	if err != nil {
		return nil, err
	}
	if err := c.stopPeers(ctx, summary); err != nil {
		return nil, err
	}
	if c.cluster != nil {
		// The checker compares each history with the registry, which needs its majority back.
		if err := injector.endFaults(ctx, clock.Never); err != nil {
			return nil, err
		}
	}
	return c.evaluateSessions(ctx, summary, injector.relayFaults)
}

// waitForStartTime returns startDelay before [Options.StartAt], or at once if that has passed.
func (c *coordinator) waitForStartTime(ctx context.Context) error {
	if c.options.StartAt.IsZero() {
		return nil
	}
	deadline := c.options.StartAt.Add(-startDelay)
	if remaining := time.Until(deadline); remaining < 0 {
		c.progress.Printf("the sessions joined late: time 0 is %.1f s after the requested start", -remaining.Seconds())
	} else {
		c.progress.Printf("the sessions have joined; waiting %.1f s for the requested start", remaining.Seconds())
	}
	return sleepUntil(ctx, deadline)
}

// runScenario returns at the end of the scenario's duration.
func (c *coordinator) runScenario(ctx context.Context, injector *nodeFaultInjector) (*history.Summary, error) {
	c.timeZero = time.Now().Add(startDelay)
	if err := c.workers.broadcast(ctx, "Start", startDelay); err != nil {
		return nil, err
	}
	duration := c.plan.Scenario.Duration
	c.progress.printAt(0, fmt.Sprintf("every initial session has decoded a frame; running for %g s", duration.Seconds()))

	var samples []*sample
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return injector.injectFaults(groupCtx) })
	group.Go(func() error {
		c.removedAt = c.removeParticipants(groupCtx)
		return nil
	})
	group.Go(func() error {
		for instant := sampleInterval; instant <= duration; instant += sampleInterval {
			c.progress.printEvents(c.plan, scenario.Interval{Start: instant - sampleInterval, End: instant})
			sample, err := c.takeSampleAt(groupCtx, c.timeZero.Add(instant))
			if err != nil {
				return err
			}
			if samples = append(samples, sample); instant%runProgressInterval == 0 {
				c.progress.printSample(instant, sample)
			}
		}
		return sleepUntil(groupCtx, c.timeZero.Add(duration))
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	summary := summarizeSamples(samples)
	if c.cluster == nil {
		return summary, nil // Production nodes do not record the time of each grant.
	}
	grants, err := listGrants(ctx, c.cluster.ListNodes())
	summary.PeakAdmissionsPerSecond = float64(countPeakPerSecond(grants))
	summary.AdmissionBacklogSeconds,
		summary.AdmissionBudgetShare = measureBacklog(grants, c.plan.Cluster.AdmissionPerSecond)
	return summary, err
}

// stopPeers ends the load and records the scheduling lag in summary.
func (c *coordinator) stopPeers(ctx context.Context, summary *history.Summary) error {
	lags, err := callWorkers[netem.Lag](ctx, c.workers, "Stop")
	for _, index := range c.recordLags(summary, lags) {
		for _, session := range c.balancer.ListSessions(index) {
			summary.LaggedSessions = append(summary.LaggedSessions, c.assignment.FormatSessionID(session))
		}
	}
	return err
}

func (c *coordinator) recordLags(summary *history.Summary, lags []netem.Lag) (laggedWorkers []int) {
	for index, lag := range lags {
		if lag.P99 > maxSchedulingLag || lag.Max > maxGeneratorPause {
			c.progress.Printf("%s at %s lagged: p50 %s, p99 %s (limit %s), longest pause %s (limit %s)%s",
				formatWorkerName(index), c.workers.peerNetworks[index].Addr(),
				lag.P50, lag.P99, maxSchedulingLag, lag.Max, maxGeneratorPause, c.describeLag(index))
			summary.GeneratorOverloaded = true
			laggedWorkers = append(laggedWorkers, index)
		}
		summary.SchedulingLagP99Ms = max(summary.SchedulingLagP99Ms, lag.P99.Seconds()*1000)
		summary.SchedulingLagMaxMs = max(summary.SchedulingLagMaxMs, lag.Max.Seconds()*1000)
	}
	return laggedWorkers
}

func (c *coordinator) describeLag(workerIndex int) string {
	if c.monitor == nil {
		return ""
	}
	return "; " + c.monitor.describeWorstLag(workerIndex, int(c.plan.Scenario.Duration/sampleInterval))
}

func (c *coordinator) takeSampleAt(ctx context.Context, instant time.Time) (*sample, error) {
	if err := sleepUntil(ctx, instant); err != nil {
		return nil, err
	}
	return c.monitor.takeSample(ctx)
}

func sleepUntil(ctx context.Context, instant time.Time) error {
	select {
	case <-time.After(time.Until(instant)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
