// Package simulation runs the whole system on one goroutine and virtual time: the
// real engine, video repair, chunk store, gateway, shard leader, admission queue,
// registry, replication and reservation table. Links, sockets, ICE, relays, disks
// and users are models. A seed determines the configuration, the faults and every
// other choice, so a run replays exactly.
package simulation

import (
	"fmt"
	"io"
	"math/bits"
	"runtime/debug"
	"time"

	"github.com/galewright/galewright/internal/harness/loadtest/analysis"
	"github.com/galewright/galewright/internal/harness/loadtest/check"
	"github.com/galewright/galewright/internal/harness/loadtest/history"
	"github.com/galewright/galewright/internal/harness/virtualtime"
	"github.com/galewright/galewright/internal/server/admission"
)

const (
	// bootstrapTimeout bounds the first election, which takes under a second.
	bootstrapTimeout = 10 * time.Second
	shardCount       = 2
)

// Result is the outcome of one run.
type Result struct {
	// Failures lists the violated invariants and liveness conditions.
	Failures []string
	// Digest is equal for two runs only if they exchanged the same replication
	// packets and drew the same random values.
	Digest uint64
	// Duration is the virtual time that the run took.
	Duration time.Duration
	// Coverage counts the injected faults, and the attempts and transfers by outcome.
	Coverage map[string]int
}

// Run simulates seed. If timeline is not nil, it receives one line per event.
func Run(seed uint64, timeline io.Writer) Result {
	w := newWorld(seed, timeline)
	return w.runScript(w.drawConfig(), w.injectRandomFaults)
}

// config holds the choices that are fixed for one run.
type config struct {
	nodeCount, relayCount int
	admission             admission.Config
	snapshotBytes         int
	sessions              []sessionConfig
}

// world is one run.
type world struct {
	*virtualtime.Scheduler
	config   config
	timeline io.Writer
	result   Result

	cluster  *cluster
	relays   []*relay
	sessions []*session
	faults   faultInjector
}

func newWorld(seed uint64, timeline io.Writer) *world {
	return &world{Scheduler: virtualtime.NewScheduler(seed), timeline: timeline, result: Result{Coverage: map[string]int{}}}
}

// drawConfig prefers small clusters and few sessions: they have the same races and cost less.
func (w *world) drawConfig() config {
	drawn := config{
		nodeCount: 3, relayCount: drawElement(w, 1, 2, 3),
		admission:     admission.Config{RatePerSecond: drawElement(w, 0.5, 2, 400, 400), Capacity: drawElement(w, 1, 100, 100)},
		snapshotBytes: drawElement(w, 1<<10, 1<<20),
	}
	if w.drawBool(0.1) {
		drawn.nodeCount = drawElement(w, 5, 6)
	}
	for range drawElement(w, 1, 1, 2, 3) {
		drawn.sessions = append(drawn.sessions, w.drawSessionConfig())
	}
	return drawn
}

// runScript starts the cluster and the sessions, calls injectFaults, which must end
// all its faults before it returns, and judges the run.
func (w *world) runScript(config config, injectFaults func()) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			w.reportf("panic: %v\n%s", cause, debug.Stack())
		}
		result = w.result
	}()
	w.config = config
	w.logf("run", "%+v", config)
	for index := range config.relayCount {
		w.relays = append(w.relays, newRelay(fmt.Sprint("relay-", index+1)))
	}
	w.cluster = newCluster(w)
	if !w.RunUntil(bootstrapTimeout, w.cluster.IsReady) {
		w.reportf("the cluster is not ready after %v", bootstrapTimeout)
	}
	for index, sessionConfig := range config.sessions {
		w.sessions = append(w.sessions, newSession(w, fmt.Sprint("s", index+1), sessionConfig))
	}
	injectFaults()
	w.logf("run", "all faults have ended")
	w.checkLiveness()
	w.checkInvariants()
	w.result.Digest = w.Random.Uint64() ^ uint64(w.cluster.TraceDigest())
	return w.result
}

// checkInvariants passes each session's history to the load test's checker.
func (w *world) checkInvariants() {
	w.result.Duration = w.Now()
	run := &history.Run{SessionCount: len(w.sessions), Duration: w.Now(), FPS: frameRate}
	w.cluster.inspectSessions()
	for _, s := range w.sessions {
		analyzed, err := analysis.Analyze(run, s.finishHistory())
		checkError(err)
		for _, violation := range check.FindViolations(analyzed) {
			w.reportf("%v", violation)
		}
	}
}

func (w *world) logf(subject, format string, arguments ...any) {
	if w.timeline != nil {
		fmt.Fprintf(w.timeline, "%9.3f  %-12s %s\n", w.Now().Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) reportf(format string, arguments ...any) {
	w.logf("FAILURE", format, arguments...)
	w.result.Failures = append(w.result.Failures, fmt.Sprintf(format, arguments...))
}

// getWallTime returns the true wall time.
func (w *world) getWallTime() time.Time { return time.Unix(1_800_000_000, 0).Add(w.Now()) }

func (w *world) drawBool(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}

// drawLogUniform returns a duration from low to high whose orders of magnitude are equally likely.
func (w *world) drawLogUniform(low, high time.Duration) time.Duration {
	// Integer arithmetic gives the same result on every CPU architecture.
	low <<= w.Random.IntN(bits.Len64(uint64(high / low)))
	return low + w.DrawDuration(min(low, high-low))
}

func drawElement[Element any](w *world, elements ...Element) Element {
	return elements[w.Random.IntN(len(elements))]
}

// checkError panics on an error that no injected fault can cause.
func checkError(err error) {
	if err != nil {
		panic(err)
	}
}
