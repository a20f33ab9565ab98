package loadtest

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewright/galewright/internal/loadtest/history"
	"github.com/galewright/galewright/internal/loadtest/worker"
	"github.com/galewright/galewright/internal/localcluster"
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

// sample describes the interval since the previous one.
type sample struct {
	statusCounts map[wire.Status]int
	// joinedCount is the number of initial sessions that have decoded a frame.
	joinedCount int
	// sentBytes has the nodes that answered.
	sentBytes map[*localcluster.Node]int64
	values    map[seriesKey]float64
}

type seriesKey struct{ chart, name string }

// The series that progress lines and the summary use.
var (
	admissionSeries = seriesKey{"Admissions and resumes (per second)", "admissions"}
	resumeSeries    = seriesKey{admissionSeries.chart, "resumes"}
	queueSeries     = seriesKey{"Admission queue (sessions)", "depth"}
	egressSeries    = seriesKey{"Relay egress (nominal Mbit/s)", "all relays"}
)

const (
	cpuChart    = "CPU (cores)"
	memoryChart = "Resident memory (MB)"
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

	current := &sample{statusCounts: map[wire.Status]int{}, sentBytes: map[*localcluster.Node]int64{}, values: map[seriesKey]float64{}}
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
			current.addUsage(HostWorker, previous, next)
		}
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

func (s *sample) addNode(node *localcluster.Node, previous, next reading) {
	// A shorter interval would report the token bucket's burst as a rate.
	seconds := max(sampleInterval, next.takenAt.Sub(previous.takenAt)).Seconds()
	s.sentBytes[node] = next.SentBytes - previous.SentBytes
	if !node.IsRelay {
		s.addUsage(HostSignaling, previous, next)
		s.values[admissionSeries] += float64(next.AdmissionCount-previous.AdmissionCount) / seconds
		s.values[resumeSeries] += float64(next.ResumeCount-previous.ResumeCount) / seconds
		s.values[queueSeries] += float64(next.QueueDepth)
		return
	}
	s.addUsage(HostRelay, previous, next)
	s.addValue(egressSeries, "busiest relay", float64(s.sentBytes[node])*8/1e6/seconds)
	s.addValue(seriesKey{"Relay allocations", "all relays"}, "busiest relay", float64(next.AllocationCount))
	s.values[seriesKey{"Relay drops at the egress limit (packets per second)", "all relays"}] +=
		float64(next.DroppedPacketCount-previous.DroppedPacketCount) / seconds
}

func (s *sample) addUsage(role HostRole, previous, next reading) {
	total, maximum := string(role)+" total", string(role)+" maximum"
	s.addValue(seriesKey{cpuChart, total}, maximum, float64(next.CPUTime-previous.CPUTime)/float64(next.takenAt.Sub(previous.takenAt)))
	s.addValue(seriesKey{memoryChart, total}, maximum, float64(next.ResidentBytes)/1e6)
}

// addValue adds the value of one process to a sum, and to a maximum in the same chart.
func (s *sample) addValue(sum seriesKey, maximumName string, value float64) {
	maximum := seriesKey{sum.chart, maximumName}
	s.values[sum] += value
	s.values[maximum] = max(s.values[maximum], value)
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

// summarizeSamples returns the peak of resumes and the series of samples, which start at time 0.
func summarizeSamples(samples []*sample) *history.Summary {
	summary := &history.Summary{}
	valuesByKey := map[seriesKey][]float64{}
	for index, sample := range samples {
		summary.PeakResumesPerSecond = max(summary.PeakResumesPerSecond, math.Round(sample.values[resumeSeries]))
		for key, value := range sample.values {
			if valuesByKey[key] == nil {
				valuesByKey[key] = make([]float64, len(samples))
				summary.Series = append(summary.Series, history.Series{Chart: key.chart, Name: key.name, Values: valuesByKey[key]})
			}
			valuesByKey[key][index] = value
		}
	}
	slices.SortFunc(summary.Series, func(a, b history.Series) int { return strings.Compare(a.Chart+a.Name, b.Chart+b.Name) })
	return summary
}
