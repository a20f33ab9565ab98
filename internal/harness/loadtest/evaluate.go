package loadtest

import (
	"context"
	"net/rpc"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/oracle"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/harness/subprocess"
)

const (
	// evaluationBatchSize bounds one reply to about 10 MB of history.
	evaluationBatchSize = 32
	// maxHistoryReplyCount bounds the replies with histories that are in flight. A worker's
	// answer to a ping waits behind its reply, which shares the coordinator's link with all others.
	maxHistoryReplyCount = 8
)

// describeRun adds the deviations that depend on where the run takes place.
func (c *coordinator) describeRun() *history.Run {
	run := c.options.DescribeRun(c.plan)
	if existing := c.options.Existing; existing != nil {
		run.Deviations = append(run.Deviations,
			"an existing cluster replaces the scenario's, and the peak admission rate is not measured")
		if existing.API == nil {
			run.Deviations = append(run.Deviations, "the registry is not read after the run")
		}
	}
	if c.options.Remote != nil || !localcluster.HasLoopbackNetwork() {
		run.Deviations = append(run.Deviations,
			"the peers of a worker share one IP address, so link_readdress changes only ports")
	}
	return run
}

// evaluation merges the workers' replies.
type evaluation struct {
	*coordinator
	relayFaults    []oracle.RelayFault
	historyReplies *semaphore.Weighted

	// mutex protects the fields below and the history writer.
	mutex   sync.Mutex
	results report.Results
	// histories is indexed by session, and nil where a history is not kept.
	histories []*history.Session
}

func (c *coordinator) evaluateSessions(
	ctx context.Context, summary *history.Summary, relayFaults []oracle.RelayFault,
) (*Result, error) {
	return c.collectSessions(c.describeRun(), summary, func(e *evaluation) error {
		e.relayFaults, e.historyReplies = relayFaults, semaphore.NewWeighted(maxHistoryReplyCount)
		return c.workers.visitWorkers(ctx, func(ctx context.Context, index int, client *rpc.Client) error {
			for batch := range slices.Chunk(c.balancer.ListSessions(index), evaluationBatchSize) {
				if err := e.evaluateBatch(ctx, client, batch); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// collectSessions writes the history and builds the report of the sessions that addSessions passes to addReply.
func (c *coordinator) collectSessions(
	run *history.Run, summary *history.Summary, addSessions func(*evaluation) error,
) (*Result, error) {
	output := c.options.History
	if output != nil {
		if err := history.WriteRun(output, run); err != nil {
			return nil, err
		}
	}
	e := &evaluation{coordinator: c, histories: make([]*history.Session, len(c.plan.Sessions))}
	err := addSessions(e)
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
		session.Legs = make([]worker.LegRequest, e.plan.CountLegs(index))
		for number := range session.Legs {
			leg, side := &session.Legs[number], scenario.GetParticipantSide(number)
			if leg.RemovedAt = e.removedAt[participantKey{index, side}]; e.cluster != nil || e.options.Existing.API != nil {
				reads.Go(func() (err error) {
					leg.Registry, err = e.readRegistry(ctx, index, side)
					return err
				})
			}
		}
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if e.options.History != nil {
		if err := e.historyReplies.Acquire(ctx, 1); err != nil {
			return err
		}
		defer e.historyReplies.Release(1)
	}
	reply, err := subprocess.Call[worker.Evaluation](ctx, client, "Evaluate", request)
	if err != nil {
		return err
	}
	return e.addReply(sessions, reply)
}

func (e *evaluation) addReply(sessions []int, reply worker.Evaluation) error {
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
