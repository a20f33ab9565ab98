package loadtest

import (
	"context"
	"fmt"
	"net/rpc"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/loadtest/history"
	"github.com/galewright/galewright/internal/loadtest/history/registrystate"
	"github.com/galewright/galewright/internal/loadtest/netem"
	"github.com/galewright/galewright/internal/loadtest/oracle"
	"github.com/galewright/galewright/internal/loadtest/report"
	"github.com/galewright/galewright/internal/loadtest/worker"
	"github.com/galewright/galewright/internal/localcluster"
	"github.com/galewright/galewright/internal/registry"
	"github.com/galewright/galewright/internal/subprocess"
)

const (
	// maxSchedulingLag is the p99 lag of the slowest worker above which a run is
	// invalid. It is 5% of the shortest stall, and about one frame interval.
	maxSchedulingLag = 50 * time.Millisecond
	// evaluationBatchSize bounds one reply to about 10 MB of history.
	evaluationBatchSize = 32
	// registryReadTimeout covers the elections and the catch-up after the last node fault.
	registryReadTimeout = time.Minute
	// registryRetryInterval is the pause before a read is tried at the next node.
	registryRetryInterval = 200 * time.Millisecond
)

// stopPeers ends the load and records the scheduling lag in summary.
func (c *coordinator) stopPeers(ctx context.Context, summary *history.Summary) error {
	lags, err := callWorkers[netem.Lag](ctx, c.workers, "Stop")
	for index, lag := range lags {
		if lag.P99 > maxSchedulingLag {
			c.progress.Printf("worker %d lagged: p50 %s, p99 %s (limit %s)", index, lag.P50, lag.P99, maxSchedulingLag)
		}
		summary.SchedulingLagP99Ms = max(summary.SchedulingLagP99Ms, lag.P99.Seconds()*1000)
		summary.SchedulingLagMaxMs = max(summary.SchedulingLagMaxMs, lag.Max.Seconds()*1000)
		summary.GeneratorOverloaded = summary.GeneratorOverloaded || lag.P99 > maxSchedulingLag
	}
	return err
}

// describeRun adds the deviations that depend on where the run takes place.
func (c *coordinator) describeRun() *history.Run {
	run := c.options.DescribeRun(c.plan)
	if existing := c.options.Existing; existing != nil {
		run.Deviations = append(run.Deviations, "an existing cluster replaces the scenario's, and the peak admission rate is not measured")
		if existing.API == nil {
			run.Deviations = append(run.Deviations, "the registry is not read after the run")
		}
	}
	if c.options.Remote != nil || !localcluster.HasLoopbackNetwork() {
		run.Deviations = append(run.Deviations, "the peers of a worker share one IP address, so link_readdress changes only ports")
	}
	return run
}

// evaluation merges the workers' replies.
type evaluation struct {
	*coordinator
	relayFaults []oracle.RelayFault

	// mutex protects the fields below and the history writer.
	mutex   sync.Mutex
	results report.Results
	// histories is indexed by session, and nil where a history is not kept.
	histories []*history.Session
}

func (c *coordinator) evaluateSessions(ctx context.Context, summary *history.Summary, relayFaults []oracle.RelayFault) (*Result, error) {
	run, output := c.describeRun(), c.options.History
	if output != nil {
		if err := history.WriteRun(output, run); err != nil {
			return nil, err
		}
	}
	e := &evaluation{coordinator: c, relayFaults: relayFaults, histories: make([]*history.Session, len(c.plan.Sessions))}
	err := c.workers.visitWorkers(ctx, func(ctx context.Context, index int, client *rpc.Client) error {
		for batch := range slices.Chunk(worker.ListSessions(c.plan, index, c.options.WorkerCount), evaluationBatchSize) {
			if err := e.evaluateBatch(ctx, client, batch); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && output != nil {
		err = history.WriteSummary(output, summary)
	}
	if err != nil {
		return nil, err
	}
	kept := slices.DeleteFunc(e.histories, func(session *history.Session) bool { return session == nil })
	return &Result{Report: report.Build(run, &e.results, summary), Run: run, Histories: kept}, nil
}

func (e *evaluation) evaluateBatch(ctx context.Context, client *rpc.Client, sessions []int) error {
	request := worker.EvaluationRequest{RelayFaults: e.relayFaults, Sessions: make([]worker.SessionRequest, len(sessions))}
	var reads errgroup.Group
	for position, index := range sessions {
		session := &request.Sessions[position]
		session.Index, session.ReturnHistory = index, e.options.History != nil || e.isKept(index)
		if e.cluster != nil || e.options.Existing.API != nil {
			reads.Go(func() (err error) {
				session.Registry, err = e.readRegistry(ctx, index)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	reply, err := subprocess.Call[worker.Evaluation](ctx, client, "Evaluate", request)
	if err != nil {
		return err
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.results.Merge(reply.Results)
	for _, index := range sessions {
		session := reply.Histories[index]
		if e.isKept(index) {
			e.histories[index] = session
		}
		if e.options.History != nil {
			if err := history.WriteSession(e.options.History, session); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *evaluation) isKept(session int) bool {
	return e.options.KeepHistory != nil && e.options.KeepHistory(e.assignment.FormatSessionID(session))
}

// readRegistry returns an empty state for a session that the registry does not know.
func (e *evaluation) readRegistry(ctx context.Context, session int) (*history.RegistryState, error) {
	ctx, cancel := context.WithTimeout(ctx, registryReadTimeout)
	defer cancel()
	id := e.assignment.FormatSessionID(session)
	for index := session; ; index++ {
		state, err := e.readSession(ctx, id, index)
		if err == nil {
			e.cleanUpSession(ctx, id)
			return registrystate.Convert(state), nil
		}
		if sleepUntil(ctx, time.Now().Add(registryRetryInterval)) != nil {
			return nil, fmt.Errorf("read session %s from the registry: %w", id, err)
		}
	}
}

func (e *evaluation) readSession(ctx context.Context, id string, nodeIndex int) (*registry.Session, error) {
	if e.cluster == nil {
		return e.options.Existing.readSession(ctx, id)
	}
	detail, err := e.cluster.Signaling[nodeIndex%len(e.cluster.Signaling)].InspectSession(ctx, id)
	return detail.GetState(), err
}

// cleanUpSession ends a session on an existing cluster. A failure does not affect the verdict.
func (e *evaluation) cleanUpSession(ctx context.Context, id string) {
	if existing := e.options.Existing; existing != nil {
		if err := existing.endSession(ctx, id); err != nil {
			e.progress.Printf("session %s was not ended: %v", id, err)
		}
	}
}
