package loadtest

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/loadtest/report"
	"github.com/galewright/galewright/internal/harness/loadtest/scenario"
	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/simulation"
)

const virtualTimeDeviation = "virtual time: the transport, relays and disks are models, " +
	"and sites share no admission budget or relay capacity"

// runOnVirtualTime simulates the sites in this process, as many at once as there are cores.
func runOnVirtualTime(ctx context.Context, options Options, plan *scenario.Plan) (*Result, error) {
	simulated, err := newSimulatedScenario(options, plan)
	if err != nil {
		return nil, &InputError{err}
	}
	c := &coordinator{options: options, plan: plan, assignment: worker.Assignment{SessionPrefix: "s"}}
	run, labels := options.DescribeRun(plan), history.ListLabels(plan)
	run.Deviations = append(run.Deviations, virtualTimeDeviation)
	return c.collectSessions(run, &history.Summary{}, func(e *evaluation) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, site := range plan.Sites {
			group.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				reply := worker.Evaluation{Results: new(report.Results), Histories: map[int]*history.Session{}}
				for position, session := range simulated.RunSite(site.Index, labels) {
					reply.Histories[site.Sessions[position]] = session
					if err := reply.Results.AddSession(run, session); err != nil {
						return err
					}
				}
				return e.addReply(site.Sessions, reply)
			})
		}
		return group.Wait()
	})
}

func newSimulatedScenario(options Options, plan *scenario.Plan) (*simulation.Scenario, error) {
	disablesStandby := slices.Equal(options.Disabled, []string{"standby"})
	if options.IsModel() || len(options.Disabled) > 0 && !disablesStandby {
		return nil, errors.New("virtual time implements only the ladder policy, and can disable only the standby")
	}
	if len(plan.Regions) > 0 {
		return nil, errors.New("virtual time does not implement regions")
	}
	traces, err := options.Traces.Parse()
	variantSessions := plan.ListSessions(cmp.Or(options.VariantSet, scenario.AllSet))
	simulated := &simulation.Scenario{Plan: plan, Traces: traces, DisablesStandby: func(session int) bool {
		return disablesStandby && slices.Contains(variantSessions, session)
	}}
	return simulated, cmp.Or(err, simulated.Validate())
}
