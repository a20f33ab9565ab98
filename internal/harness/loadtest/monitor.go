package loadtest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/harness/loadtest/worker"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

const (
	// sampleInterval is the resolution of [history.Series].
	sampleInterval = time.Second
	// nodeSampleTimeout skips a node that is being paused or restarted, without delaying the next sample.
	nodeSampleTimeout = 800 * time.Millisecond
	// busiestSampleCount is the 10 s over which pick: busiest compares nodes.
	busiestSampleCount = 10
)

// monitor samples the workers and the nodes.
type monitor struct {
	workers *workerGroup
	// nodes is empty for an existing cluster without an API client.
	nodes    []*localcluster.Node
	readNode func(context.Context, *localcluster.Node) (reading, error)
	// previous has the last reading of each node and worker, by name.
	previous map[string]reading

	// mutex protects samples.
	mutex   sync.Mutex
	samples []*sample
}

// reading is the zero value if the process did not answer.
type reading struct {
	localcluster.Stats
	takenAt time.Time
}

// takeSample fails if a worker or a node has exited unexpectedly. Calls must not overlap.
func (m *monitor) takeSample(ctx context.Context) (*sample, error) {
	readings := make([]reading, len(m.nodes))
	var group errgroup.Group
	for index, node := range m.nodes {
		group.Go(func() (err error) {
			readings[index], err = m.readNode(ctx, node)
			return err
		})
	}
	reports, err := callWorkers[worker.Progress](ctx, m.workers, "GetProgress")
	takenAt := time.Now()
	if err := errors.Join(err, group.Wait()); err != nil {
		return nil, err
	}

	current := &sample{
		statusCounts: map[wire.Status]int{}, sentBytes: map[*localcluster.Node]int64{}, values: map[seriesKey]float64{},
	}
	for index, node := range m.nodes {
		if previous, found := m.replaceReading(node.Name, readings[index]); found {
			current.addNode(node, previous, readings[index])
		}
	}
	for index, report := range reports {
		current.joinedCount += report.JoinedCount
		for status, count := range report.StatusCounts {
			current.statusCounts[status] += count
		}
		next := reading{localcluster.Stats{Usage: report.Usage}, takenAt}
		if previous, found := m.replaceReading(formatWorkerName(index), next); found {
			load := current.addUsage(HostWorker, previous, next)
			load.Lag = report.RecentLag
			current.workerLoads = append(current.workerLoads, load)
		}
		current.values[lagSeries] = max(current.values[lagSeries], report.RecentLag.Seconds()*1000)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(m.samples, current)
	return current, nil
}

func readNode(ctx context.Context, node *localcluster.Node) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeSampleTimeout)
	defer cancel()
	if stats, err := node.GetStats(ctx); err == nil {
		return reading{stats, time.Now()}, nil
	}
	if err := node.CheckProcess(ctx); ctx.Err() == nil {
		return reading{}, err
	}
	return reading{}, nil
}

// replaceReading stores next and returns the reading from which its counters grew, if there is one.
func (m *monitor) replaceReading(name string, next reading) (reading, bool) {
	previous := m.previous[name]
	if next.takenAt.IsZero() {
		return previous, false
	}
	m.previous[name] = next
	if previous.ProcessID != next.ProcessID {
		previous.Stats = localcluster.Stats{}
	}
	return previous, !previous.takenAt.IsZero()
}

// describeWorstLag returns the load of a worker in the sample, of the last sampleCount, in which it lagged most.
func (m *monitor) describeWorstLag(workerIndex, sampleCount int) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var worst workerLoad
	worstIndex := 0
	for index, sample := range m.samples[max(0, len(m.samples)-sampleCount):] {
		if workerIndex < len(sample.workerLoads) && sample.workerLoads[workerIndex].Lag > worst.Lag {
			worst, worstIndex = sample.workerLoads[workerIndex], index
		}
	}
	return fmt.Sprintf("at %d s it used %.2f cores and waited for %.2f, and its machine was %.0f%% busy and %.0f%% stolen",
		worstIndex, worst.Cores, worst.RunQueueCores, 100*worst.busyShare, 100*worst.StolenShare)
}

// listRecentSentBytes returns what each of nodes has sent in the last 10 s.
func (m *monitor) listRecentSentBytes(nodes []*localcluster.Node) []int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	totals := make([]int64, len(nodes))
	for _, sample := range m.samples[max(0, len(m.samples)-busiestSampleCount):] {
		for index, node := range nodes {
			totals[index] += sample.sentBytes[node]
		}
	}
	return totals
}
