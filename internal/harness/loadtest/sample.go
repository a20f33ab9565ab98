package loadtest

import (
	"math"
	"slices"
	"strings"

	"github.com/galewright/galewright/internal/harness/loadtest/balance"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

// sample describes the interval since the previous one.
type sample struct {
	statusCounts map[wire.Status]int
	// joinedCount is the number of initial sessions that have decoded a frame.
	joinedCount int
	// sentBytes has the nodes that answered.
	sentBytes map[*localcluster.Node]int64
	// workerLoads is indexed by worker, and empty in the first sample.
	workerLoads []workerLoad
	values      map[seriesKey]float64
}

// workerLoad is that of one worker during a sample.
type workerLoad struct {
	balance.Load
	// busyShare is that of all CPUs of its machine.
	busyShare float64
}

type seriesKey struct{ chart, name string }

// The series that progress lines and the summary use.
var (
	admissionSeries = seriesKey{"Admissions and resumes (per second)", "admissions"}
	resumeSeries    = seriesKey{admissionSeries.chart, "resumes"}
	queueSeries     = seriesKey{"Admission queue (sessions)", "depth"}
	lagSeries       = seriesKey{"Longest scheduling lag (ms)", "all workers"}
	egressSeries    = seriesKey{"Relay egress (nominal Mbit/s)", "all relays"}
)

const (
	cpuChart    = "CPU (cores)"
	memoryChart = "Resident memory (MB)"
)

func (s *sample) addNode(node *localcluster.Node, previous, next reading) {
	// A shorter interval would report the token bucket's burst as a rate.
	seconds := max(sampleInterval, next.takenAt.Sub(previous.takenAt)).Seconds()
	s.sentBytes[node] = next.SentBytes - previous.SentBytes
	for group, totals := range next.Counters {
		for name, total := range totals {
			s.values[seriesKey{group + " (per second)", name}] += float64(total-previous.Counters[group][name]) / seconds
		}
	}
	if node.IsSFU {
		s.addUsage(HostSFU, previous, next)
		s.addValue(seriesKey{"Legs of group calls", "all SFUs"}, "busiest SFU", float64(next.LegCount))
		return
	}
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
	s.values[seriesKey{"Relay allocations", "reserved paths"}] += float64(next.PathCount)
	s.values[seriesKey{"Relay drops at the egress limit (packets per second)", "all relays"}] +=
		float64(next.DroppedPacketCount-previous.DroppedPacketCount) / seconds
}

func (s *sample) addUsage(role HostRole, previous, next reading) (load workerLoad) {
	// A process at its descriptor limit cannot read /proc. A new process follows a reading without a ProcessID.
	if next.CPUTime == 0 || previous.CPUTime == 0 && previous.ProcessID != 0 {
		return load
	}
	total, maximum := string(role)+" total", string(role)+" maximum"
	interval := float64(next.takenAt.Sub(previous.takenAt))
	load.Cores = float64(next.CPUTime-previous.CPUTime) / interval
	if previous.RunQueueTime > 0 {
		// The sum falls when a thread exits.
		load.RunQueueCores = float64(max(0, next.RunQueueTime-previous.RunQueueTime)) / interval
	}
	s.addValue(seriesKey{cpuChart, total}, maximum, load.Cores)
	s.addValue(seriesKey{"Waiting for a CPU (threads)", total}, maximum, load.RunQueueCores)
	if before, after := previous.Machine, next.Machine; before.Total > 0 && after.Total > before.Total {
		elapsed := after.Total - before.Total
		load.busyShare, load.StolenShare = (after.Busy-before.Busy)/elapsed, (after.Stolen-before.Stolen)/elapsed
		for name, share := range map[string]float64{
			"busy": load.busyShare, "stolen": load.StolenShare, "disk wait": (after.DiskWait - before.DiskWait) / elapsed,
		} {
			key := seriesKey{"CPUs of the most loaded machine (share)", string(role) + " " + name}
			s.values[key] = max(s.values[key], share)
		}
	}
	s.values[seriesKey{"CPU in the kernel (cores)", total}] += float64(next.SystemTime-previous.SystemTime) / interval
	s.addValue(seriesKey{memoryChart, total}, maximum, float64(next.ResidentBytes)/1e6)
	return load
}

// addValue adds the value of one process to a sum, and to a maximum in the same chart.
func (s *sample) addValue(sum seriesKey, maximumName string, value float64) {
	maximum := seriesKey{sum.chart, maximumName}
	s.values[sum] += value
	s.values[maximum] = max(s.values[maximum], value)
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
	slices.SortFunc(summary.Series, func(a, b history.Series) int {
		return strings.Compare(a.Chart+a.Name, b.Chart+b.Name)
	})
	return summary
}
